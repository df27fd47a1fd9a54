# Bottleneck: the cost of a packet

## Problem

The first run on 50 two-core virtual machines, at the main job's 1,500 ops/s per node, had 77% late
trades and a median read of 41 ms. My guess was the node's event loop. It used 0.24 cores.

| On one server machine | 2 cores | 4 cores | 8 cores |
| --- | --- | --- | --- |
| Nodes in the cluster | 50 | 40 | 24 |
| Node process (cores) | 0.24 | 0.31 | 0.37 |
| Whole guest (cores) | 1.24 | 1.85 | 2.15 |
| Stolen by the host, median and worst machine (cores) | 0.30, 0.37 | 0.14, 0.81 | 0.31, 2.14 |
| Read p50 (ms) | 41 | 7.6-8.7 | 6.8 |
| Ordinary trade p50 (ms) | 128 | 31-34 | 27 |

These machines send every packet through a single-threaded tunnel in user space and then through
the hypervisor. Measured from outside, a four-core machine used three cores. The idle round trip is
about 1.1 ms, but under this load one hop takes about 2 ms.

## Why batching does not help

At 1,500 ops/s a node sends 2,900 replication batches per second, over 16 links. Its 2,500 requests
and 600 prepares per second therefore get almost one batch each. A client instance sends 2.4
requests per second to a node, so each reply also costs a bare TCP acknowledgement.

| Packets per operation, counted from the protocol | |
| --- | --- |
| 1.6 requests: request, batch, batch acknowledgement, reply, TCP acknowledgement | 8 |
| 0.4 participants: prepare, batch, batch acknowledgement, vote, decision, its acknowledgement, two TCP acknowledgements | 3.2 |

A versioned trade has 12 hops and two syncs in sequence, so the hop time sets its latency. At 2 ms
its median is a third of the 100 ms limit, and the network's tail alone makes some trades late.

## Options

| Option | Verdict |
| --- | --- |
| More cores per machine | 2 to 4 cores removes the saturation. 8 gain little, because the tunnel has one thread |
| Fewer partners, or one batch in flight per link | Not built. With 4 partners it would save about 22% of the packets by arithmetic, but add a hop of waiting |
| `--poll-interval-us 1000` | 100 nodes: 6% less CPU per machine and 2% fewer segments, but 7.6% late trades. No gain |
| Unconfirmed reads for trades | Adopted: 0.85 batches per request instead of 1.17, and two hops fewer per trade |
| Suppressing bare TCP acknowledgements | They are 27% of a node's 23,600 packets per second. Most follow a reply to a client, which has nothing to send |
| Read leases | Save two packets and two hops per read, but trust a clock, so they stay off |
| CUBIC instead of BBR | 32 nodes, with and without pairkv: no difference beyond the noise |
| At least 2 or 4 ms between syncs | One run with 3 ms had 10% less CPU and the best tail. Alternating every 3 s on 48 nodes refuted it: 1,979, 2,526 and 2,931 trades above 50 ms for 0, 2 and 4 ms |

## Saturation

200 nodes saturate near 480,000 ops/s, when a tunnel sends about 22,000 packets per second. The node
processes then use less than half a core. Past that point a node sends twice as many packets per
committed operation, and throughput falls by a tenth. Which messages those are was not counted.

With one-round commits and datagrams the limit is near 570,000 ops/s, but throughput then falls by
almost half. [Queries](scaling-large-cluster.md#queries-amplify-an-overload) are part of those packets.
[Spacing the packets under congestion](coalescing.md) is the answer to both.
