# 3.3: the failure timeout grew with the cluster

**Found by** a run on 200 machines with a fault every 2 s, in which a silent node stayed in service for 2.6 s.

**Cause.** Any one node's stall doubled or sustained the backoff, and the fault count multiplied it. Both kinds of event
are more frequent in a larger cluster, although each node is as healthy.

**Fix.** From 40 nodes on, the backoff counts only up to the stall that one node in 20 has had within 8 s. Above 64 nodes,
each further fault counts as 64 / nodes. [An earlier experiment](../detector-experiments.md) replaced the backoff instead,
which would have left a small cluster without any until three of its nodes had stalled.

**Cost.** A large cluster makes more wrong verdicts on nodes that stall alone.

**Test.** `LargeClusterTest.RareStallsOfEveryNodeDelayNoFailover` runs the real controller with 200 model nodes, each of
which stalls once in 100 s. Without the fix its eight detections took 132, 219, 328, 419, 567, 634, 507 and 608 ms. With it
each takes less than 130 ms. It was not measured on 200 machines.
