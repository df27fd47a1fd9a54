# A process without a controller kept clients and backups from the restarted nodes

An independent test of the core found this regression of [2.6's fix](bug-2-6-copied-node-address.md). It is fixed for an
evicted or removed node, and **open for a replaced node whose old process keeps running**. No answer was wrong.

## How it showed

Node 0 lost only the controllers, and was evicted. Then the other three nodes restarted. All buckets served.

| Case | Effect | State |
| --- | --- | --- |
| `backup create`, if node 0 is the first seed to answer | `no consistent cut` | Fixed |
| Node 0's RESP port | `TRYAGAIN` indefinitely | Fixed |
| Node 0 was also replaced at another address | Both effects, for a backup or any client that has its map from before the replacement and reaches the old process | Open |

## Cause

While a known process answers, a process that it has not named counts as a possible copy. Node 0 always answers, and
never hears of a restart. Clients had an exception, but only for seeds, and a node's only seed is itself. Backups had none.

## Fix

A backup learns the nodes from an unknown process whose reply has the tag of every known process with an open channel.
During a long stall, a client asks any unknown node for its map, and applies the check that it applied to seeds.
A copy of a stopped cluster has no tag of a running process, so it is still refused. The cost is one whole map for each
connection that a stalled client opens to an unknown process.

## The open case

The map has one tag for each node, so after a replacement no current map names the old process.
These options were examined by reasoning; none was built.

| Option | Result |
| --- | --- |
| Accept a map with a higher incarnation of that node at another address | Unsafe: a copy has other addresses, and a higher incarnation after two starts |
| Do not count a known process that has no controller | Unsafe: 2.6 was reproduced with the original's controllers stopped |
| Derive a successor's tag from its predecessor's | Divides 32 random bits between two purposes |
| The map also carries the tags of replaced processes | Appears safe. It changes the controller's state, the map and three messages, and there was no time to test that |

Stopping the old process ends the outage: in one run, the gateway then served. In that run a backup succeeded with
another node as its only seed, and failed with the old process as its seed.

## Tests

Both tests of `tests/integration/test_stale_processes.py` failed before the fix and pass with it. The tester's script for
backups passes (one run), as did a backup after `admin remove 0`. The script for the replaced process still fails, and so does
the expected failure in `tests/integration/test_known_issues_replaced_process.py`.
