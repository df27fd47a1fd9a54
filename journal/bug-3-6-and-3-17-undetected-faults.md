# 3.6, 3.17: two faults that move no bucket

**Open.** Both come from the project's own records, and show in the simulator. Their tests in `KnownOutageScenario` are skipped
while they do.

| Bug | How it shows | State |
| --- | --- | --- |
| 3.6: a node's data path is slow, and its heartbeats are prompt | A backup whose acknowledgements take up to 45 ms still has its buckets after 30 s | No time for another attempt. [Acknowledgement delays](node-score.md#acknowledgement-delays-were-reverted) and [peer round trips](detector-experiments.md#a-starved-node-stays) were built before, and both acted on healthy nodes |
| 3.17: only one client cannot reach a primary | That client's read fails after 10 s | Not attempted. Acting on one report would let a client with a bad network [demote every node](bug-false-unreachable-reports.md). The other way is to forward requests through the backup, which is a new protocol |

The other parts of 3.17, a paused backup and an overload after a failover, were not tried.

## The relaxed tests (6.2, 6.3)

Two were run with their old limits. Both still fail, so they stay relaxed.

| Test | With the old limit | Why it was left |
| --- | --- | --- |
| `UnevenRecoveryCutsNoLink…` | Four links that stay suspected for 3 s are cut | `PartialPartitionScenario` requires service within 2 s of a cut. Passing both needs a longer link timeout after an overload, which was not built |
| `IgnoresAnOccasionalPause…` | A pause of 150 ms every 5 s excludes the node | `NodeThatStillStallsIsNotRefilled` requires the exclusion for 300 ms every 15 s, which is a smaller share of the time |

There was no time for the other tests of 6.2, or for the seeds of 6.3.
