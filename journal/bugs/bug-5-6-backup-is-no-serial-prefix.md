# 5.6: a backup held a state that never existed

The [design notes](../backup.md) had accepted it, because a power loss does the same. An independent test of the operator's
tools then reproduced it without any fault, in 11 to 14 of 400 backups.

A pipeline sent `INCR a`, `GET b` and more such pairs, while another client sent `INCR b`. One backup had `a` = 138 and
`b` = 200, although the pipeline that set `a` to 139 then read 199. A power loss aborts that pipeline; the running cluster commits it.

**Cause:** a merged pipeline [does not lock the keys that it reads](../unlocked-reads.md). The home's node took its
snapshot, the home decided, `b` was overwritten, and only then did the node of `b` take its snapshot.

**Fix:** the validation fails if the home's node has held its commits for a cut at any time since the round began. A round
that begins after the release reads after every snapshot, and one that is decided before the hold is in the backup. Locked reads
never had the problem, since their locks end only after the decision has committed.

**Cost:** the merged pipelines that overlap a hold are repeated, as after any failed validation.

**Test:** `test_backup_has_every_pipeline_that_precedes_one_of_its_writes` fails with 1bfedc5.

This fix missed [pipelines with two relative TTLs](bug-backup-with-ttls-is-no-serial-prefix.md).
