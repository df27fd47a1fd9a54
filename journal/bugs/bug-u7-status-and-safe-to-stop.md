# `safe-to-stop` and `status` disagreed with what clients saw

**Found by** an independent test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `safe-to-stop` said yes, and then 28 or all of 64 buckets refused | It had its own test for a target, without memory and cut links | It asks the planner for a target of each bucket, on a copy of the memory ledger |
| `status` was `ok` with an evicted node, or with a cut link | Health depended only on the command's own queries | Both give `degraded`, and `problem` names the link. A bucket on a cut link does not count as serving |
| Without a controller, `status` and `locate` counted a dead node's buckets as serving | They trusted a map that nobody updates | They ask the nodes |
| `wait-balanced` returned during a drain that could not finish | No move was left to start | An unfinished drain is not balanced |

**Cost.** `locate` makes two more queries, and takes 1 s if a member is paused. Without a controller, neither command
sees a cut link between two nodes that both answer.

**Tests.** `SafeToStopScenario`, `test_status_health.py`, `StatusTest.DownNodeOrCutLink…`, and in `PartialFailureTest`:
`NodeIsNotSafeToStop…`, `ClusterWithAnUnfinishedDrain…` and `StatusShows…`. The three original reproductions pass.
