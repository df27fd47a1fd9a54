# An incomplete restore passed for a whole one

Found by an independent test of backups, except the second case, which came from looking for the same
mistake elsewhere.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an interruption, a lost pair and `recover-bucket`, the resumed restore exited with 0 and lacked 5-6% of the keys | It skipped everything before its checkpoint | It sends every record again, and a node writes only what it lacks |
| The same loss during a restore also ended with exit 0 | Nothing checked that a written bucket still had its records | The restore fails if a bucket is empty after an acknowledged write, or empty twice |
| A backup of a half-restored cluster verified, and restored 53-79% of the keys | No backup code read the restore stage | `create` and the reader refuse a locked bucket, and `recover` calls it unproven |

## What did not work

- Detection alone failed the new test. The request that found the empty bucket also marked it complete, so
  the next run's records were ignored. Now every bucket is locked before any is completed, and an empty
  bucket ignores the completion.
- Going back only to the first empty bucket was rejected by reasoning: after a second interruption that
  bucket is partly filled, and the old checkpoint is trusted again.

## Cost and limits

A resumed restore sends as much as a new one, and each restore makes one more request for each bucket.
A restore that 0.2.0's command left unfinished locks nothing, so that cluster may have served since, and its
backups stay valid.

## Tests

The three cases of `tests/integration/test_incomplete_restore.py` failed before the fix.

## A bucket that is recovered from an older copy

A later independent test recovered a bucket by force from a former holder's partial copy. That bucket was not empty, so the restore exited with 0 with
51-56% of the keys. A node now reports a locked bucket as empty until a request has stored its restore state again after the forced recovery. The restore
fails as above, even if that copy was whole, and its repetition is complete. `test_restore_refills_a_bucket_recovered_from_an_older_copy` failed before.
