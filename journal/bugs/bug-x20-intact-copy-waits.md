# X20, 3.12: a bucket with an intact copy refused until an operator acted

[A later design](../operator-confirmation.md) replaces what this entry says of the remaining cases, and their expected failures.

**Fixed** unless the holder's machine has restarted without a clean stop. That case has no safe fix.

**Found by** a comparison of the documents. One said that with B and C down the bucket serves when either returns. The other, like
the code, waited for both.

**Cause.** A restarted disk that checks out may still be an old one, so the controller always compared it with the other copy.

**Fix.** Two records prove that a log has everything that its last process acknowledged: the clean stop, and the synced position in
`/dev/shm` ([W16](bug-w16-only-disk-lacks-a-write.md)). A node says so when it registers. From format 4 on, the controller stores since
which incarnation every start had such a proof. A holder, log-only backup or early backup with an unbroken proof needs no
comparison. It also replaces a source that is up but isolated.

- It first waits 10 s, so that nodes which restart together keep their pairs.
- It waits for the same nodes as a bucket with a lost disk does, since its partner may know an epoch that a restored etcd lacks.
- A process now writes the synced position only after it has registered. Otherwise it could vouch for a log that it had only read.

**What cannot be fixed.** After a power loss, an intact disk has the same bytes as one that was rolled back, and etcd may have stored
nothing since. To serve from it alone would lose acknowledged writes in the second case, although the other holder has them. A
changed `origin` on both holders is equally indistinguishable from copied files. The loss of etcd's data was not examined.
The expected failure `test_rebooted_holder_serves_while_its_partner_stays_down` deletes the synced positions, as a reboot does, and got
`-TRYAGAIN` in 5 of 5 runs.

**Tests.** `LogOnlyScenario.EitherMemberServesAloneOnlyIfItsLogIsProvenComplete`, `NewcomerThatRestartsReplacesAnIsolatedSurvivor` and
`test_restarted_holder_serves_while_its_partner_stays_down`, which fails without the fix. The second fails without the rule for an isolated source. Half of the seeds' nodes now have the synced
position. 800 seeds pass, and so do 1,000 more with it on every node and without the wait.
`model/failover.pml` has the new choices, without a violation in 3.2M states, or in 12.4M with two restarts.

Commit 6d7bf61 replaced that expected failure by `test_status_names_the_command_that_ends_the_wait_for_a_missing_node`; see [operator-confirmation](../operator-confirmation.md).
