# Bottleneck: a controller that feeds an overload

## Problem

The controller judged each node against the others, and an overload is uneven. It therefore found
faults wherever the congestion happened to be worst, and each repair added copies.

| Run of 0.1.2 | What the controller did |
| --- | --- |
| The main job starts on 200 nodes | Quarantined 11 nodes in a second, while the median delay was 8-12 ms and the limit 12. That ended 10 real quarantines |
| 861,000 connections are reset | Cut 39 links and drained 14 nodes, from 2.5 s after the reset; 8% of trades were still late after 12 s |
| 527 nodes are overloaded | Evicted 103 live nodes, which answered 0.2-0.7 s later, and cut 133 links |

The only guard for evictions was that half of all nodes are silent at once, which never happened.

## How to recognize an overload

| Signal | Verdict |
| --- | --- |
| The median delay of heartbeats | Kept for quarantines, with the 80th percentile added. Not used for timeouts: one starved controller would slow down every failover |
| The number of reported nodes | A node that receives slowly reports all 64 partners, so three such nodes look like a quarter of the cluster |
| **The size of a maximal matching of the reported links** | Each bad node adds at most 1, and an overload adds up to half the nodes. It needs no new message |
| **Three false evictions within 10 s** | Catches stalls that take turns. It is the limit on their rate, and does not delay the loss of a host |
| A fixed limit on evictions per minute | Not built: it would refuse the loss of a host with many nodes |

A failover congests its sources for 0.2-0.3 s, so the matching must last 750 ms. Otherwise a fault
every 2 s would keep the cluster in this state.

A fixed probe timeout of 2 s in an overload would also apply when a shared disk stalls, although pings
are fast then. So the timeout follows the longest recent round trip of any node. Reports cause no
extra pings in an overload: on 527 nodes the controller had sent 21,000 packets per second, which is
all that its machine can, so its own queue probably caused some of the evictions.

In the model of 64 nodes, 20 nodes that stall for 700 ms in turn cause 3 evictions, and stalls of up to
1 s in a recognized overload none.

## Reconnecting

The benchmark's clients connect eagerly, and every change of the map reopened all their lost
connections. The map changes several times a second, so a mass reset became 800,000 simultaneous
handshakes. Each connection carries 0.6 requests per second. Reopening on first use spreads the
handshakes over several seconds, with 45% of them in the first.

## Results

The first version ended an overload 5 s after the matching was last large. On 40 saturated two-core
nodes that happened while the backlog still drained, and a live node was evicted before the next 750 ms
had passed. Half as many links now prolong an overload, and the timeouts grow from its first sign.

| 200 nodes, one run each | `26f2ff0` | `c665853` |
| --- | --- | --- |
| Mass reconnect: late trades in its first three seconds, of 60,000 each | 55,534, 58,466, 44,861 | 39,771, 16,133, 5,254 |
| In its fifth second; in its twelfth | 18,830; 4,886 | 888; 660 |
| Cut links; drains | 39; 14 | 0; 7 |
| False evictions and cut links in three sweeps up to 3,600,000 ops/s | | 0 |

The reconnect never counted as an overload: it had at most 12 disjoint silent links, where 25 are needed.
So its gain is that of reopening on demand, of packet spacing and of
[rarer queries](outcome-queries.md), which were not separated. Its drains followed a takeover that had
released about 30 slow nodes, and 4 of the 7 had been quarantined before.

The matching separates the cases well. It stayed below 6 during the whole versioned run and with a fault
every 2 s, reached 14 when ten nodes were killed, and 18-71 from about 1,500,000 ops/s.
