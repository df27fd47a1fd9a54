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

**What remains.** If checks fail in two buckets, the one whose failure is not reported holds no lock, so its earlier checks may be from another time.
The expected failure `test_checks_that_fail_in_two_buckets_report_a_state_that_existed` showed that in 5 of 5 runs. Beside a continuous writer, 2 of 1,861 blocks
over two buckets reported an impossible failure, and 37 of 770 with a passing check in a third bucket.

**Tests.** `FailedCheckScenario.ReadFailsInAStateThatExisted` and `WriteFailsInAStateThatExisted` failed before. The report had not seen the second. Its script now finds no such failure among 4,453 blocks.
