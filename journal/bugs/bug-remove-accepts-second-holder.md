# `admin remove` accepted a running holder of a waiting bucket

**Found by** the project's own `test_paused_holders_are_neither_recovered_nor_removed`, which failed in 2 of 12 runs on
four busy cores.

**How it showed.** Both holders of a bucket were paused, and `admin remove` retired one of them. Its intact copy no longer
counted, so the loss of the other disk would have lost the bucket.

**Cause.** The command checks whether a node still runs only if the status shows it as a member or as awaited. With two verdicts
20 ms apart, the first node was no member any more, and the status named only one awaited node for each bucket.

**Fix.** The status names every holder, early backup and base of a waiting bucket that is down.

**Cost.** None.

**Tests.** `DestructiveCommandTest.StatusAwaitsBothHoldersThatAreDown` failed before. The test on real processes now tries both
nodes, and passed 12 of 12 runs.
