# Healthy pairs stopped during or after an outage of the controllers

**Found by** independent tests of failover and of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A pair with two complete copies refused after 32 MiB of writes | Only a controller clears the route's log-only flag, which limits the suffix | If the route is unchanged 0.3 to 0.6 s after the backup has synced its image, the primary drops the suffix. The base then returns by an image |
| A gateway lost pairs that it had just used | A new controller that hears only restarted nodes erases all addresses, in case it runs in a copy of the cluster | Clients and nodes keep a known address of the same incarnation. Those of a copy never had one |
| Nodes reconnected 11 s after a partition of 4 s | The controller had closed its end. The node only answers, so it waited for TCP's keepalive | A node sends a message on each control connection that has been idle for up to 1 s, also to standbys |
| With node IDs near 60,000, the controllers deposed each other for up to 40 s | Each search for a target visited every lower ID | The view lists the IDs in use |

My first fix dropped the suffix only at 32 MiB. An independent test of the fixes found that the new limit for all
suffixes of a node refused requests before that.

**Cost.** One small message per second from each node to each standby.

## A new client lacked the erased addresses

A client that got its *first* map from the restarted node had no address for the others until they reached a
controller. That included the restarted node's own RESP port, which has no other seed to ask.

The controller erases addresses because its store may be a [copy](../copied-cluster.md). From format 4 on it now keeps them if a
registering node has its original files, address and list of controllers: a copy's node differs in the first two, and an
original that is pointed at a copy in the third. The erased address also marked who had not registered since a restart, which
[W15](bug-w15-etcd-goes-backwards.md) needs. A flag in the node's record does that now.

They are still erased below format 4, or if the only restarted nodes have changed one of the three. That case cannot be told from
a copy. `test_new_client_reaches_a_pair_that_the_controller_has_not_heard` fails without the fix.

## Tests

`ControllerOutageScenario` and `test_sparse_node_ids.py`; each fails without its fix. A partition did not show the
half-open connections in the simulator, where both ends time out, so that test cuts the controllers' power. The four original
reproductions pass.
