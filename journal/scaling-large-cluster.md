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

[outcome-queries.md](outcome-queries.md) has the rule that has since replaced the intervals below.

All figures for 200 and more nodes predate the fix in `31b05b8`. Until then, a participant asked the
home about each prepared write that was older than 40 ms, and repeated that every 40 ms. For a one-round
commit, each query started a [recovery](one-round-commit.md#recovery-that-fed-an-overload) that asked
every bucket for its vote. Once the latency exceeded 40 ms, every trade did so several times. At 1,200
ops/s one of the 527 nodes sent 4,550 such queries per second, and got 1,430 requests. On 200 nodes past
saturation, packets per node tripled while throughput fell.

A temporary patch made the interval a parameter. 48 two-core nodes, three runs in this order:

| Interval | 40 ms | 400 ms | 40 ms |
| --- | --- | --- | --- |
| At 190,000 ops/s: queries per node and second | 6,300 | 9 | 7,000 |
| Packets that a node sends per second | 16,500 | 14,500 | 16,200 |
| Late trades | 66% | 28% | 73% |
| Late trades in the next 8 s, at 72,000 ops/s | 4.7% | 0.09% | 6.2% |

So the queries deepen an overload and delay the recovery. That small cluster did not collapse, so they
are not shown to be the only cause. A flat 400 ms would keep stranded locks for too long.

## The fix on 48 nodes

`31b05b8` doubles the interval for a one-round lock without waiters, and a client with slow replies uses
two-phase commits. It alternated with `cc8faf9`, in the nodes and the load processes, on one cluster:
48 two-core nodes, 24 three-core load machines, 9.6M accounts, 100 guild banks, 1,000 clients and
versioned trades. All nodes restarted before each run. The machines are those of
[scaling-0.1.3.md](scaling-0.1.3.md#machines), whose speed varies by up to a factor of two.

After a 4 s warm-up, each run offered 72,000 ops/s for 4 s, then 130,000, 190,000, 260,000 and 380,000 for
7 s each, and 72,000 again. The first pair had no step at 380,000. A cell lists the runs in their order,
and rates per node are medians over the nodes.

| Offered ops/s | Measure | `cc8faf9` | `31b05b8` |
| --- | --- | --- | --- |
| 72,000 | Late trades, % | 0.01, 0.02, 0.06 | 0.03, 0.03, 0.03 |
| 130,000 | Late trades, % | 2.0, 2.0, 1.5 | 0.55, 1.3, 1.1 |
| 190,000 | Committed, thousand ops/s | 189, 188, 189 | 189, 189, 189 |
| | Late trades, % | 40, 49, 32 | 9.1, 14, 11 |
| | Replication batches per node and second | 2,940, 2,890, 2,970 | 2,670, 2,810, 2,760 |
| | Outcome queries per node and second | 1,790, 2,130, 1,360 | 150, 306, 165 |
| 260,000 | Committed, thousand ops/s | 220, 229, 231 | 247, 243, 251 |
| | Late trades, % | 98, 98, 97 | 86, 89, 85 |
| | Replication batches per node and second | 1,800, 1,860, 1,870 | 1,830, 2,140, 2,200 |
| | Outcome queries per node and second | 12,800, 13,600, 12,600 | 4,590, 7,210, 4,130 |
| 380,000 | Committed, thousand ops/s | 235, 236 | 235, 225 |
| | Late trades, % | 100, 100 | 100, 100 |
| | Replication batches per node and second | 908, 962 | 946, 843 |
| | Outcome queries per node and second | 16,200, 18,700 | 17,700, 16,100 |
| | Vote queries per node and second | 3,000, 3,150 | 113, 200 |
| 72,000 again | Late trades in the first 4 s, % | 67, 66, 60 | 30, 54, 50 |
| | Late trades in the next 6 s, % | 0.30, 1.3, 0.11 | 0.05, 0.08, 0.05 |
| Whole run | False evictions | 1, 0, 0 | **1, 3, 2** |

- The fix lowers the latency near saturation, raises the peak and shortens the recovery.
- At 380,000 ops/s the vote queries are nearly gone, but the outcome queries are as frequent as before.
  Two-phase prepares and locks with waiters still query every 40 ms; the counter does not separate them.
  Throughput there is 3% and 10% below the previous step, where it rose slightly without the fix.
- False evictions were more frequent with the fix, all at 260,000 ops/s or more. The cause was not
  investigated, and three runs do not exclude chance.
- Without the fix this cluster neither collapsed nor sent more batches in overload. So it does not
  reproduce the behavior of 200 nodes, and cannot show that the fix removes it.

Four more runs reset all connections of 4,000 clients, about 204,000, at 72,000 ops/s. Each committed
72,000 ops/s in every interval, without an eviction or a cut link.

| Mass reconnect | `cc8faf9` | `31b05b8` |
| --- | --- | --- |
| Late trades in the 5 s before, % | 0.44, 1.3 | 0.43, 0.56 |
| In the first 3 s, % | 51, 48 | 40, 41 |
| In the next 8 s, % | 0.67, 0.96 | 0.42, 0.58 |
| Replication batches per node and second in the first 3 s | 2,150, 2,140 | 1,790, 1,760 |

After each of the ten runs, coins and items were conserved and all 3,932 buckets had equal copies. The
data was loaded only once, so from the second run on `bench merge` reported that the keys record more
trade writes than that run made. The increase since the previous audit was within the expected range
every time, and exact in the four runs without unknown outcomes. No history was recorded.

## The mass reconnect

With the polls fixed, 48 nodes recovered from it in 2 s, and I took it for solved. 200 nodes, before
`31b05b8`, did not: the polls fell from 2.3M to 0.74M, but 8% of trades were still late after 12 s. The
storm lasts 3 s there. As it ebbs unevenly, the controller takes congested links for cut (39, with 620
role swaps) and the last congested nodes for slow (14 drains in 6 s). Both add load. The queries above
probably do too; they were not counted in that run. [On 48 nodes](#the-fix-on-48-nodes) the fix removes
a sixth of the late trades of a reconnect; 200 nodes were not run again.
[Overload detection and reconnecting on demand](scaling-overload-detection.md) followed.

## Clock skew in the histories

Three histories each failed with one cycle at my usual skew bound of 100 ms, and pass with 110 ms. I
raised the bound after seeing that, so it needs evidence of its own.

- All three cycles pass through one load machine. In one of them it reads a value 100 ms before, by
  another machine's clock, the write of that value began. No store can do that.
- Requests that wait for a failover end at about the same moment everywhere. By that measure this
  machine's clock was 54-57 ms behind the median, and that of the other machine in two of the cycles
  44-64 ms ahead.

Later runs set the clocks first and measure them every 20 s. They drift by up to 17 ms in 300 s, and the
bounds computed from that, 8-43 ms, hold for every history.

## A sweep that measured the benchmark

With packet spacing, 200 nodes levelled off at 1,700,000-2,000,000 ops/s while their processes were 60%
busy. Nearly every missing operation was "not sent": `--max-pending` allows 200,000 unfinished
operations, and the mean latency was 0.11 s. A rehearsal had shown that counter, and I had not read it.

## 640 machines

To repeat the sweep, I chose 200 four-core and 437 two-core machines over about 700 small ones, and
ran both tests on them without a preliminary run. Neither reached its goal.

| At 600,000 ops/s on 200 nodes | First cluster, after a step at 300,000 | Second cluster, cold |
| --- | --- | --- |
| Operations that did not commit | 0.6% | 21% |
| Nodes that lose more than half a core to their host | 9, after the drains | 29, none drained |
| Calls that the clients refused in the whole sweep | 81,000 | 31,000,000 |

The start opened 200,000 connections, and for 2 s every node had a silent link. Two mechanisms took that
for an overload, and neither let go.

- **The clients' admission windows.** A quarter of the load processes lost nothing, and a tenth more than
  half of their operations, some on machines that were not starved. The refused keys were spread evenly
  over the nodes. From the code, not from a reproduction: a refused call counts as growth of the
  backlog, so the limit stays on, and a few starved nodes keep the weighted latency above its target, so
  the window stays small. The run on 432 nodes showed the same.
- **The controller's overload state.** The starved nodes kept 7-17 disjoint links silent, around the 13
  that prolong it, so they were never drained. Draining a few at a time in an overload, if the same
  nodes stay the worst, is the obvious next step. Neither change is built.

The state did its job otherwise: 432 nodes under that load had no false eviction, where 527 had 103. It
has no rule for a bulk load, in which 2 live nodes were evicted.

The run on 432 nodes also suffered from two machines with failed tunnels, and from two bugs in my test
driver. A stale barrier left out one controller and 26 nodes, and the failure of one load process cancelled
the pause and the audit. Five load processes could not write some of their keys. All 1,730 recorded
violations are absent keys in their five ranges; the other 250,000 were only counted.
