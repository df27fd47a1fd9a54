# A backup beside pipelines with TTLs held a state that never existed

Found by an independent test of [the fix for 5.6](bug-5-6-backup-is-no-serial-prefix.md).

**Symptom.** Pipelines sent `INCR a`, `GET b` and several `SET ... EX 600`, while another client sent `INCR b`. In 20 and 23 of 200 backups,
`b` was newer than a pipeline had read it, yet that pipeline was missing. Absolute TTLs did not show it.

**Cause.** The home looked for a backup's cut when the validation of the unlocked reads ended. Relative TTLs in two buckets add
[a round at a fixed time](bug-wide-deletion-count.md) after that, and a cut during this round went unnoticed.

**Fix.** The home also looks at the end of that round. Nothing waits between the last vote and the decision,
because the home of a transaction with unlocked reads has none of its keys.

**Cost.** Such a pipeline is repeated if its last round overlaps a cut.

**Test and result.** `test_backup_has_every_pipeline_that_precedes_one_of_its_writes[3]` failed before.
The report's script now finds 0 of 200 backups wrong, beside 10,446 pipelines.
