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

## What remains open

A client that gets its *first* map from the restarted node has no address for the others until they reach a
controller. That includes the restarted node's own RESP port. The controller cannot keep the addresses: it cannot tell
this case from a copy of the cluster, whose clients would write to the original. The client could ask its other seeds
for the missing addresses; there was no time to build that, and the node's own client has no other seed.
`test_known_issues_availability.py` shows it.

## Tests

`ControllerOutageScenario` and `test_sparse_node_ids.py`; each fails without its fix. A partition did not show the
half-open connections in the simulator, where both ends time out, so that test cuts the controllers' power. The four original
reproductions pass.
