# Bugs in the RESP front end

| Symptom | Cause | Fix | Found by |
| --- | --- | --- | --- |
| Pipelined reads of healthy keys got `-TRYAGAIN` because a later read's bucket was stalled | They were merged, and the merged read used up their whole deadline | A merged read gets 200 ms, then its commands run separately | Review; reproduced by `PipelineTest.AStalledBucketDoesNotFailTheReadsBeforeIt` |
| A `TXN.NORETRY` conflict late in a long pipeline could get the commands behind it refused | Any conflict near the deadline counted as an outage | Only a conflict that was retried until the timeout counts | Review |

The differential test against Redis 7.0 has found no difference so far.

## One version with two values

All writes of a transaction to a key get one version. So `GETV` and `WATCH` once joined no group with a
write. 2b0b80e relaxed that to "no earlier write of that key in the group", which is right for one group.
But groups of several connections share a transaction, and that rule had never had to consider versions.
Four connections that each sent `INCR x; GETV k; INCR k; GET y; INCR z` read 6, 7 and 8 under one
version, and a later check of that version would have accepted a stale value. A group that reads versions
can now only be the first member of a shared transaction.

A review found it. The seeds' pipelines use one connection and read no version, and the scheduler's unit
tests send no `GETV`. `SharedVersionScenario` has the four connections.
