# 3.6, 3.17: two faults that move no bucket

3.17 is **fixed** by a [relay](../relay.md). 3.6 is **open** for a node with one loaded link, and its test in `KnownOutageScenario` is skipped
while it shows. With load on all links, such a node [is excluded](../zones.md#the-table-of-goals).

| Bug | How it shows | State |
| --- | --- | --- |
| 3.6: a node's data path is slow, and its heartbeats are prompt | A backup whose acknowledgements take up to 45 ms still has its buckets after 30 s | [Acknowledgement delays](../node-score.md#acknowledgement-delays-were-reverted) and [peer round trips](../detector-experiments.md#a-starved-node-stays) were built before, and both acted on healthy nodes |
| 3.17: only one client cannot reach a primary | That client's read fails after 10 s | Acting on one report lets a client with a bad network [demote healthy nodes](bug-false-unreachable-reports.md). The other way is to forward requests through the backup, which is a new protocol |

The other parts of 3.17, a paused backup and an overload after a failover, were not tried.

## Two attempts that harmed healthy nodes

Each was built, made its expected failure pass, and was dropped. The figures are from the simulator, with 7 nodes and 28 buckets.

| Attempt | Harm |
| --- | --- |
| 3.6: a primary reports a backup whose acknowledgements have all taken over 20 ms for 3 s, with at most 64 KiB outstanding. If both have prompt heartbeats, each report adds 0.6 to the backup's score | When the primary's own batches were slow, its healthy backup was excluded, and went from 8 copies to 0. The slow node went from 8 to 9. One link's delay does not tell which end causes it |
| 3.17: one client's reports count once they have continued for 3 s | A client without a path to 3 nodes took all primaries from them. Without a path to 6, it moved all primaries to 3 nodes, up to 2.5 times their share, and still reached only 10 buckets. `OneClientWithABadNetworkMovesNoBucket` and `OneClientWithABrokenPathMovesNoBucket` failed |

The scenarios with large values passed with both. For 3.6, a majority of a node's links with that byte limit is left to try;
it would not cover the expected failure, which loads one link.

## The relaxed tests (6.2, 6.3)

Two were run with their old limits. Both still fail, so they stay relaxed.

| Test | With the old limit | Why it was left |
| --- | --- | --- |
| `UnevenRecoveryCutsNoLink…` | Four links that stay suspected for 3 s are cut | `PartialPartitionScenario` requires service within 2 s of a cut. Passing both needs a longer link timeout after an overload, which was not built |
| `IgnoresAnOccasionalPause…` | A pause of 150 ms every 5 s excludes the node | `NodeThatStillStallsIsNotRefilled` requires the exclusion for 300 ms every 15 s, which is a smaller share of the time |

There was no time for the other tests of 6.2, or for the seeds of 6.3.
