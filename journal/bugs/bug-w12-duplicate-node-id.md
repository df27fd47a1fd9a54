# W12: a duplicate node ID replaced a healthy node, or halted the controller

**Found by** an independent test of the operator's tools, and a test of its leads. The peer channels
of W12 have their own entry.

## How it showed, and why

| Trigger | Effect | Cause |
| --- | --- | --- |
| Refused duplicates retry, and the active controller changes | Healthy nodes exited; 4 and 12 of 64 buckets were lost | Only an open, registered session protected a node, and a new controller has none |
| A duplicate advertises the node's own address | The node exited at once | The check ran only for another address |
| A refused node of a copy has a higher incarnation, and the original crashes | The controller halted | Any disk that was ahead counted as proof that etcd had gone backwards |

## Fix

A registration can now stay pending until there is evidence (`Membership::CheckReplacement`).

- Two pongs of the old process prove that both run. One is not enough: it may have left a process that
  has died since. The new process is then refused and told that it is a duplicate.
- The duplicate repeats that mark to every later controller, and is not admitted while a route needs
  the node. So it cannot take over while the real node restarts.
- An unmarked process is admitted once the old one is evicted, or has not reconnected for 0.6 s.
- A disk that is ahead halts the controller only if most nodes have not yet agreed with the store, or if
  its node has not registered since the whole cluster restarted. A marked process never does.
- `cluster add-node --id` refuses an ID that the cluster's map has, not only one of its own directory.

| Rejected | Reason |
| --- | --- |
| The duplicate exits | A service manager restarts it without its mark, perhaps just when the real node is down |
| Halt only for a disk at the stored address | A restored etcd would go unnoticed where addresses change at each start |

A duplicate that first starts while the real node is down is a replacement, as far as anyone can tell.

## Cost

A node that restarts before its eviction joins up to 0.6 s later. A replacement that was started too
early joins after the old node's buckets have failed over, or after its own restart.

## Tests

The four cases of `DuplicateIdTest` and `test_add_node_refuses_the_id_of_a_node_outside_the_directory` fail
without the fix. `RegistrationTest.RejectsReplacedProcess` asserted the second row; its old process is
now paused. On real processes, six duplicates replaced no node in 20 takeovers, and the other two
triggers left the cluster serving.
