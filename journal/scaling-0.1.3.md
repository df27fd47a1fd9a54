# Scaling of version 0.1.3

This was `docs/scaling.md` at `34557e2`. That page at `0f132aa3` has the figures of 0.2.0.

pairkv carries the main job on 200 machines. With a fault every 15 s for 300 s, **0.076% of versioned
trades and 0.074% of guarded trades were late, against a target of 0.1%**. The same cluster commits up to
2,000,000 ops/s, but most trades are late above 1,000,000. On 640 machines, [clients refused a tenth of
the load](#640-machines). Each figure is from one run, and no run had a wrong answer.

## Machines

Four-core virtual machines on shared hosts, one node each, plus three-core machines for the load and 3
for etcd and the controllers. Their speed varies by up to a factor of two, and roughly a sixth of them
are starved by their hosts at times. Packets pass through a single-threaded tunnel with an MTU of
60,000 bytes. A node process used 0.37 cores, and its whole machine 1.7. Data was on the root disks.

All 150 load machines first ran the main job for 15 s without faults. The 136 with the lowest mean
latency of reads and writes then ran every test with faults, at 2,200 ops/s each. The 14 others had
10.9-13.8 ms and once 75 ms, and the median was 8.2 ms. That first run had 0.80% late trades, and
drained 9 nodes. No server and no result was left out.

## The main job

200 nodes, 40M accounts, 1,000 client instances on 136 event loops, 300,000 ops/s. Every 15 s a random
node that holds data has a fault: in turn a kill, a 10 s pause, a partition and a restart with an
empty disk. All runs on these machines followed each other on one cluster, with commit `c665853` and
warm-ups of 4-14 s. [benchmark.md](../docs/benchmark.md) has the commands.

| Latency (ms) | p50 | p99 | p99.9 | Late |
| --- | --- | --- | --- | --- |
| **Versioned run:** round trip | 2.9 | 14 | 24 | |
| Reads | 6.9 | 26 | 44 | 0.012% |
| Writes | 7.8 | 28 | 46 | 0.013% |
| Ordinary trades | 17 | 48 | 87 | 0.069% |
| Hot trades | 22 | 59 | 114 | 0.14% |
| **Guarded run:** round trip | 2.6 | 12 | 25 | |
| Reads | 5.9 | 22 | 44 | 0.045% |
| Writes | 6.7 | 24 | 46 | 0.046% |
| Ordinary trades | 10 | 30 | 71 | 0.073% |
| Hot trades | 15 | 41 | 84 | 0.079% |

![Late trades in each second](images/scaling-late-trades.svg)

| Late trades, of 18M | Versioned | Guarded |
| --- | --- | --- |
| A failover or move of one of their buckets | 7,354 | 5,945 |
| Retries, 83% of them on a guild bank | 2,010 | 0 |
| Slow hops, or a late generator | 4,325 | 7,331 |
| Of those, on the worst load machine | 211 | 6,799 |
| Of those, with a key on the worst node | 958 | 374 |

A kill made about 240 versioned trades late, and a pause or partition 380. Most other late trades come
from nodes that became slow, until the controller had [drained](../docs/internals.md#slow-nodes) them. It kept
up to 32 nodes drained, which is its limit.

After both runs and after the sweeps below, coins and items were conserved over 80M keys, and all
16,384 buckets had equal copies. The sampled histories had no violation. The load machines' clocks were
set before each run, and compared with one reference before, during and after it. Each skew bound was
computed from those measurements, before its history was checked.

| Run | Calls | Measured skew bound |
| --- | --- | --- |
| Versioned; guarded | 247,428; 219,861 | 19; 43 ms |
| A fault every 2 s; larger failures | 52,268; 58,728 | 8; 38 ms |

## Targets

| Target | Result |
| --- | --- |
| At most 0.1% late trades for 300 s | Met: 0.076% versioned, 0.074% guarded |
| At most 1% with a fault every 2 s | Met: 0.31% of versioned trades over 60 s. Repair kept up: every bucket served within 1.0 s of its fault |
| Writes resume within 0.5 s of a kill | **Missed in 8 of 35 faults:** 0.26-0.72 s, median 0.44 s. The median waiting request ended after 0.16 s |
| Within 1 s of a pause or partition | Met, once at the limit: 0.31-1.00 s in 35 faults, median 0.50 s |
| No false evictions | Met in every run under the main job's mix, also at saturation. Two nodes were evicted while [640 machines](#640-machines) loaded their data |
| 3,000,000 ops/s on four-core machines | **Missed:** [about 2,000,000](#saturation) |
| 1,000 machines at 80% of the rate per node | **Missed:** [640 machines](#640-machines), in a flawed run |
| Nothing cascades after [larger failures](#larger-failures) | Met: no other eviction, no cut link, and recovery from each |
| The outage with 10 times the data | Not measured on these machines; see [performance.md](performance-0.1.3.md) |

An outage ends with the last read or write that waited for it, or with the controller's last
activation if that is later.

## Saturation

200 nodes, 1,000 guild banks, no faults, 3-7 s for each step. Each cell is the committed ops/s in
thousands, and the share of late trades. The instances of one event loop
[share datagrams](coalescing.md), which separate processes cannot.

| Offered, thousand ops/s | A: versioned, 1,000 instances on 150 loops | B: versioned, 150 instances | C: guarded, 1,000 instances | D: as A, on 220 loops of another cluster |
| --- | --- | --- | --- | --- |
| 300 | 300, 0.45% | | | |
| 600 | 597, 3.9% | 600, 2.3% | 600, 0.34% | 471, 26% |
| 1,000 | 991, 29% | | | |
| 1,500 | 1,477, 72% | 1,471, 63% | 1,493, 40% | 991, 76% |
| 2,000 (A); 2,200 | 1,719, 91% | 1,976, 86% | 1,878, 93% | 1,412, 97% |
| 3,000 | 1,678, 94% | 1,872, 90% | 1,714, 90% | 1,740, 100% |
| 3,600 | | | 1,997, 96% | 2,029, 100% |

![Committed operations and late trades against the offered load](images/scaling-saturation.svg)

- **A, B and C are lower bounds.** They ended at the benchmark's limit of 200,000 unfinished operations,
  with the median node process at 0.59 cores or less. They used all 150 load machines.
- Throughput does not collapse. A node sends at most about 18,000 packets per second from 1,000,000
  ops/s on, because it [spaces them](coalescing.md). Sweep A had 2.1% late trades in the 7 s
  after its load fell to 300,000 ops/s.
- D had `--max-pending 2000000`, commit `42a2418` and two-core load machines, and started cold at
  600,000 ops/s. No node was drained, 29 were starved, and the clients [kept refusing
  calls](#limits). It had no audit.

## 640 machines

432 nodes, 195 of them on four cores and the others on two, and 179 two-core load machines; 92M accounts
in 37,556 buckets, 1,000 clients, versioned trades, commit `42a2418`. No machine was selected.

**The run is flawed.** The tunnels of two nodes failed for many peers. Five load processes did not finish
loading, so 1% of the operations met absent keys and the benchmark failed. One controller and 26
more nodes never joined. The planned pause, the audit and the history check did not run. These figures are
from the 173 load processes that finished the run, merged outside `pairkv bench merge`, which refuses that.

| Offered ops/s per node | Duration | Committed per node | Late trades | Faults |
| --- | --- | --- | --- | --- |
| 1,230 | 26 s | 1,107, or 74% of the main job's rate | 17% | A kill: every bucket served 1.1 s after the verdict, and the median one after 0.15 s |
| 1,537 | 7 s | 1,373, or 92% | 27% | |

The median read took 16 ms. The clients refused most of the operations that did not commit. The
controller saw an overload throughout, evicted no live node in it, and cut 8 links of the two nodes with
failed tunnels. The largest run of all was 750 two-core machines with
[0.1.2](scaling-large-cluster.md#527-nodes), at 60%. 1,000 machines were not run.

## Larger failures

One 58 s run on the 200 nodes at 300,000 ops/s with 4,000 client instances. Between these events about
0.02% of trades were late in a typical second.

| Event | Effect |
| --- | --- |
| 10 nodes with one host label are killed at once | Every bucket served again within 1.7 s; 6,100 late trades. Three of the ten had been drained |
| The active controller is killed 120 ms after a node | A standby was active 0.9 s later, and the last waiting request ended 1.2 s after the node's fault |
| All 805,000 client connections are reset at once | 66%, 27% and 9% of trades were late in the first three seconds, about 1% until 12 s, and under 0.2% after that. Seven nodes were drained in those 20 s |

## Limits

| Limit | Evidence |
| --- | --- |
| After a cold start at high load, the clients' [overload control](../docs/client.md) kept refusing calls to healthy nodes | Sweep D lost 21% at 600,000 ops/s, and the 640 machines 7-12% for 33 s. `ff7a6fc` fixes [a cause](overload.md#a-minority-of-slow-nodes) in a model, and has not run on such machines. Raise the load gradually, as in sweep A |
| While many machines are slow, the controller [sees an overload](../docs/internals.md#slow-nodes) and drains none | The same two runs |
| A node that only clients cannot reach is not replaced | The five load processes that did not finish |

## One machine

32 cores, shared with other jobs (load average 23 before the runs), 1M accounts, 10 s with one kill
and one pause. Commit `e0c00f9` (before 0.1.0), one run each; every check held.

| Node processes | Disk | `cluster up` (target 30 s) | Ops/s | Read p50 | Write p50 | Late trades | Outage: kill, pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | Memory | 3.0 s | 20,000 | 4.7 ms | 5.3 ms | 0.22% | 62, 217 ms |
| 200 | One disk | 3.4 s | 20,000 | 7.3 ms | 21 ms | 1.6% | 107, 331 ms |
| 1,000 | One disk | 8.7 s | 10,000 | 3.1 ms | 35 ms | 35% | 178, 317 ms |

The shared disk is the limit: separate processes cannot share a sync, and at 1,000 it stalled one
node for long enough to be evicted. An almost empty node takes 21 MB of memory.

## Sizing

| Resource | Advice |
| --- | --- |
| Data per node | A failover copies all of it, so keep it small. 200,000 accounts are 355 MB of copies, 490-690 MB of memory and up to about 1.3 GB of log. Add nodes rather than enlarge them |
| Buckets | About 80 for each node keep an image near 2 MB. Raise `--buckets` for more than 200 nodes; it is fixed at creation |
| Cores | The node process uses 0.37 cores at 1,500 ops/s. Add what the machine needs for 18,000 small packets per second. With a user-space tunnel, no large cluster of two-core machines has met the latency target |
| Headroom | Trades are late long before saturation: 4% at twice the main job's rate. Draining slow nodes puts up to 19% more load and data on the others |
| Network latency | Without a hot key, a versioned trade makes 6 hops in sequence, and a guarded one 4. For a 100 ms limit, the 99.9th percentile of a hop matters more than its median |
| Network bandwidth | A failover takes about `data per node / partners / bandwidth per node`, after detection |
| Hot keys | Versioned trades on one key take one client round trip each. Use guarded trades for a key whose rate exceeds half of that limit |
| Connections | Each client instance has one to every node, and each node one to every other. Raise the descriptor limit accordingly |
| Controllers | Three machines of their own. For 200 nodes the active one used 0.10 cores and sent 3,800 packets per second |

[cli.md](../docs/cli.md) shows how to start a cluster on a list of hosts, and
[benchmark.md](../docs/benchmark.md) how to load it from many machines.

## Double failures

These figures are arithmetic, for 200 nodes and a repair in 0.6 s with the default 64 partners, or
in 1 s with `--partners 16`. A bucket stops while both of its nodes are down, and is lost only if
both lose their disks before it has been copied.

| Chance that some bucket has no live copy | 64 partners | 16 partners |
| --- | --- | --- |
| Any number of nodes with one host label | 0 | 0 |
| 2 nodes at once | 32% | 8% |
| 3 or 5 nodes at once | 69%, 98% | 22%, 57% |
| Independent faults, one every 15 s on average | Once in 20 minutes | Once in 47 minutes |
| Independent faults, 12 per node and year | Once in 29 years | Once in 68 years |
| Independent disk losses, 4% per node and year: data is lost | Once in 2.6 million years | Once in 6 million years |
| Buckets affected each time, of 16,384 | 2.6 | 10 |

The rate is `nodes x partners x (faults per node and second)^2 x repair seconds`. Real failures are
correlated, so give machines that share a rack or a power supply one label. The measurements behind
the partner count are in [the journal](partner-count.md).
