# Bug: tokens stored or replayed false outcomes (W19, part of C9)

Found by independent tests of the C++ client, of recorded histories and of leads from the code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A refused password was final for 10 minutes, and so was a size error of `Update` | Every `kInvalid` was stored | Neither is stored. `Update` only reads the record, in case an earlier send has applied |
| Two sends of one `TXN.NORETRY` block stored a conflict: 8-13 of 10,000 tokens | The second met the first's lock on a user key | The home runs one attempt for each token, and refuses another as a conflict on the token, which clients retry |
| Four sends of 4 MB aborted each other, wrote 2.4-8.5 GB of log and got nodes evicted | The same, and each retry sent the values again | The same. A large transaction also reads its token before each retry |
| The replay of a merged block had the version `INT64_MAX` for every key | A later block may write a key under the same version, and the record did not say which | The group's record has a header that marks these results. Release 0.2.0 skips it like a result |

A value that a later block has overwritten never had a version of its own, so it keeps `INT64_MAX`, which
passes no check. `operation.h` now says so.

## Cost

A map entry for each running token, and one bit for each result of a group.

## Tests

These failed before: `CallOutcomeTest.RefusedPasswordIsNotStoredForTheToken` and
`LargeTransactionWaitsForItsLockedTokenWithARead`; `TokenOutcomeScenario.ConcurrentSendsWithoutRetriesDoNotConflictWithEachOther`
and `ReplayOfAMergedBlockHasTheVersionsOfItsOwnValues`. `UpdateTokenScenario.OperationsBeyondALimitGoThroughTheToken`
asserted that the size error is stored, and now asserts the opposite.

On real processes: 0 conflicts in 10,000 tokens; the large sends wrote 74 MB of log, with a median of 97 ms and no eviction.

## Two sends with different homes

An independent test of the clients found that two sends of one `TXN.NORETRY` token still stored a conflict with each
other, for 9-20 of 100 tokens. One gateway took a key for hot, so the sends had different homes, and no home saw both.

Such a call now repeats a conflict at the home of the lock's owner, if that is another of its own buckets. That home
either recognizes the token, or the conflict recurs and is stored. A fixed home for every such call was rejected: it
would lock hot keys, and so make most of their trades conflict.

Cost: up to two more attempts before a true conflict with a transaction that shares two buckets. After eight such
conflicts in a row the last one is stored. Test: `SendsWithDifferentHomesDoNotConflictWithEachOther`.
