# Bottleneck: hundreds of nodes on small machines

## The choice of machines

The choice was between about 630 machines with two cores and 1,000 with one. On 28 two-core nodes,
900, 1,200 and 1,500 ops/s per node gave 0%, 0.06% and 1.1% late trades. I concluded that two cores
would carry 80% of the main job's rate per node at any size. That was wrong: at 447 nodes even 900
ops/s per node had 43% late trades, and a third more load lowered the throughput.

| At 900 offered ops/s per node, medians | 28 nodes | 447 nodes |
| --- | --- | --- |
| Cores of the node process | 0.22 | 0.19 |
| Cores of the guest, and cores stolen from it | 1.14, 0.11 | 1.24, 0.26 |
| pairkv's packets per second, out and in | 6,200, 7,600 | 7,700, 8,700 |
| The tunnel's packets, out and in | 6,100, 3,900 | 8,200, 7,500 |

## What grows with the cluster

These are observations from one overloaded run. Their shares of the collapse were not separated.

| What | Evidence |
| --- | --- |
| Packets per operation | A node talks to each peer so rarely that nothing shares a packet, and the tunnel acknowledges nearly every one. The machine handled 57% more packets for fewer operations |
| Map changes | The controller sends each one to every node, up to 50 times a second. At 200 nodes that was 8,600 packets per second, and it [hid the slow nodes](scaling-slow-machines.md). Here it was 22,700, about what a tunnel carried at saturation |
| Evictions under overload | They began 2.5 s into the warm-up, with 34 in the 45 measured seconds. Evictions are only suspended when half of the nodes are silent, and here a changing few were. Each one copied 355 MB away and back |
| Image size | 16,384 buckets make 4.9 MB images at this size. Failovers took 1-10 s |

## 527 nodes

Datagrams, [fewer map changes](scaling-control-traffic.md), [longer timeouts for slow
nodes](scaling-false-evictions.md) and 43,200 buckets addressed each of those rows. 48 two-core nodes
then carried 1,500 ops/s each, and four-core machines used about as much CPU time per operation at 200
nodes as at 48. So I chose two cores again, for the larger count, and was wrong again, by less.

| Ops/s per node | 447 nodes, `7e346e0` | 527 nodes, `9be2ef2` |
| --- | --- | --- |
| 900 offered: committed, late trades | 787, 43% | 895, 8.5% |
| 1,200 offered | 656, 94% | 410, 99% |
| False evictions | 34 | 103 |

At 900 a guest used 1.24 cores, against 1.08 on 48 nodes, and its host's work for it counts against
the same two. A probe timeout of 400 ms does not stop evictions once the machines are saturated; a
limit on their rate is still not built. The collapse is deeper than before.

## Queries amplify an overload

A participant asks the home about each prepared write that is older than 40 ms, and repeats that every
40 ms. The home may then ask the other participants for their votes. Once the latency exceeds 40 ms,
every trade does so several times. At 1,200 ops/s a node sent 4,550 such queries per second, and got
1,430 requests. On 200 nodes past saturation, packets per node tripled while throughput fell.

A temporary patch made the interval a parameter. 48 two-core nodes, three runs in this order:

| Interval | 40 ms | 400 ms | 40 ms |
| --- | --- | --- | --- |
| At 190,000 ops/s: queries per node and second | 6,300 | 9 | 7,000 |
| Packets that a node sends per second | 16,500 | 14,500 | 16,200 |
| Late trades | 66% | 28% | 73% |
| Late trades in the next 8 s, at 72,000 ops/s | 4.7% | 0.09% | 6.2% |

So the queries deepen an overload and delay the recovery. That small cluster did not collapse, so they
are not shown to be the only cause. A flat 400 ms would keep stranded locks for too long. Not built:
an interval that doubles for each attempt, or an early query only when a request waits for the lock.

## The mass reconnect

With the polls fixed, 48 nodes recovered from it in 2 s, and I took it for solved. 200 nodes did not:
the polls fell from 2.3M to 0.74M, but 8% of trades were still late after 12 s. The storm lasts 3 s
there. As it ebbs unevenly, the controller takes congested links for cut (39, with 620 role swaps)
and the last congested nodes for slow (14 drains in 6 s). Both add load. The queries above probably
do too; they were not counted in that run. Not built: no cuts and no quarantines for some seconds after
the cluster's median delay was high.

## Clock skew in the histories

Three histories each failed with one cycle at my usual skew bound of 100 ms, and pass with 110 ms. I
raised the bound after seeing that, so it needs evidence of its own.

- All three cycles pass through one load machine. In one of them it reads a value 100 ms before, by
  another machine's clock, the write of that value began. No store can do that.
- Requests that wait for a failover end at about the same moment everywhere. By that measure this
  machine's clock was 54-57 ms behind the median, and that of the other machine in two of the cycles
  44-64 ms ahead.
