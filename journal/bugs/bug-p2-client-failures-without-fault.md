# Bug: client calls failed without a fault, or because of an unrelated one (P2, P1)

Found by independent tests of the C++ client, of transactions and of recorded histories.

| How it showed | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| 529 of 2,248 updates of one key ended unknown | The home queued them beyond their deadline | The request has its deadline, and leaves the queue in time | `TimeoutInTheQueueOfAHotKeyIsAConflict` |
| `Commit` returned a conflict after 0.2 s of 2.5 s | A backoff beyond the deadline ended the call | The backoff is at most half of the remaining time | `RetriesConflictsUntilTheTimeoutDespiteSlowReplies` |
| `Commit` was unavailable after 1 s of contention | A timeout in the home's queue looked like an overload | It counts as a conflict, and is retried | `RetriesAfterATimeoutInTheQueueOfOverlappingWrites` |
| 1,904 of 6,000 updates were refused, far below `max_pending_calls` | Each key's read counted as a call | An update is admitted and counted once | `UpdateCountsOnceAgainstMaxPendingCalls` |
| 32 readers of 4 MiB made 63-80% of the small writes fail | A node refuses a client for which it has 64 MiB unsent | The client awaits about 16 MiB of each node at most, and retries such a refusal | `SmallWriteOvertakesReadsThatExpectLargeReplies`, `BacklogOfLargeRepliesIsNoOverload` |
| A failed backup made 55% of the writes to healthy pairs fail | The primary's unconfirmed replies counted as progress of its pair | Only replies that need the backup count | `UnconfirmedReadsDoNotHideAFailedBackup` |

Retrying the refusals alone was not enough for the large reads: 16 of 32 small writes still failed. With the limit,
615 of 615 commit.

## Cost

One more small frame for each commit of an `Update` and each queued retry. Large reads of one client from one node
are limited to about 16 MiB for each round trip.

## Three contradictions in the documents (X22-X24)

The code kept the safer rule in each case, and the header and the manual now state it: a refused call with a token
is unknown; an `Update` with a token that times out is unknown, whereas lock conflicts until the timeout are stored;
`TryCommit` waits for the lock of a transaction that may have ended, since that is no conflict.

X22 and X23 were then checked in the code. Each refusal of a call with a token is unknown: in `TokenCall::Abort` and
`EndAttempts`, the queue of `ThreadedClient`, `UpdateLoop`, `Pipeline::StartTask` and `RefusedCommands`. A merged group
that is unavailable is split first. Each expired deadline is unknown too. A conflict is returned only before the deadline, and
only after it is stored, so it is both final and safe to resend.

Making that conflict unknown was built and withdrawn. It turns a proven outcome into an unknown one without any fault,
which is the bug of seed 20058137, and `CallWithATokenStoresItsConflictBeforeItsDeadline` failed.
