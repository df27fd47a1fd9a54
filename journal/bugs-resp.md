# Bugs in the RESP front end

| Symptom | Cause | Fix | Found by |
| --- | --- | --- | --- |
| Pipelined reads of healthy keys got `-TRYAGAIN` because a later read's bucket was stalled | They were merged, and the merged read used up their whole deadline | A merged read gets 200 ms, then its commands run separately | Review; reproduced by `PipelineTest.AStalledBucketDoesNotFailTheReadsBeforeIt` |
| A `TXN.NORETRY` conflict late in a long pipeline could get the commands behind it refused | Any conflict near the deadline counted as an outage | Only a conflict that was retried until the timeout counts | Review |

The differential test against Redis 7.0 has found no difference so far.
