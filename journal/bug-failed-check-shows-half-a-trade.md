# A check failed in a state that never existed

Found by an independent test of the clients, without a fault. Release 0.2.0 has it too.

**Symptom.** A writer kept `a` and `b` equal. Of the blocks `CHECK a EQ 1`, `CHECK b EQ 1`, 24-34% failed at the second check.

**Cause.** A read validated only its success. A bucket that fails also takes no lock, so the earlier check could pass after a write had changed both keys.

**Fix.** If a check in another bucket precedes the failed operation, the client repeats the call with the failed bucket as the home. A home evaluates
while the other keys are locked, so only its failure is final. In a write, checks of a version other than 0 need no repetition: that version has been current since it was read, and is locked.
At first reads had that exception too, which an independent test showed to be wrong; `ReadFailsAtTheVersionThatChangedBeforeALaterCheck` covers it.

Rejected: a failing participant takes locks. That adds a sync to every failed check, and needs a new format.

**Cost.** Such a failure takes one more attempt, with locks.

**What remains.** If checks fail in two buckets, the one whose failure is not reported holds no lock, so its earlier checks may be from another time.
The expected failure `test_checks_that_fail_in_two_buckets_report_a_state_that_existed` showed that in 5 of 5 runs. Beside a continuous writer, 2 of 1,861 blocks
over two buckets reported an impossible failure, and 37 of 770 with a passing check in a third bucket.

**Tests.** `FailedCheckScenario.ReadFailsInAStateThatExisted` and `WriteFailsInAStateThatExisted` failed before. The report had not seen the second. Its script now finds no such failure among 4,453 blocks.
