# A check failed in a state that never existed

Found by an independent test of the clients, without a fault. Release 0.2.0 has it too.

**Symptom.** A writer kept `a` and `b` equal. Of the blocks `CHECK a EQ 1`, `CHECK b EQ 1`, 24-34% failed at the second check.

**Cause.** A read validated only its success. A bucket that fails also takes no lock, so the earlier check could pass after a write had changed both keys.

**Fix.** If a check in another bucket precedes the failed operation, the client repeats the call with the failed bucket as the home. A home evaluates
while the other keys are locked, so only its failure is final.

At first, checks of a version other than 0 needed no repetition, since that version has been current since it was read. Independent tests refuted
this twice. A read takes no lock (`ReadFailsAtTheVersionThatChangedBeforeALaterCheck`). And a lock does not keep a key from expiring: 43 of 1,498
blocks passed the version check of one key and failed on another with the same expiry time, and none of 2,985 without the exception
(`test_version_check_fails_before_a_later_check_with_the_same_expiry_time`, which failed before). So a versioned trade whose later check fails now
takes the extra attempt too; that cost was not measured. Retries of `Update` and `WATCH` are exempt.

Rejected: a failing participant takes locks. That adds a sync to every failed check, and needs a new format.

**Cost.** Such a failure takes one more attempt, with locks.

**Failures in two buckets.** A participant that failed at a later operation held no lock, so its earlier checks could be from another time than the
home's failure: 2 of 1,861 blocks over two buckets, and 37 of 770 over three. The home now repeats such a round with only the operations before its own
failure. That round never commits; if the failure does not recur, the whole transaction starts again. It costs one round, and needs no new format.

**Operations that are no checks.** An `INCR` or `GET` fails too, for some values. So every earlier operation that requires a type now counts as a check does.
`DECRBY a`, `INCRBY b`, `CHECK a MIN 0` therefore takes the extra attempt when it fails. Clients of 0.2.0 do not make the extra attempt.
It [collapsed hot keys](bug-failed-trades-lock-hot-key.md), so from format 4 on the home confirms the failure itself.

**Tests.** `FailedCheckScenario.ReadFailsInAStateThatExisted` and `WriteFailsInAStateThatExisted` failed before. The report had not seen the second. Its script now finds no such failure among 4,453 blocks.
`OperationsThatFailInTwoBucketsReportAStateThatExisted` and `test_checks_that_fail_in_two_buckets_report_a_state_that_existed` failed before the last two fixes.
