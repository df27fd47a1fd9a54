# Not reproduced: a recovery from disks had a token without its writes (1.7)

[The simulator showed it once](bugs-simulator.md), in a tree that cannot be replayed. It was examined again.

A token and its writes are one log entry, or the prepares of one attempt. `ResolveCut` decides all of those by one
lookup. So they can differ only in these ways:

| Way | Why it does not happen |
| --- | --- |
| One bucket has applied the commit, and the home lacks the decision | The home announces it only once both of its copies have it, and forgets it only after all participants have theirs twice |
| A participant lacks its prepare | Its vote waits for both of its disks |
| A participant has aborted, and an old copy of the home has an uncommitted decision | The abort came from a later epoch, whose copy the recovery prefers |
| Two missing disks, or a missing log-only suffix | The bucket is reported as unproven. Ignored suffixes were the probable cause, until 801c81c |

At 3b11145, with tokens on 70% of the writes, seeds 20,001 to 21,500 of `DiskRecoveryScenario` passed with all disks and with
one disk missing. Nothing was changed.
