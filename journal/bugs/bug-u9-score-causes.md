# The score confused slow nodes with unreachable and with busy ones

**Found by** an independent test with a game's workloads.

## A node that no client reaches kept its primaries

Clients' reports only raised the score, and a cluster below ten nodes excludes one node. With a second such node,
calls failed for the whole fault.

Clients need only primaries. A node that becomes slow through their reports, while its own heartbeats have been
prompt for a second, is now demoted until its score is 0, without any limit. A pair of two such nodes gets another
backup. Those reports also count while the node's log grows quickly. A higher exclusion limit would have been
simpler, but it lets two clients with a bad network move much of the data.

The node gets primaries again after 150 s. If it is still unreachable, their calls wait for one more detection.

**Not changed:** two sessions of the application role can get a healthy node excluded by false reports, and can now
get further ones demoted. A node cannot tell a false report from a true one, since only clients see that path.
The effect is a failover and uneven load, from a role that may delete every key.

## One hot key got both of its nodes excluded

A heartbeat's delay includes the age of the pending sync. Idle nodes have none, so with syncs of 15 ms on all disks,
the only writing pair stood out.

A sync's age now counts only above what is normal among the nodes that write. Every write has two nodes, so there is
always one to compare with. This needs no new field in the heartbeat. The cost: if only one pair writes and both of
its disks are slow, neither is excluded.

## The timeout of a move never doubled

A lead from reading the code: each move of a bucket started with 8 s, so one that needed longer was cancelled
every time. The planner now counts each bucket's timeouts.

## Tests

`ManyUnreachableNodesScenario`, `NodeScoreCausesTest` and `PartialFailureTest.TimeoutOfAMoveDoubles` fail without the
fixes, except `SlowerDisk…`, which guards the detection of one slow disk. Both original reproductions pass.
