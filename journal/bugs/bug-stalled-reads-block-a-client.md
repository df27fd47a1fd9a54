# Stalled large reads blocked a client's reads of other pairs

**Found by** a review of the code, and reproduced in simulation.

**How it showed.** A backup was paused while no controller ran. A client with 100 reads of 1 MiB waiting for that pair could not read a large value of
another, healthy pair of the same primary.

**Cause.** `LargeReplyLimiter` admits 16 MiB of expected replies for each node, and the stalled reads held all of it.

**Fix.** Each pair may always have one such read.

**Rejected.** Admitting the whole queue once the node has sent nothing for 200 ms passed the test too. But one client's stalled reads could then
fill the node's result budget.

**Cost.** A client can await one more large reply for each partner of a node.

**Test.** `StalledLargeReadsDoNotBlockThoseOfAnotherBucket` failed before.

**Regression.** The first fix served the pairs in the order of their IDs, and an independent test saw 13-23% of the last one's reads time out. The oldest
request now goes first (`LargeReadsOfTwoPairsAreAdmittedInOrder`).
