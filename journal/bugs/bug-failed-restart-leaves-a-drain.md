# A failed `cluster restart` left a node draining

**Found** as a lead of an independent test of the operator's tools. With two nodes the drain has no target, so
the command timed out. The node stayed draining, and a repeated restart took that for the operator's wish.

**Cause:** only the successful path ended the drain.

**Fix:** every failure after the drain's start now cancels it.

**Test:** `test_failed_rolling_restart_leaves_no_node_draining` fails without the fix.

## A signal left it too

An independent test of the operator's tools pressed Ctrl-C during a drain. No cleanup ran, and with three nodes the
repeated command waited for its whole timeout.

The command now creates the file `node-ID.restarting` before its drain, and the next run ends each drain that has one. A
signal handler would have missed SIGKILL and a power loss. `test_repeated_restart_ends_only_its_own_drain` times out with 1bfedc5.

A test of that fix interrupted the command while a node was stopping, and the node stayed down. The next run now also starts
a marked node that is drained or down: `test_repeated_restart_starts_the_node_that_has_stopped`.
