# The files `/dev/shm/pairkv-*` accumulated

**Found** on a development machine, which had over 4,000 after three hours of tests.

**Cause:** the [fix for W16](bug-w16-only-disk-lacks-a-write.md) leaves one page for each data directory, because a
rollback may follow a clean stop.

**Fix:** a running node locks its file. A starting node removes the unlocked files that are not among the 4,096 most recently
written, which bounds them at 16 MiB.

Removing the file of a directory that no longer exists was rejected: a directory is also absent while its device is
unmounted for a rollback, which is when the file matters.

**Cost:** a scan of `/dev/shm` at each start. A stopped node loses this evidence after 4,096 other directories have been used on its machine.

**Test:** `SyncedEndFileTest.RemovesOnlyTheOldestUnusedFiles` fails if the removal is taken out.
