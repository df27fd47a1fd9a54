# Bugs found by the simulator

Seeds replay only on the commit on which they failed, so each product bug has a scripted test.
The first run of 3,000 seeds had 23 failures, from the first three causes below. All 15 scripted
scenarios passed on that same code: the random seeds found what the scripts did not.

## A write conflicted with its own aborted attempt (7 seeds)

- Symptom: `false_conflict`. A two-bucket write on keys that no other call used returned
  `kConflict`.
- Cause, from the trace of seed 608: the home bucket changed its epoch (a planned move, not a
  fault) after the participant had prepared. The client resolved the attempt as not applied and
  sent a new one. The participant still held the old attempt's lock. Its map showed the home as
  inactive, so it did not ask for the outcome and voted "conflict".
- Options: let the participant ask even an inactive home, which makes every write on a stranded hot
  key wait 40 ms and still fails when the participant's map is older than that; or put the client's
  ID into prepare entries, which enlarges each of them for a rare case.
- Fix, in the client: after an attempt that ended without a verdict, the first conflict on each key
  is followed by a read of that key, which outlasts the lock, and by one more attempt. A call that
  has had no such attempt still fails at once.
- The checker excuses conflicts of calls slower than 50 ms for this very reason. The simulator now
  turns that allowance off. Test: `RetryDoesNotConflictWithItsOwnAbortedAttempt`.

## Nobody watched a silent primary (1 seed)

- Symptom: `outage`. After the power loss of one node, a bucket refused for 2.8 s.
- Cause, from seed 839: only a primary awaits answers, so only a primary reports its partner. The
  failed node was the backup of no bucket, and was found by the heartbeat timeout alone. With
  16,384 buckets every partner has both roles, but the same gap opens when the traffic is on a few
  buckets.
- Options: a backup that reports every pause in its primary's batches, which loads the controller
  most when the cluster is nearly idle; or heartbeats between all partners, which cost packets all
  the time.
- Fix: a client whose request has stalled sends `StallReport` to the bucket's backup. If that has
  had no batch from the primary for 70 ms, it asks the controller to probe it. Nothing is sent while
  requests are answered. Test: `SilentPrimaryThatIsNobodysBackupIsReplacedWithinASecond`.

## The first placement waited for a removed node (2 seeds of 18,000)

- Symptom: `no recovery`, with every bucket at epoch 0.
- Cause: a node registered and failed for good before the first placement, and the operator removed
  it. The controller still waited for `initial_node_count` nodes to be up.
- Fix: removed nodes count toward that number. Test: `FirstPlacementDoesNotWaitForARemovedNode`.

## The checker misjudged set, delete, set (15 seeds)

- Symptom: `duplicate_write`, naming one transaction twice.
- Cause: a delete of a key that had not been seen to exist marked the transaction's effect as
  uncertain, and a later set in the same transaction did not clear the mark. The product was right.
- Fix: a set that certainly happened clears it.

## Bucket images were not reproducible

- Symptom: the run-twice check failed; two traces of seed 7 differed in three image chunks only.
- Cause: an image listed its keys in the order of a hash table that is seeded per process. The
  protocol does not depend on that order, but the effect of a corrupt byte or a torn write does.
- Options: hash only the sizes of images, which would hide the difference and not remove it; or
  always sort, which slows every snapshot and every copy for no gain in production.
- Fix: sorted images in the simulator only; now a fixed hash seed, `RecordSet::uses_fixed_seed`. Test:
  `SeedsReplayExactlyInOneProcessAndInAnother`.

## A write still conflicted with its own aborted attempt (2 seeds of 40,000)

- Symptom: `false_conflict` again, in seeds 125211 and 135005 of d6a69ee.
- Cause: the first fix assumed that a read of the key outlasts the lock. In one seed the read went
  to the participant's new primary, while the home still sent prepares to the replaced one. In the
  other the lock was shared, which reads no longer wait for.
- Fix: the assumption is gone. A conflict names the home and epoch of the lock's owner, and the
  client retries when that can be one of its own attempts.

## The first placement waited for a node that never registered (1 seed of 40,000)

- Symptom: seed 131196 of d6a69ee never served. A node was lost before its first registration, so
  the operator could not remove it either.
- Fix: a majority of the initial nodes is enough once no node has arrived for 10 s.

## A contended call ended unavailable without a fault (1 seed of 100,000)

- Symptom: `outage` in seed 83604 of 2b37b43. A call lost 14 conflicts until its timeout, and
  reported `kUnavailable`.
- Cause: the fix above. The last lock might have been the call's own, so it did not count.
- Fix: for a call that retries conflicts, running out of time on any lock is a conflict.

## Results from a fast clock outlived their retention (1 seed of 100,000)

- Symptom: in seed 88376 of 2b37b43, three request results remained 30 s after the last write.
- Cause: earlier primaries had stamped them in the future. Results are dropped oldest first, so
  stamps from several such clocks added their delays.
- Fix: once an epoch is older than the retention, every result of an earlier epoch is dropped.

## Nobody suspected the silent source of a copy (1 seed of 3,000)

- Symptom: `outage` in seed 951. A node lost power 12 ms before a role swap named it as the source.
- Cause: only a node that awaits an answer reports its partner, and the target of a copy awaits none.
- Fix: the controller probes such a source; see [view-change.md](../view-change.md).

## A call that timed out on its own lock reported a conflict (1 seed of 15,000)

- Symptom: `false_conflict` in seed 3010483 of d34a358. A failover used up most of a call's timeout.
  Its last attempt met the lock of its first, on keys that no other call used.
- Cause: the fix for seed 83604 counted any lock as a conflict at the timeout. The client kept one
  set for attempts that a fault had aborted and for those that had failed their validation.
- Fix: the two are separate. A timeout on a lock that a fault may have stranded is `kUnavailable`.
  Test: `ReportsUnavailableWhenOnlyItsAbortedAttemptHoldsTheLock`.

## Callers that never retried stalled a key (1 seed of 100,000)

- Symptom: `outage` in seed 20033919 of 022455c. A call with a 300 ms timeout ended unknown without
  a fault.
- Cause: when the workload stopped, the callers in a hot key's queue no longer retried. Each still
  held its turn for 50 ms. A crashed client with many queued updates would have done the same.
- Fix: a turn ends after five mean turns, and each overdue turn halves the next; see
  [reservations.md](../reservations.md#overdue-turns). Test: `CallersThatDoNotRetryMakeNoOtherCallTimeOut`.

## A call with a token could not report its conflicts (1 seed of 100,000)

- Symptom: `outage` in seed 20058137 of 022455c. A call lost its conflicts until its time ran out,
  and ended unknown.
- Cause: a failure under a token counts only once it is stored, and the call gave up without that.
- Fix: it stores the conflict in the margin in which no new attempt starts. The price is that this
  conflict is final for the token, like that of a `TryCommit`. A lock on the token itself belongs to
  another send of the call, and does not count. Test: `CallWithATokenStoresItsConflictBeforeItsDeadline`.

## A replaced primary served a read after a wrong abort (scripted; no seed)

- Symptom: `dependency_cycle` on 9612393. A trade had returned, and a later read of one of its keys
  found the key absent. A 0.1.0 primary is affected only during an upgrade; see [unsafe-defaults.md](../unsafe-defaults.md).
- Cause: a participant misses the decision. Its backup confirms a client's read, whose request to the
  primary is delayed. The bucket fails over, its next primary acknowledges the commit, and the home
  forgets. The replaced primary then asks the home, is told "abort", unlocks and serves the read.
- Found while the one-round commit was designed, by asking who can receive a presumed abort.
- Fix: an abort entry delays unconfirmed reads until the backup has received it
  (`Urgency::kLazyUntilRead`). Test: `WrongAbortOfTwoRoundsIsNotRead`.

## A client with an inactive route reported no stall (a scenario, after its timing changed)

- Symptom: `SilentPrimaryThatIsNobodysBackupIsReplacedWithinASecond` failed once start-up had one more
  swap.
- Cause: the client had fetched the map just before the bucket's activation. An activation ends no long
  poll, so its route stayed inactive, and it sent `StallReport` only for active routes.
- Fix: it reports regardless. The backup checks the route anyway.

## The stalled disk of an idle node went unnoticed (seed 42019245)

- Symptom: `outage` on 4eac334. A write with a timeout of 300 ms failed 2.2 s after a disk had stalled.
- Cause: the node had no writes in that time, so it had no stalled sync to report. Detection began only
  with that write. Every earlier release has the same gap.
- Options: count the outage from the first write, which changes the test and leaves the first writer
  waiting 1.3 s; or probe the disk.
- Fix: a node without writes syncs one block every 0.5 s. The first version appended a record, so an
  idle node's log would have reached its 64 MiB in a few hours, which matters with 1,000 nodes on one
  disk. It now writes zeros where the next batch goes. Test: `StalledDiskOfAnIdleNodeDelaysNoLaterWrite`.

## Seeds in which the check was wrong (0.2.0)

None was a wrong answer. Each check had assumed something that a new mechanism no longer provides.

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 50041 of 816209f | `outage` without a fault: one lock lasted 300 ms | The backup's process was paused between its hold and its release. The check had drawn a `max_hold` of 193 ms, so nodes held their commits for 386 ms, and the calls had 300 ms | Seeds with an outage bound use the default of 50 ms, and still pause the process |
| 1007664 of 6eac202, and 1017697 of 26172a3 | `outage` of 3.9 s with "one fault at a time" | A disk was erased, and 55 ms later its partner was killed. The injector took "every bucket serves" for "repaired", but the new backups were log-only | That profile waits until the lost copies are replaced |
| 1001557 of 6eac202 | No call commits after a forced recovery | Random tuning gave fragments of 101 bytes. A window of two went as datagrams, whose acknowledgement waits 40 ms. At 5 KB/s the prepares of 500 keys outlasted the vote timeout, every time | With random tuning, the version check sends the same keys in calls of 25 |
| 1025807 of 42ef7d3 | The final reads did not commit | The same window, with fragments of 86 bytes and a large bucket | Seeds with a large bucket keep the default fragment size, as they keep a large TCP window |

- The first looked like starvation in the lock queue, because the trace showed one outcome query per
  millisecond. The missing vote, and then the missing batch, led to the hold.
- The second is the price of [log-only backups](../../docs/internals.md#a-second-failure): for at least 200 ms
  after a disk is lost, its buckets serve but cannot survive the absence of the other old member.
- For the last two, a longer timeout is no fix. A minimum window of some kilobytes would, but the
  simulator's short frames would then never be overtaken, which is what small fragments are drawn for.
  The default window is 32 KiB, which goes by TCP.

## Two scenarios no longer needed their rule (0.2.0)

`LogOnlyScenario.FailsWithPlantedBugs` showed that two `EarlyEpochScenario` tests passed with their bugs.

- `kIgnoreEarlyBackup`: the scenario held the survivor's report. Healing delivered it although its sender was
  dead, so the epoch was activated before a source was chosen. It now runs with a dropped report too.
- `kServeEarlyWithAnyBackup`: the write that must not commit had one attempt and an old route, so it was
  rejected with or without the bug. A read now fetches the route first.

## A lasting suspicion made healthy nodes slow (3 seeds of 40,000)

- Symptom: `outage` in seeds 1019361 of 26172a3, 1024564 of b51581c and 1039056 of 4c000d9. One of three nodes could send but not
  receive. In the first seed its verdict came after 3.2 s, with "timeout 1879 ms".
- Cause: a heartbeat's delay includes the time for which a quorum had already suspected the node. The
  isolated node suspected both peers for good, and was the whole quorum of a peer with one partner. So
  every prompt answer of that peer counted as a longer delay. With two such peers the median, and with it
  the failure timeout, grew faster than any suspicion aged. After a plain cut link, the same term excluded a healthy end.
- Why the checks missed it: it needs a quorum of faulty reporters, so nodes with one partner, and a
  failure timeout already raised by an earlier wrong verdict. Without that, the verdict came first.
- Fix: a suspicion that is older than an answered ping adds at most `max_counted_delay`, and nothing if the
  quorum is one node. Adding nothing at all failed `NodeCutFromAllPeersLosesItsBuckets` with three nodes,
  which relies on this score. The seeds then have their
  verdicts after 416, 273 and 628 ms. Test: `CutLinkMakesNeitherOfItsEndsSlow`.
- First guess, tried and dropped: the isolated node's pings end its peers' suspicions, which is true. Ignoring
  the pings of a suspect left the idle case unchanged at about 0.15 to 0.25 s, since they also keep a peer from
  pinging at all. But those pings come every 200 ms, so no suspicion outlasted a failure timeout above about 180 ms.
- Second fix: three timeouts count from the first quorum during one unanswered ping of the controller, even if
  the suspicions have restarted since. Test: `SuspicionsShorterThanTheTimeoutEvictANodeThatDoesNotAnswer`.

## An early backup's old disk lost an acknowledged write (2 seeds of 65,000)

- Symptom: `dependency_cycle` in seeds 1051493 of 2ca9117 and 1060943 of cb386f5. A final read returned the
  value from before a committed write. No release has this bug.
- Cause: A fails, and B commits a write with C in an early epoch. Before its activation is stored, B restarts with its disk,
  and C with an old one that checks out, because its last stored log position is older still. A then
  became the source, took C's entries, which were none, and overwrote B.
- The rule for two restarted holders compares their copies for this very reason. `RequireEarlyWrites` took
  "checks out" for "has every write", and asked B only if C's disk had failed the check.
- Why the checks missed it: the scenarios gave C an empty disk, which is always recognized. In `failover.pml`,
  a lost disk is `lost_node`, which the controller knows. A seed needs an activation that stays unstored until
  both members have restarted, and a rolled-back disk: 50,000 seeds had passed before.
- Fix: if C has restarted, the controller waits for B, and B is the source if its copy is in a later epoch than the
  activated one and ahead of C's. Test: `WriteSurvivesAnOldDiskOfTheNewcomerAndARestartOfTheSurvivor`.
- More old disks and higher weights for the existing faults found it in none of 6,000 seeds. The new sequence
  `restart_pair_of_early_epoch`, enabled in every seed and with old disks only, fails 102 of 539 seeds without the
  fix, and none of 600 with it.
- The model now has such a disk (`OLD_DISK_NODE`). With three nodes, three epochs and two restarts, it has no
  violation in 15.8M, 15.3M and 19.6M states, one search for each node. Without the rule, it finds a lost write
  after 8.8M states. CI runs only that mutation.

## An activation gave up a complete copy (4 seeds of 100,000)

- Symptom: `no recovery` in seeds 1090262, 1129795, 1166214 and 1173440 of 5c80979. The bucket was reported as lost, and answered nothing.
- Cause: A lost its disk. B began an epoch with a second log-only backup D, and while that was inactive, the first
  one, C, completed its image. The activation then made B and D the holders, again with the base A, so C's copy
  no longer counted. B lost its disk 0.8 s later in the first seed, and 5 to 8 ms before the activation in the others.
- [A and B lost their disks](../../docs/internals.md#a-second-failure), so the outcome is the documented one. The injector had taken
  the moment of C's completion for the repair of the first loss. Making it wait for the activation (`abb6da0`) hid
  the case, so that change is reverted. The loss was avoidable, since C had every write.
- The epoch stayed inactive for 0.68 to 0.95 s in the last three seeds because the fault `freeze_map` had cut B from
  the controllers. Each activation began within 0.05 ms of that fault's end.
- Fix (1b4cfd1): the last option below. Test: `ReplacedNewcomerWithAnImageReplacesTwoLostDisks`, whose four cases
  all failed before.

| Option | Verdict |
| --- | --- |
| Start another epoch instead of that activation, or activate it with C as the base | Not built. Both miss a report of C that arrives after the activation, and both release A, which may be the better copy |
| Take any complete copy as a source | Wrong: the suffix may not continue it (`MUTATION_ANY_COPY_IS_SPARE`) |
| **Keep each complete copy from the base's first epoch on, as a source of last resort** | Chosen. It costs one field in the route and no epoch |

With four nodes and four epochs and no restart, the model has no violation in 31M states without a write. With one
write, the search reached its memory limit after 261M states, also without one.

## A recovery from disks had a token without its writes (`DiskRecoveryScenario`, seed 40)

- Symptom: "the token of call N does not match its writes", once, in a working tree from before a rebase. It cannot
  be replayed.
- Probable cause: until 801c81c, a recovery from disks ignored log-only copies. With that bug planted and one disk
  missing, 61 of 1,500 seeds fail, 5 of them with this message.
- Without it, and with a token on 70% of the writes instead of 10%, 8,000 seeds passed with one disk missing, and
  4,000 with all disks.

## A refused move was never sent again (1 seed of 100,000)

- Symptom: `no convergence: unfinished move` in seed 1113227 of 5c80979. The bucket kept serving.
- Cause: the target refused a copy, because it knew that the move was cancelled. The source had no controller, and
  its next map named the same move again. `CopySender::moves_` still had it, so nothing was sent. Each timeout
  cancelled and planned the move in one batch, which the source could not see either.
- Why the checks missed it: no scenario let a source miss a cancellation.
- Fix: a refusal erases the move. Test: `RefusedCopyIsRepeatedAfterAMissedCancellation`.

## The seeds of 0.2.0

| Commits | Seeds | Failed | Wrong answers |
| --- | --- | --- | --- |
| Several, from 6eac202 to 34ad329 | 1,000,000 to 1,089,999 | 9 | 2, from the early backup's old disk |
| 5c80979 | 1,090,000 to 1,189,999 | 9 | 0 |

The 100,000 seeds of 5c80979 lack `restart_pair_of_early_epoch`, which has run in 3,000 seeds without a failure, and
the fix for refused moves. Their failures:

| Seeds | Kind | Cause | State |
| --- | --- | --- | --- |
| 1090262, 1129795, 1166214, 1173440 | A bucket is lost after two disk losses, and is reported as lost | An activation gave up a complete copy; see above | Fixed |
| 1113227 | A move hangs | A refused move; see above | Fixed |
| 1138990, 1148816 | An outage of more than 2 s | A node can send but not receive. Its pings, 200 ms apart, count as signs of life, and one partner never pinged it. The first seed needed the heartbeat timeout of 2.5 s. Probably that partner's own timeout had grown | Open |
| 1102649 | Three calls of 300 ms fail without a fault | Retries on hot keys queued prepares for 200 ms on one link. It had a TCP window of 512 bytes, and its receiver polled every 5 ms | Open |
| 1114657 | One call of 300 ms ends unknown, 5 s after a pause began | A call with a token lost six conflicts on the two remaining nodes, and its last request started 3 ms before its deadline. TCP window of 512 bytes | Open |
