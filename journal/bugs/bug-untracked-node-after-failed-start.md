# `cluster down` left a node running that was started on a full disk

**Found by** an independent test of the operator's tools. `start-node` failed, but the node ran and served,
and `cluster down` exited with 0.

**Cause:** the process was spawned before `cluster.json` was saved, so its PID was never stored.

**Fix:** `LocalCluster::Start` stops the process if the save fails, as `Up` already did.

**Test:** `test_node_is_stopped_if_its_start_cannot_be_recorded` finds the process at 22c595e.
