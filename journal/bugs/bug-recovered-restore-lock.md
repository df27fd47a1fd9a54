# R1: a forced recovery brought back the lock of a finished restore

**How it showed.** A node died during a restore, which then finished. Later both holders of a bucket were lost, and the forced recovery took that
node's copy. The bucket refused every write and backup, `status` was `ok`, and no command helped.

**Cause.** The lock is a key of the bucket, so an old copy has it. The bucket cannot tell whether the restore still runs.

| Option | Verdict |
| --- | --- |
| `IsLockedByRestore` ignores a key older than the forced epoch | Writes work, but a backup holds the key without the epoch, so its creator and reader still refuse it |
| Rewrite the stage to `kUnlocked` | An interrupted restore of 0.2.0 leaves that stage too, and each of its buckets would count as lost |
| **The primary's sweep rewrites it to the new stage `kRecovered`** | Chosen. It also frees a bucket that 0.2.1 has left locked |

Such a bucket behaves like one that was recovered empty: clients may write, a running restore stops with "lost its records", and
a repeated restore refills it unless a client has written to it. The rewrite waits for format 5, since a node of 0.2.1 would not report the loss.

**Tests.** `test_copy_from_a_finished_restore_does_not_lock_its_bucket` failed before. `test_restore_refills_a_bucket_recovered_from_an_older_copy` now runs in both stages.
