# A second backup into the same directory failed at once (K2)

State: fixed.

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The manual says that a second backup of a cluster waits for the first, and its cron job writes
to one directory every minute. A run that overlapped the previous one exited with "another process is writing a
backup".

**Cause.** The command waited for the nodes, but tried the directory's lock only once.

**Fix.** It waits for the lock for up to `--timeout`, and reads the directory only afterwards.

**Test.** `test_backup_waits_for_the_writer_of_its_directory`. `test_backup_survives_a_kill_during_its_read` asserted
the immediate refusal. It now expects the same error after `--timeout 1`, beside a paused first backup.
