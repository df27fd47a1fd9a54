# Bug: a restore dropped a token that an outage would have extended

A lead from an independent test of backups.

With a retention of 3 s, a cluster was stopped for 7 s. Restarted, it replayed the token. Recovered and restored
into another cluster, it applied the resend again. The primary kept its outages in memory, so a backup had the
original expiry time, and the restore compared that with the wall clock.

A bucket now stores its [token time](bug-w11-token-applies-twice.md#second-fix-token-time) as a record. The restore
sends each token's remaining TTL, and the new primary adds its own token time, so the bucket counts may differ.
The clock stands still until the restore is complete. For a backup of format 1 the token time is the time of the backup.

Adding an hour to every restored token was rejected: a bucket that is full of tokens would stay full for that hour.

Cost: backup format 2, which 0.2.0 refuses. An old backup brings its tokens back for up to one retention.

Disks and backups of format 3 have no token time, so `test_recover_from_format_3_keeps_a_token_that_an_outage_extends` still paid twice, in 5 of 5 runs.
A restore now gives the tokens of such a bucket at least 700 s. For longer retentions, `backup recover` stores the
[estimate of a new primary](bug-w11-token-applies-twice.md#third-fix-format-3).

`test_restore_keeps_a_token_that_an_outage_extends` failed before.

At first a node refused the new record in a restore. An independent test showed that the program of 0.2.0 then verified a backup
that it could not restore. The node now skips the record, and gives that program's tokens at least 700 s, since their token time is
unknown. Test: `test_old_program_restores_the_tokens_of_a_new_cluster`.

A restored token also lasted up to 81 ms longer than its bucket's serving time explains (K6). Each restored token counted as proof that the
bucket served, so the clock did run during the restore. It now stands still until the first sample after it, and all restored tokens of a
bucket start at one time. Testing only the restore's lock left 56 ms, because the first records arrive with it.
Test: `RestoreScenario.TokenGainsAtMostTheServingTimeOfItsBucket`.
