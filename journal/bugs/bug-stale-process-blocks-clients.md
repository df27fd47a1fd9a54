# A process without a controller kept clients and backups from the restarted nodes

An independent test of the core found this regression of [2.6's fix](bug-2-6-copied-node-address.md). It is fixed for an
evicted, removed or replaced node, and **open if the whole cluster restarts before the replacement**. No answer was wrong.

## How it showed

Node 0 lost only the controllers, and was evicted. Then the other three nodes restarted. All buckets served.

| Case | Effect | State |
| --- | --- | --- |
| `backup create`, if node 0 is the first seed to answer | `no consistent cut` | Fixed |
| Node 0's RESP port | `TRYAGAIN` indefinitely | Fixed |
| Node 0 was also replaced at another address | Both effects, for a backup or any client that has its map from before the replacement and reaches the old process | Fixed |
| The controllers and all other nodes restarted together, and then node 0 was replaced | The same, for a client that has its map from before that restart | Open |

## Cause

While a known process answers, a process that it has not named counts as a possible copy. Node 0 always answers, and
never hears of a restart. Clients had an exception, but only for seeds, and a node's only seed is itself. Backups had none.

## Fix

A backup learns the nodes from an unknown process whose reply has the tag of every known process with an open channel.
During a long stall, a client asks any unknown node for its map, and applies the check that it applied to seeds.
A copy of a stopped cluster has no tag of a running process, so it is still refused. The cost is one whole map for each
connection that a stalled client opens to an unknown process.

## Replaced processes

The map had one tag for each node, so after a replacement no current map named the old process. The controller now keeps
the tags of a node's last four processes whose successor has another address or other files, and the map carries them.
They count only in the check above, so no request goes to such a process. Each costs about six bytes of a map.

| Rejected by reasoning | Why |
| --- | --- |
| Accept a map with a higher incarnation of that node at another address | A copy has other addresses, and a higher incarnation after two starts |
| Do not count a known process that has no controller | 2.6 was reproduced with the original's controllers stopped |
| Send the tags of all earlier processes | A copy of a running cluster would name every process of the original |

## Two evicted nodes

An independent test of the operator's tools evicted two nodes in turn, restarted the others, and gave `backup create` the
second as its seed. It found no cut. A reply lists only the nodes that changed after the requested version, and the seed's
map already had the first eviction, so no reply named that process. A backup now asks for all nodes for 3 s after it has
refused a process, which only enlarges those replies.

## The open case

The tag is not kept for a node that has not registered since the whole cluster restarted. A copy of a running cluster
gives its controller the same input: only new processes, at other addresses. There the old process belongs to the
original, and its clients must refuse the new map. Stopping the old process ends the outage.

## Tests

Each test of `tests/integration/test_stale_processes.py` fails without its fix.
`OnlyVerifiedProcessesThatMayStillRunCountAsReplaced` guards the rule for copies. The expected failure is
`test_gateway_leaves_a_process_that_was_replaced_after_a_cluster_restart`.
