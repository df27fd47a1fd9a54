# C3: after a failover, every bucket of a transaction received its results

Found by an independent test of the RESP front end.

## How it showed

A block with a token wrote 5,000 keys and read 1 MiB, and one participant was killed as it returned. Healthy nodes then ended with
`bad_alloc`, again after each restart.

## Cause

The first announcement of a commit sent the results only to the token's bucket. The answer to a query sent them to any bucket,
and after a failover every inherited prepare asks. Each participant then logged them too.

## Fix

One function, `OutcomeAnnouncer::BuildCommit`, builds both messages. A participant also drops results that it does not
store, which covers a home that has not been upgraded.

The token's own bucket could get the results many times too, since each request that meets the lock asks the home. Results above
64 KiB now go to one node once in the time that their transfer may take. If that message is lost, the keys of that bucket stay
locked for up to 1.7 s longer.

## Tests and results

`TokenRecordScenario.OnlyTheBucketOfTheTokenReceivesTheResultsAfterAFailover` failed before.
On real processes, the reproduction had no abort and no failed read in its 15 s (one run).
