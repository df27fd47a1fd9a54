# Stored results of ordinary writes ended nodes

**Found by** an independent test of the fixes for large replies.

**How it showed.** Blocks of `INCR` and a `GET` of 100 kB, about 1,300 per second, aborted one or two of three nodes
that held 20 MB, in 6 of 6 runs. Unrelated one-byte writes got `-OOM` first. Release 0.2.0 does the same.

**Cause.** Both holders keep each write's results for 10 s, for a client that has lost the reply. The limit was 16 MiB
for a bucket, and a node had none.

**Fix.** `BucketTable` sums the results of all copies. While they exceed a sixteenth of the memory limit, a bucket's
limit falls to its equal share of that (`MemoryLimiter::GetResultLimitBytes`). Each write trims its own bucket, and the
sweeper trims the others within a second. A backup cannot trim, so its primaries also use the lower limit while it
reports that it has no memory left.

**Rejected.**

- Refusing large results above a sum: the rate would be the sum divided by the retention, about 16 such blocks per
  second with 256 MiB, and one client would get the others refused.
- A fixed share for each bucket: a hot key would keep about a second of results on a node with memory to spare.

**Cost.** Above the limit, a lost reply can be recovered for less time, so a failover leaves more writes unknown. None
gets a wrong outcome: the log's horizon records what was dropped.

**Test.** `test_stored_results_stay_within_the_memory_limit`, with one and with two buckets.
Both got `-OOM` before the fix. The finder's script passes (one run; on an overloaded machine it had 3 failovers).

## Single results above the limit

The work on unread replies showed that the first fix was incomplete. Results of 32 MB took both nodes of a full
cluster to about 490 MiB, with a limit of 400. Each was logged, sent to the backup, stored, and copied into an undo record
by the trim that followed at once. That trim also dropped every earlier result of the bucket.

Results above the bucket's limit are now stored as empty, and a query for them is answered as unknown, as it was after the
trim. An older node returns the empty results, which every client fails to decode, and reports as unknown too. A bucket's
limit is at most a 64th of the memory limit.

`test_results_above_the_limit_of_a_bucket_do_not_reach_its_backup` shows it.

## Results of tokens

An independent test found that the second fix also emptied the results from which a token's record is built: 13-17 of 300 committed
tokens answered every resend with `-UNKNOWN`. Writes with a token are now exempt (`test_token_keeps_its_results_above_the_result_limit`).

So their copies remained, and token blocks that read 15 MB took full nodes of 256 MiB to 320-402 MiB. A trace showed about 12 copies at the peak:
the vote, the merged results, two log entries with their windows, batches and sockets, the decision, the reply and the record.

`TokenResultLimiter` now refuses such results with `-OOM` before the commit, unless 12 times their size is free. It admits that size once
in 250 ms, and has further blocks retried. Results of up to 64 KiB are exempt. Single runs on two nodes, with peaks in MiB:

| Limit | Data | Results | Connections | Before | After |
| --- | --- | --- | --- | --- | --- |
| 256 | Full | 15 MB | 1 | 348 | 226 |
| 256 | Full | 2 MB | 16 | 281 | 245 |
| 400 | Full | 8 MB | 16 | 520 | 359 |
| 768 | Full | 15 MB | 4 | 986 | 628 |
| 256 | None | 14 MB | 1 | 252 | 230, **279** |

A first version ignored the free blocks between the data, and still reached 858 of 768 MiB. The last row shows that the factor is too low for repeated
results just below the threshold. One of 16 would refuse the largest legal reply on an empty node of 512 MiB, where it fits.

**Cost.** Some blocks that fitted are refused, such as one of 5 MB on a full node of 256 MiB.

`test_large_results_of_tokens_fit_a_small_full_node` and `test_token_with_too_large_results_applies_nothing` failed before.

The [memory pool](../memory-pool.md) has since replaced `TokenResultLimiter`.
