# A failed `cluster restart` left a node draining

**Found** as a lead of an independent test of the operator's tools. With two nodes the drain has no target, so
the command timed out. The node stayed draining, and a repeated restart took that for the operator's wish.

**Cause:** only the successful path ended the drain.

**Fix:** every failure after the drain's start now cancels it.

**Test:** `test_failed_rolling_restart_leaves_no_node_draining` fails without the fix.
