# Ordinary events turned the failure detector off

**Found by** an independent test of failover, on real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After four drained nodes of seven stopped together, no failure was repaired | They were the median, whose delay suspends eviction. Only their eviction could have ended that | A silent node without partners is not sampled |
| The pause of a host with three nodes of five stopped every bucket | The same median | No host contributes more than half of the sample |
| With a round trip of 40 ms to the controller, no link was ever cut | Each heartbeat restarted the link timeout, because its whole round trip was compared with the timeout | Only the delay above the node's least round trip counts, and late heartbeats postpone a cut by at most 2.5 s |

A median over hosts would also fix the second row, but the failure of two small hosts beside a large one would then
suspend eviction, which it does not today.

My first version left out every silent node without partners, and failed `RestoredStoreTest`: after etcd has gone
backwards, such a node may hold a later epoch. So it must have registered with this controller.
The large host needs no such rule, since every epoch has a member on another host.

That left eviction suspended if most nodes were drained and stopped together with the active controller. A node that the
store shows as drained, without partners, is now left out even if it has never registered. Against a restored store, that
equals a node that joined after the snapshot: most of the other nodes must still register and agree with the store.
`DrainedMajorityTest` and `test_eviction_works_after_a_restart_without_the_drained_nodes` fail without it.

The limit on a host caused a [regression](bug-unreachable-majority-evicted.md), which is fixed.

**Found on the way.** A killed node whose last buckets were being moved counted as having no partner, so its verdict
took three timeouts although a partner had reported it. A change of the simulator's timing made
`CopyScenario.FailoverOvertakesThePartialImageOfAMove` fail on that. A report now takes precedence.

**Tests.** `PartialFailureTest`: `StoppedDrainedNodes…`, `HostWithMostNodes…`, `DistantController…` and
`LateHeartbeats…`. Each fails without the fix. The three original reproductions pass.
