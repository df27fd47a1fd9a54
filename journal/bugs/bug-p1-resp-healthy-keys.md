# P1 and P2: the RESP front end refused commands on healthy keys

**Found by** independent tests of the front end and of recorded histories. The tests are in `tests/unit/resp/outage_test.cc`.

| Script | Symptom | Cause | Fix | Now |
| --- | --- | --- | --- | --- |
| `resp/key_ordering_refuses_healthy_keys` | One stalled `GET` got 2,953 of 5,000 unrelated writes refused | A timeout refused all late tasks, whatever their keys | With key ordering it affects only the same keys and suspect buckets. If a late call on other keys stalls too, it affects all, which keeps the 3 s bound | 5,000 `OK` |
| `resp/key_ordering_refuses_after_outcome` | A key stayed refused on a busy connection | Refusals ended only with an empty queue, and all unknown writes shared one count | One count for each call, and one time for each key | Ends 3.1 s after the repair |
| `resp/reply_budget_exceeds_deadline`, `history/reads_queue_behind_unavailable_buckets` | New connections' small reads waited 1.7 s and failed; replies took 3.7 s | A first read is charged 1 MiB, and reads of lost keys kept that charge. Each wait had a whole timeout | A first read of a suspect bucket is not charged. After a timeout, a wait ends at the deadline | No error; at most 2.01 s |
| `history/pipeline_uses_unavailable_home` | 10% of the pipelines on healthy keys stalled | A validated group drew its home from all buckets | It skips suspect ones | 3,994 of 3,994 |
| `resp/progressing_pipeline_refused` | Thousands of refusals without a fault | A merged attempt that failed at once, and was retried, counted as a timeout. A late write got 300 ms, too little to queue for a contended key | Only a final failure or a long call counts. A late task behind a commit gets 1.3 s | It showed only on a busy disk; the unit test has the case |

**Cost.** One small allocation for each write call. When an outage starts behind a slow pipeline, the first error may come 1 s
later. After a failover, the uncharged first reads arrive together.

**Remains.** Merged `TXN.ID` blocks may store their results in a bucket that holds none of their keys.
