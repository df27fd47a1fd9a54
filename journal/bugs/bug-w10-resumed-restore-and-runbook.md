# W10: a resumed restore dropped values, and backups were lost silently

The first two parts were found by an independent test of backups. The third was in the project's records
(1.8).

## A client's early write replaced the backup's value

After an interrupted restore, `INCRBY 5` on a key that was still absent left 5 instead of 1000, and the
resumed restore exited with 0. It skipped every existing key.

A bucket now refuses writes from its first record until the restore completes, and the restore compares each
existing key. Comparing alone would miss an added or a deleted key, and it would find the conflict only
after the client's write had been acknowledged.

The lock is a new stage, `kLocked`, and not the old "incomplete". A cluster of 22c595e may be in production
with an incomplete restore, and must keep accepting writes after its upgrade.

The cost is one key lookup for each evaluation in a restored cluster. An abandoned restore leaves a cluster
that refuses writes.

Two leads belong here:

- A restore that was killed after its last commit failed when repeated. It now succeeds if the last entry
  of every bucket is the one that completed it. After any other entry it still refuses.
- A repetition without `--backup` met a newer backup. It still refuses, because the cluster does not
  record whether the first run chose its backup, but it now names the `--backup` that resumes.

## The runbook deleted the last good backup

Its `find` ran after a failed `create`, and supplied the exit code. The test had hidden this by running
each block with `bash -euo pipefail`. Four other blocks also continued after a failure: the audit printed
`null` and exited with 0. Each block now chains its commands, and the failure tests use a plain shell. The
`find` only matches dated directories, and the later blocks read the dated directory that the first writes.

## `create` built on damaged files

It checked only their sizes. It now checks their checksums, and takes a full backup after any damage. So
each incremental backup reads all files that it depends on.

## Tests

`test_restore_resume.py`, `test_create_does_not_build_on_a_damaged_file`, and the four failure tests of
`test_backup_runbook.py` fail without these changes. `RestoreScenario.PartlyRestoredBucketsRefuseWrites`
covers writes of one and of several buckets. The original reproduction of the early write now stops at its
`-TRYAGAIN`. That of the runbook has its own copy of the old block, so it shows nothing about the new one.
