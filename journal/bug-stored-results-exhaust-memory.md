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

## Results of tokens (open)

An independent test found that the second fix also emptied the results from which a token's record is built: 13-17 of 300 committed
tokens answered every resend with `-UNKNOWN`. Writes with a token are now exempt (`test_token_keeps_its_results_above_the_result_limit`).

So their copies remain. Token blocks that read 15 MB took full nodes of 300 MiB to 345-412 MiB. No fix was attempted; a refusal
before the commit is left to try. The expected failure is `test_large_results_of_tokens_fit_a_small_full_node`.
