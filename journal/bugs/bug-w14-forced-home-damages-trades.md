# W14: the forced recovery of a home damaged trades in other buckets

A review had predicted it (known bug 1.1), and an independent test of the operator's tools showed it on real processes.

## How it showed

A merged pipeline had a home without keys. `EXEC` returned `[80, 120]`. The credit's primary crashed before the decision, and both disks of the home were lost.
After `recover-bucket` the balances were `[80, 110]`.

## Cause

Only the home had the decision, and a home without a record answers "abort". A participant kept nothing after a commit.

## Fix

An attempt is *recoverable* if its home writes none of its keys, or if it joins several commands of pipelines. A bit of its ID says so.

1. Its participants sync the commit at once, and keep a record of it until all have applied it.
2. The reply waits for the first participant on another pair of nodes than the home, or for all. So the loss of two disks leaves a record of
   every acknowledged commit. The question about a lost reply waits too.
3. A home that is asked about such an attempt from before its forced recovery first asks every bucket for these records, and rebuilds its decisions.

If no participant has the commit, no caller was told of it, so the abort is right. Merged commands no longer commit in one round, whose participants drop their records too early.

| Rejected | Why |
| --- | --- |
| Only a bucket with a key may be the home | In a merged pipeline, that key belongs to another command than the trade |
| Prepares list all buckets | Quadratic for wide transactions, to speed up a rare recovery |
| Records without the delayed reply | In a small cluster, all participants' primaries may be on the two lost nodes, and their commit entries were lazy |
| Commit if all participants are prepared | The home may have aborted, and reported that |

## Cost

A recoverable attempt replies after 12 hops and 3 syncs instead of 8 and 2, and each participant logs one more lazy entry. Single trades that write a key of their home are unchanged.
Keys that a lost home had locked stay locked until every bucket serves, so until all lost buckets are recovered.

A token that had not received its results replays as unknown, and never applies again. It needs format 4. A gateway of 0.2.0 does not mark merged commands, so only its groups
with a home without keys are covered.

## Tests and results

Two tests of `LostHomeScenario` failed before: one with half a trade, one with an acknowledged trade that was lost whole. A third has merged commands.
A review later found that single commands of several connections were joined without that mark; `SingleCommandsOfSeveralConnectionsCountAsMerged` failed before its fix.
The original reproduction now stops at its set-up, because `recover-bucket` refuses until both holders have registered again.
