# A pair of two demoted nodes kept its primaries (B8, G18, G23)

State: fixed if either member reaches a third node. **Open** for a group of nodes that reaches no other node.

**Found by** an independent test that checked its record of clients' requests. No answer was wrong.

**How it showed.** In six nodes, the links 0-1 and 2-3 were cut, or all links between {4, 5} and the others. Controllers
and clients reached every node. For as long as the fault lasted, 2 to 11% of the trades failed. Single-key writes succeeded.

**Cause.** Any two primaries may share a transaction, so one end of each cut link is demoted. That was only a role swap,
which does nothing for a pair of two demoted nodes.

**Fix.** The rebalancer moves such a bucket to a node that is not demoted, which becomes its primary. A failover would
be no faster, since a primary needs the image, and it would stop the bucket each time that its target's link is cut too.
With two cut links, the script had 36 failed trades from 5 s after the fault on, and none with the fix (one run each).

**Cost.** Those buckets are copied, and their trades fail until that ends.

**Open.** With the fix, the partition of {4, 5} still failed 59 trades in 15 s, and no single-key write. No image can
leave the group, and it has both copies. Only clients and controllers reach both sides, so they would have to relay
images or the messages of transactions. That is a new protocol, and was not built.

**Tests.** `PairOfTwoDemotedNodesGetsAnotherPrimary` fails without the fix. The expected failure is
`PairThatReachesNoOtherNodeCommitsTrades`.

`DelayOfAnInheritedPrepareCounts` holds decisions, which looks like cut links. The new moves then resolved its prepare
early, so it now pauses the controllers during its wait, and asserts that the prepare still has its lock.
