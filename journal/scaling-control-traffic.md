# Bottleneck: map changes and long polls

## Problem

A large cluster always has a bucket on the move: a node refills, or a slow one drains. Each move is
three map versions, and everything that followed a version was sized for a rare event.

| Who | What it did for each version | Measured |
| --- | --- | --- |
| Controller | Sent it to every node within 20 ms | 8,600 packets/s at 200 nodes, 22,700 at 447 |
| Node | Ended every long poll if an epoch had changed | |
| Client with a request older than 40 ms | Polled again at once: one other node, **and the slow pair's backup** | 2.3M polls in a 44 s run with 4,000 clients |
| Every client | Pulled the delta, up to 20 times a second, even if it shared its map | 4,000-5,000 pulls/s in the main job |

The third row is a feedback loop: a slow node makes clients poll, and the polls go to that node. I
had blamed the slow recovery from a mass reconnect on the six drains that ran meanwhile. They only
supplied the map changes. The client counters of that run had shown the polls all along.

## Changes

| Change | Gain |
| --- | --- |
| Only a failure is swept quickly. Other changes go at once to the old and new members, and to 1,920 other nodes per second | Model of 200 nodes, during a refill: 8,583 to 2,275 deltas/s |
| One pull per 100 ms for all clients of a map | 48 nodes, 4,000 clients: 42,940 to 5,023 pulls. The benchmark has 167 clients on each map there; separate processes only gain the factor of 2 |
| A planned change ends a poll only when the poll is 200 ms old; polls go to nodes outside the pair; a further poll needs a request that is 200 ms old | Measured together; see below |

A node or client with an old route loses little, because the old primary answers with the new one. It
used not to be among the nodes that are told at once.

| 48 four-core nodes, 4,000 clients, one run each | `0130aff` | `9858720` |
| --- | --- | --- |
| Late trades in the 2 s after every connection is reset | 13,021 | 12,073 |
| In the next 9 s | 951 | 1 |
| Three nodes killed at once: last bucket; late trades | 1.87 s; 4,498 | 0.89 s; 2,243 |

The second commit also has the new [probe timeouts](scaling-false-evictions.md) and avoids slow
targets, and the first ran after a restart of the cluster, so these gains are not the polls' alone.

On 200 nodes the controller now sends 3,900 packets per second, and the versioned main job makes 0.27M
pulls and 0.56M polls instead of 1.2M and 3.1M. The mass reconnect is [not
solved](scaling-large-cluster.md#the-mass-reconnect) at that size.

## Rejected by reasoning

| Option | Why not |
| --- | --- |
| Attach the delta to the heartbeat | No packet of its own, but up to 1 s stale at 1,000 nodes, and the payload would distort the round trip |
| Nodes relay deltas in a tree | New messages, and a paused node would hide a failure from its subtree |
| Back off a client's polls while they bring no useful news | Delays a real failover's routes too. The node knows which change is a failure; the client does not |

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Distributing the map

| Change | Old and new members of the bucket | Other nodes | Clients' long polls |
| --- | --- | --- | --- |
| A node fails or returns; a failover starts | At once | At once | End at once |
| A failover's activations | At once | At once | End when they are 200 ms old |
| Planned moves | At once | 48 nodes every 25 ms | End when they are 200 ms old |

Until then, the old primary's rejection carries the new route.
