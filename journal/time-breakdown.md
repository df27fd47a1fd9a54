# Where the time goes

## Questions for 200 machines

One machine cannot answer these, because its network has no delay and all of its processes share one disk and one scheduler.

1. How far is each phase of the main job from the limit of its hardware, and are the machines busy, waiting, or waiting for a few?
2. What makes trades late at full size today: failovers, retries on the guild banks, or slow machines?
3. What breaks first as the rate rises, and what does the loss of a zone of 66 nodes cost?

## Method

200 four-core virtual machines with one node each, in three zones; three more for etcd and the controllers; 100 three-core
machines with one load thread and ten clients each. Default settings, fresh data, a new seed, 10 s of warm-up, and no machine left out.
Every packet passes a single-threaded tunnel that runs on its machine's cores, and the hosts are shared with other users.

One script on each machine ran a fixed schedule, with a barrier between the phases:

- It set its clock from one reference before each run, and measured the offset every 8 s. All times below are corrected by that.
- It measured the hardware before the start: 100 synced writes of 4 KiB, 128 MiB of direct writes, 40 round trips, and 1.5 s of TCP to the next
  server, while all the others did the same.
- It sampled `/proc` twice a second: the CPU time of the machine, the process and its event loop, the loop's time in the run queue,
  the time that the host stole, packets, and the disk. `perf` sampled eight nodes for 8 s.
- Each load machine sent ten bare UDP round trips per second to random servers. They show the network without pairkv.
- A victim injected its own fault: SIGKILL, SIGSTOP, a packet filter, or SIGKILL and the deletion of its data. The failover's times are from the
  controller's log and metrics, and from the benchmark's slow log.

| Hardware, over the servers | Least | Median | Most |
| --- | --- | --- | --- |
| Idle round trip, ms | 1.4 | 2.1 | 6.8 |
| Synced write, ms | 0.11 | 0.17 | 0.40 |
| Network, each way at once, MB/s | 39 | 211 | 328 |
| Disk, MB/s | 840 | 2,300 | 3,000 |
| A fixed computation, s | 0.11 | 0.19 | 0.27 |

## Run A: `2d7e2cff`

40M accounts (35.8 GB), 300,000 ops/s, 1,000 clients, versioned trades, 240 s with 16 faults. **1.84% of the trades were late**; the target is
0.01%, and an older version had 0.025% on a quieter cluster. The audit was exact, and a history of 188,896 calls had no violation
(skew bound 25 ms). Of 72M operations, 69 ended unknown, 4 unavailable and 214 as conflicts.

"Computing" is the event loop's user time and "kernel" its system time, both of the median server. "Disk" is the time with a write in
flight, which overlaps the rest. A failover's row is the median over its eight faults.

| Phase | Limit, and how it is counted | 50% | 90% | Last | Up to the 90%: computing; kernel; disk; waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start, until each node has its buckets | About 0.05 s: a process start, ten round trips and syncs | 2.17 s | 2.19 s | 2.25 s | 1%; 2%; 1%; 97%, of which 1.4 s for etcd's first leader | No tail |
| Load, by load machine | 1.7 s: 358 MB into each server at 211 MB/s | 8.7 s | 9.9 s | 12.8 s | 19%; 19%; 24%; 62%. No data flowed for 2.5 s, while the load processes set up. The tunnels took 0.9 cores | Slower machines: the last six lost 0.56-0.88 cores to their host, and the median 0.10 |
| **Run** | | **Typical** | **Slowest 1%** | **0.1%** | | |
| Bare round trip | 2.1 ms | 3.0 ms | 24 ms | 71 ms | | Starved machines |
| Read | 2.1 ms: one round trip, with the backup asked in parallel | 6.0 ms | 60 ms | 158 ms | 16%; 25%; 67%; 59%, of which 10 points for a core | The same. A read crosses its primary's machine in two round trips |
| Write | 4.4 ms: two round trips and a sync | 6.6 ms | 61 ms | 159 ms | | The same |
| Ordinary trade | 6.5 ms: a read and a write | 13.9 ms | 130 ms | 297 ms | | The same; it touches seven machines |
| Trade with a guild bank | 6.5 ms | 19.8 ms | 169 ms | 975 ms | | Waiting for the bank's previous trades |
| **Kill or empty disk** | | **50%** | **90%** | **Last** | | |
| Detection | 1 ms: one hop | | | 46 ms | Waiting for the control connection to close | Probably the 1,200 other sockets, which close first; not verified |
| New epoch stored | 3 ms: and one write to etcd | | | 62 ms | 9-15 ms for planning and etcd | |
| Buckets serve again: the calls that waited have ended | 11 ms: and a hop, a suffix and a write | 84 ms | 97 ms | 170 ms | Waiting, for five round trips | A starved partner or load machine |
| **Pause or partition** | | | | | | |
| Detection | 24 ms: the slowest 1% of round trips | | | 120 ms | Waiting for the timeout | 66-100 ms with a healthy controller; 139-309 ms while its machine was starved, which raised the timeout |
| New epoch stored | 26 ms | | | 134 ms | | |
| Buckets serve again | 34 ms | 158 ms | 170 ms | 320 ms | | As for a kill |
| Second copies rebuilt, any fault | 0.2 s: 360 MB from eight partners | 1.2 s | 2.1 s | 3.3 s | Waiting: the copies are paced | Probably the partners with the most buckets; not verified |
| Audit, by load machine | 1.7 s: 358 MB into each | 3.9 s | 4.1 s | 4.6 s | 25%; 12%; 1%; 63%, for the tunnels | Slower machines: 0.26-0.79 cores stolen, and the median 0.03 |

In the run the nodes' samples were 33% user code, 22% sends, 16% `epoll`, 15% submitting writes, 5% receives and 8% other kernel code. The tunnel and
the kernel's network code took another 1.23 cores, three times the node. For each operation the nodes received 5.1 datagrams and sent 4.6, ran 2.5
loop iterations, and made 0.75 synced writes with 5.4 KB. So the typical request waits for round trips, and its machines spend their time on packets.

### The tail

| Late trades | Count | Share of all trades |
| --- | --- | --- |
| Slow hops through a starved server | 142,552 | 0.99% |
| Slow hops on a starved load machine | 63,345 | 0.44% |
| Retries, nearly all on the guild banks | 38,986 | 0.27% |
| A route change: 29 exclusions, 36 evictions of nodes that only stalled, moves, and the faults | 19,006 | 0.13% |
| Of those, the 16 injected faults | 2,378 | 0.017% |

A late trade without a retry counts for the machine that was in most such trades of that second.

| Cores that the host stole from a server in one second | Share of the seconds | Bare round trip, p50; p90, ms | Late trades in that second |
| --- | --- | --- | --- |
| Under 0.8 | 92% | 3-4; 5-9 | 0.03 |
| 0.8-1.0 | 2.7% | 5; 11 | 0.7 |
| 1.0-1.3 | 2.2% | 6; 13 | 6 |
| More | 2.6% | 8-12; 19-41 | 105 |

About five servers were that starved at any time, and 102 at some time, in episodes of up to 25 s. The [score](node-score.md) exists for them, and it failed:
from second 40 to 160 the active controller's own machine lost 1.2-1.8 cores. Every heartbeat was then late, the threshold rose above the
45 ms that count, and only two nodes were excluded in those 120 s. No server can help the starved load machines, so 0.44% was the floor of this cluster.

### Pushed further

The same cluster and data, one run each. The audit afterwards was exact.

| Offered ops/s, 7 s each | Committed | Late trades | Bare round trip, p50 | Node process, cores | Packets in, per server and second |
| --- | --- | --- | --- | --- | --- |
| 450,000 | 450,000 | 5.1% | 4.1 ms | 0.47 | 12,400 |
| 600,000 | 597,000 | 11% | 6.0 ms | 0.48 | 15,000 |
| 900,000 | 888,000 | 18% | 10 ms | 0.53 | 17,000 |
| 1,200,000 | 1,181,000 | 37% | 12 ms | 0.58 | 17,300 |
| 1,800,000 | 1,761,000 | 98% | 11 ms | 0.63 | 17,800 |

The guild banks break first. Their versioned trades run one for each client round trip, so from about 600,000 ops/s they queue until their
timeout: they are the missing 1-2% of the commits. Then the tunnels fill, and packet spacing trades latency for throughput. The throughput's limit was
not reached, and three seconds after the last step the late trades were at their usual level.

A zone of 67 nodes was cut off for 20 s at 300,000 ops/s, with the active controller and etcd's leader. The calls that waited ended after
**1.29 s** (50%), 1.44 s (90%) and 1.89 s; the target is 0.5 s. The load generators refused 48,534 operations at their limit of unfinished ones.

| Step | Ends at | Why |
| --- | --- | --- |
| etcd elects a leader | 0.65 s | Its election timeout is 0.5 to 1 s |
| A standby takes over | 0.75 s | Its next poll, and a swap |
| Verdicts | 0.82 s | The nodes register again |
| About 10,000 new epochs are stored | 0.89 s | |
| They are sent | 1.07 s | The controller copies the whole delta for each of 133 nodes: a stall of 164 ms with 5,400 page faults |
| All are activated | 1.5 s | Further deltas of the same size |
| Second copies: 50%, 90%, last | 7, 13, 22 s | 24 GB, paced; the limit is 0.8 s |

## Version 0.2.1 on the same machines

Run A had 70 times the late trades of the last release's run, so it could have been a regression. `8d9099d` and `70c26665` with the
[machine delay](node-score.md#a-delay-that-the-node-measures-itself) then took turns on 40 servers and 20 load machines: 8M accounts, 60,000 ops/s, no zones,
45 s with three faults, and fresh data each time. Every audit was exact.

| | `8d9099d` | New |
| --- | --- | --- |
| Late trades | 0.165%, 0.229%, 0.422% | 0.031%, 0.214%, 0.150% |
| Of those, with a route change | 317, 282, 192 | 100, 87, 103 |
| Seconds in which a server lost 1.3 cores or more | 114, 95, 75 | 77, 59, 78 |
| Read p50; p99, ms | 8.7-9.7; 35-37 | 4.8-5.3; 26-29 |
| Trade p50; p99, ms | 17-20; 66-68 | 11-13; 48-54 |
| Cores of the node; of the rest of its machine | 0.23; 0.78 | 0.37; 0.94 |
| Packets in and out, per server and second | 13,300 | 17,000 |
| Loop iterations; synced writes, per second | 1,400; 580 | 3,900; 1,200 |

So the cluster was the cause, not the code. The lower latency costs a quarter more packets and twice the syncs.

## 1,000 nodes

Question: do the controller's work and the time of a failover grow faster than the cluster? One machine starves 1,000 processes, so it cannot show that.

1,008 nodes ran on 24 eight-core machines in three zones, with the packed routes: 16,384 buckets, 9.6M accounts, 100 clients and 14,400 ops/s. One run; both audits were exact,
and a history of 1,702 calls had no violation. It shows the control plane, and says nothing about 3M ops/s.

| Event | Result |
| --- | --- |
| Start | 5.8 s. The controller stalled for up to 313 ms while it copied the map for each node, and was replaced once |
| Load | 11.7 s. 188 nodes were excluded as slow meanwhile; a starved machine has 42 |
| A kill, pause or empty disk every 2 s, for 40 s | 0.32% late, of which 29 of 372 trades had a route change. Verdicts after 13-43 ms for a kill and 85-118 ms for a pause, and stored 8-32 ms later. Three kills hit nodes without buckets |
| The active controller | 0.43 cores and 11,000 packets per second out; 0.21 and 7,000 with 200 nodes |
| A zone of 336 nodes is cut off, with neither leader | The calls that waited ended after 376 ms (50%), 514 ms (90%) and 721 ms. The target is 200 ms |

One failover does not grow faster than the cluster. A zone's does: the controller sends every changed route to every node.

## Run B: `ed5647d7` with the changes to the failover

The same layout on new machines, for 120 s with 8 faults. It had the [machine delay](node-score.md#a-delay-that-the-node-measures-itself), the changes of
[failover-bytes.md](failover-bytes.md) with the ping after one timeout, and etcd's election timeout of 250 ms.

**The record is incomplete.** The results of two load machines were too large for my download, and I released the cluster before I saw that. Large results mean many late calls, so those were
probably the worst two. Without them the audit's totals cannot be merged: **conservation was not checked**, nor was the history. The other 98 found no wrong answer and no unequal copies.

| | Limit | Run A | Run B, 98 of 100 load machines |
| --- | --- | --- | --- |
| Start: 50%, 90%, last | 0.05 s | 2.2, 2.2, 2.3 s | 1.9, 1.9, 2.0 s |
| Load | 1.7 s; B 2.1 s | 8.7, 9.9, 12.8 s | 9.4, 10.7, 19.6 s; the last had lost 1.2 cores |
| Audit | The same | 3.9, 4.1, 4.6 s | 4.1, 4.9, 6.2 s |
| Bare round trip: p50, p99 | 2.1 ms; B 2.4 ms | 3.0, 24 ms | 3.3, 24 ms |
| Read, write, ordinary and hot trade: p50. B has the median machine's | 2.1, 4.4, 6.5, 6.5 ms | 6.0, 6.6, 13.9, 19.8 ms | 6.4, 7.3, 14.3, 20.4 ms |
| Their p99, which for B omits the slow load machines and is not comparable | | 60, 61, 130, 169 ms | 25, 27, 54, 82 ms |
| The node's loop: computing; kernel; disk; waiting | | 16%; 25%; 67%; 59% | 16%; 26%; 68%; 58% |
| Kill: verdict; stored; 50%, 90%, last | 1; 3; 11 ms | 46; 62; 84, 97, 170 ms | 46; 58; 77, 86, 136 ms |
| Pause or partition: the same | 24; 26; 34 ms | 120; 134; 158, 170, 320 ms | 73; 82; 101, 116, 222 ms, with a healthy controller |
| **Late trades** | | **1.84%** | **1.10%, and more with the missing two** |
| Slow hops through servers | | 0.99% | 0.13% |
| Slow hops on load machines | | 0.44% | 0.75% |
| Retries | | 0.27% | 0.17% |
| Route changes; of those, the injected faults | | 0.13%; 0.017% | 0.044%; 0.004% |
| A zone with both leaders: takeover; 50%, 90%, last | | 0.75; 1.29, 1.44, 1.89 s | 0.52; 0.82, 0.91, 2.7 s |

The clusters differ, so this is no controlled comparison. Server seconds with 1.3 stolen cores were 2.6% in A and 0.7% in B, where an exclusion ends them. None of the seven worst servers made trades late for more than 4 s in all,
against 28 s. The price was 59 exclusions in 150 s, and the limit of 40 was full from second 40 on. So images were nearly always in flight: 137 buckets were log-only when the zone was cut
off, and 10,585 calls then ended unavailable and 1,869 unknown, against about 100 in A. Probably those buckets had their only complete copy in that zone.

## What stands in the way

- **Starved load machines.** Six of them made 62% of run B's late trades. No server can help them, and the median load machine had 0.21%.
- **Exclusion is too coarse for episodes of seconds.** It copies 360 MB and lasts 150 s. Keeping a fifth of the nodes out is not enough when half of the machines have an episode within four minutes.
- **A hot key takes one client round trip for each versioned trade,** so a slow client delays the bank's queue.
- **The typical request is at 1.5 to 3 times its limit,** and waits for round trips. A read takes two, where asking the backup in parallel would take one, for more packets.
- **A zone's loss waits for etcd's election,** and then for a broadcast whose size is the routes times the nodes. Nodes would have to relay it.

## Questions for run C

Runs A and B were limited by starved machines, and 39 machines with more cores each had 0.0006% late trades. Only the full size can answer these:

1. With six-core servers and four-core load machines, does the main job meet 0.01% on 200 nodes, and what causes the rest?
2. What does the loss of a zone with both leaders cost with etcd's election timeout of 150 ms, and how much of that is the broadcast?
3. Does one archiver keep up with the feed of 40M accounts at 300,000 ops/s, and what does the feed add to the latency?

## Run C: `0f132aa3`

The method is the same, with 200 six-core servers, three six-core machines for etcd and the controllers, 100 four-core load machines and one archiver. The main job ran for 120 s with 8 faults.
**0.24% of the trades were late** (17,400 of 7.2M). Three of 36M calls ended as conflicts, and none unavailable or unknown. Both audits were exact, and histories of 96,868 and 20,385 calls had no violation (skew bounds 15 and 10 ms).

**Three of the eight faults hit nodes that were excluded and had no buckets,** among them both kills. That made the run easier than the main job. Later runs choose among nodes with buckets.

| Phase | Limit | 50% | 90% | Last | Up to the 90%: computing; kernel; disk; waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 0.05 s | 2.87 s | 2.88 s | 2.93 s | 1%; 1%; 0%; 98%, of which 2.3 s for etcd | No tail |
| Load | 2.2 s at 166 MB/s | 6.0 s | 8.4 s | 10.3 s | 20%; 21%; 22%; 59% | The last lost 0.97 cores to its host, the median 0.09 |
| Audit | 2.2 s | 2.9 s | 3.0 s | 3.5 s | 27%; 15%; 1%; 58% | The same machine |
| **Run** | | **Typical** | **Slowest 1%** | **0.1%** | 16%; 28%; 35%; 56%, of which 4 points for a core | |
| Bare round trip | 2.2 ms | 2.7 ms | 12 ms | 39 ms | | Starved machines |
| Read | 2.2 ms | 5.5 ms | 24 ms | 71 ms | | One load machine |
| Write | 4.5 ms | 6.1 ms | 25 ms | 72 ms | | The same |
| Ordinary trade | 6.7 ms | 11.4 ms | 49 ms | 129 ms | | The same |
| Trade with a guild bank | 6.7 ms | 16.1 ms | 64 ms | 191 ms | | Retries |
| **Failover** | | **50%** | **90%** | **Last** | Verdict; stored | |
| Empty disk, two faults | 11 ms | 75-79 ms | 86 ms | 94-169 ms | 45-53; 60 ms | |
| Pause or partition, three faults | 34 ms | 88-95 ms | 95-116 ms | 112-169 ms | 62-67; 72-79 ms | |

| Late trades | Count | Share of all trades |
| --- | --- | --- |
| Slow hops on 11 starved load machines | 11,868 | 0.165% |
| Retries, nearly all on the guild banks; half were on the worst load machine | 3,093 | 0.043% |
| Slow hops through 12 starved servers | 1,777 | 0.025% |
| A route change: 27 exclusions, moves, and the faults | 443 | 0.006% |
| Of those, the five faults on nodes with buckets | 76 | 0.001% |

The median server lost 0.20 cores to its host (90%: 0.48; worst 0.85), and the median load machine 0.12 (0.30; 0.91). **My guess that more cores would end the starvation was wrong:** four-core servers had lost 0.17.
The worst load machine lost about two of its four cores for 39 s, and ran on 0.7. Its bare round trips then took 11-42 ms at the median, and it made 65% of all late trades. On the median load machine, slow hops made 0.03% late.

Exclusions work: a server's second with 1.3 stolen cores made 4 trades late, against 105 in run A. So I left their threshold alone, although 33 nodes were out at the end.
One server made half of the servers' late trades, and was excluded only after 9 s. It was sending images, and the score excuses the delay that they explain; that cause is not verified.

**The feed** was then on for 25 s without faults. One archiver stored 115 MB/s, 0.5-1.9 s behind, without a gap. In the measured 15 s a trade took 11.7 ms (p50) and 41 ms (p99), and 0.05% were late.

**A zone** of 67 nodes was cut off for 10 s with both leaders. The calls that waited ended after **547 ms** (50%), 630 ms (90%) and 2.4 s, and none ended unavailable or unknown.

| Step | Ends at | Why |
| --- | --- | --- |
| etcd elects a leader | 270 ms | Its election timeout is 150-300 ms |
| A standby takes over | 308 ms | |
| Verdicts | 361 ms | The nodes register again |
| The epochs are stored | 422 ms | 33 ms of planning and encoding, and etcd |
| Half are activated | 545 ms | The controller sent 29 MB in half a second. Its connections share one link, so all deltas arrive late |
| The last are activated | 2.4 s | 98 buckets had one complete copy after an exclusion, and probably waited for images |
| Second copies | 12 s | Paced |

## Questions for 1,008 nodes

The first run had 42 nodes on each machine, a light load, and three faults on nodes without buckets. With 24 on each, and three times the load:

1. Does any call fail, or any bucket stay down, under a fault every 2 s on nodes that hold buckets?
2. Which step of a zone's loss grows with the cluster?

## 1,008 nodes on 42 machines: `0f132aa3`

42 eight-core machines and 14 load machines; 20M accounts, 42,000 ops/s and 210 clients. Histories of 4,976 and 2,657 calls had no violation (skew bounds 30 and 15 ms). The audit followed both runs: coins and items were conserved, the copies were
equal, and the keys recorded 1,722,381 writes of trades, within the 1,707,367 to 1,769,989 that the unknown calls allow.

1. With a kill, pause or empty disk every 2 s for 40 s, **0.73%** of the trades were late, and no call failed. 59 of the 2,444 had a route change. Verdicts took 25-45 ms after a kill and 72-124 ms after a pause. The limit of 201 exclusions was reached.
2. **The loss of a zone with both leaders overloaded the cluster until the run ended, 12 s later.** 107,726 calls ended unavailable and 42,632 unknown, of 630,000. A machine's tunnel sent 14,000 packets per second before, and
   28,000-42,000 afterwards. Six of the 28 remaining machines could not carry that: their bare round trips exceeded 300 ms, and 22 running nodes were evicted. The remaining nodes' load explains about a third of the increase. Each node also
   reset 127 peer connections and sent 242 overdue outcome queries, and the rest is not traced.

The run showed four costs of the controller that grow with the cluster:

| Cost | Cause | Change | Its own gain, in the controller's model |
| --- | --- | --- | --- |
| The takeover took 673 ms, against 308 with 200 nodes | Heartbeats are 500 ms apart. A node reports the loss 750 ms after its last one, and three quarters of the survivors must | A node that reports a suspect is promised a ping every 100 ms. A suspicion that ends sooner costs none | 495 to 280 ms with 1,008 nodes |
| The controller used 0.56 cores | About 1,200 brief suspicions per second each caused a pass over all nodes | Beyond 200 nodes, passes are 5 us apart for each further node | 581 to at most 61 passes for 600 reports |
| Stalls of 74-98 ms | After exclusions, hundreds of searches for a new pair each sorted all nodes and failed | Only the partners of a possible donor are candidates. The moves are the same | Planning passes of 21-71 ms to under 8 |
| The broadcast: 130 MB/s for half a second | Every node gets every route | The routes' numbers are packed into bits | 8.2 to 3.9 bytes for each route with 201 nodes, and 10.7 to 5.8 with 1,008. Packing 8,192 routes takes 0.1-0.6 ms longer |

| Rejected | Why |
| --- | --- |
| A fixed slack of 50 ms after the heartbeat interval | By arithmetic only 465 ms, because the heartbeats' phases still spread the reports |
| Fewer reports than a majority | One zone that is cut from the controller would depose it |
| Each node's own routes first | A client needs the whole delta from some node, and a partial one touches the rules for the store's history |
| Members as indexes into the previous member's partners | By arithmetic 1.3-1.4 times fewer bytes, since most pairs occur only a few times |

Excluded nodes have no partners, and so no suspects. If the limit of exclusions is reached in the surviving zones alone, too few nodes report at once, and the takeover waits for its timeout of 0.7-0.9 s.

## Questions for the last two runs

Both use the final code, with the faster data path and the four changes above.

1. Do 1,008 nodes survive the loss of a zone at the same rate if their machines have room for it, with 16 nodes on each of 63?
2. Run D: what does the main job give when every fault hits a node with buckets, and does a zone's loss now end within 0.5 s?

## 1,008 nodes on 63 machines: `74c00b3c`

The job is the same, but the hosts stole 1.08 cores from the median server instead of 0.32. So the two runs differ in code, layout and hosts, and show no change's own gain.
Coins and items were conserved, the copies were equal, and the keys recorded 1,890,966 writes of trades, within the allowed 1,890,862 to 1,891,487. That range comes from unknown calls of the first warm-up.
Histories of 5,074 and 2,659 calls had no violation (skew bound 50 ms).

| Event | Result |
| --- | --- |
| A fault every 2 s for 40 s | **8.6% late**, and no failed call. Two starved load machines made 77% of them with slow hops, and 596 of 28,839 had a route change. One of the 19 victims had no buckets |
| Verdicts | 23-42 ms after a kill or empty disk, and 60-96 ms after a pause. Stored 5-21 ms later |
| A zone of 336 nodes, with both leaders | Takeover at 406 ms, verdicts at 534, stored at 659-717. The calls that waited ended after **879 ms** (50%), 1,073 ms (90%) and 1.9 s. No call failed. The new controller's machine lost 3 cores |
| Packets of the median remaining machine | 8,300 per second before, 16,000 two seconds later, and 9,800 after eight |
| The active controller | 0.59 cores, so **the spacing of its passes shows no gain here**. It sent 20,000 packets per second instead of 14,500. After the start it had no stall above 36 ms |

## Run D: `74c00b3c`

As run C, with five-core servers, no feed, and every fault on a node with buckets. **4.6% of the trades were late** (331,119). Of 36M calls, 102 ended as conflicts, 91 unavailable and one unknown. Both audits were exact, and histories
of 102,083 and 21,811 calls had no violation (skew bounds 25 and 15 ms). The hosts stole 0.68 cores from the median server (90%: 1.16), 0.48 from the median load machine (1.26; worst 2.16), and 1.3 from the active controller.

| Phase | Limit | 50% | 90% | Last | Up to the 90%: computing; kernel; disk; waiting | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 0.05 s | 1.65 s | 1.70 s | 1.92 s | 2%; 3%; 1%; 95%, of which 1.15 s for etcd | No tail |
| Load | 2.0 s at 182 MB/s | 10.3 s | 12.7 s | 18.2 s | 16%; 18%; 22%; 66% | The last five lost 1.5-1.8 cores, the median 0.28 |
| Audit | 2.0 s | 3.9 s | 5.4 s | 10.5 s | 18%; 12%; 1%; 70% | The last six lost 1.4-2.1 cores |
| **Run** | | **Typical** | **Slowest 1%** | **0.1%** | 14%; 23%; 31%; 63%, of which 6 points for a core | |
| Bare round trip | 2.2 ms | 3.9 ms | 45 ms | 132 ms | | Starved machines |
| Read | 2.2 ms | 8.3 ms | 99 ms | 241 ms | | The same |
| Write | 4.5 ms | 9.2 ms | 101 ms | 243 ms | | The same |
| Ordinary trade | 6.7 ms | 20.7 ms | 181 ms | 377 ms | | The same |
| Trade with a guild bank | 6.7 ms | 30.2 ms | 319 ms | 1,081 ms | | Retries |
| **Failover** | | **50%** | **90%** | **Last** | Verdict; stored | |
| Kill or empty disk, four faults | 11 ms | 71-117 ms | 86-147 ms | 237-441 ms | 29-77; 46-93 ms | Probably starved machines |
| Pause or partition, four faults | 55 ms | 123-162 ms | 150-192 ms | 246-452 ms | 66-98; 100-133 ms | The same |
| A zone with both leaders | 150 ms: the election timeout | **503 ms** | 581 ms | 1.1 s | 335; 388 ms, after etcd's election at 271 | The same |

| Late trades | Count | Share of all trades |
| --- | --- | --- |
| Slow hops on 38 starved load machines | 195,636 | 2.7% |
| Slow hops through 95 starved servers | 63,842 | 0.89% |
| Retries | 55,433 | 0.77% |
| A route change: 65 exclusions, 19 other verdicts, moves, and the faults | 14,015 | 0.19% |
| Of those, the eight faults | 1,154 | 0.016% |

The limit of 40 exclusions was full before the run began, so a starved server kept its buckets for up to 15 s, until an earlier exclusion was 50 s old. In the zone's run, 354 calls ended as conflicts, 440 unavailable and 14 unknown.
From the stored epochs to the median call took 115 ms, against 125 in run C, so the smaller routes gained less than the 35 ms that I expected, or the starvation hid it.

## Question for 24 machines

Run D had 19 times the late trades of run C, on hosts that stole three times as much. Is the newer code part of the cause? Only turns on the same machines can tell.

24 five-core servers and 12 load machines, at 36,000 ops/s. Each run had fresh data, 21 s and one kill. Every audit was exact, and no call failed; the histories were not checked.

| In turns | `0f132aa3` | `74c00b3c` |
| --- | --- | --- |
| Late trades | 0.078%, 0.300%, 0.154% | 0.129%, 0.013%, 0.053% |
| Trade p50; p99, ms | 14.5-16.6; 67-76 | 12.2-13.3; 43-52 |
| Stolen cores of the median server; load machine | 0.29-0.40; 0.31-0.79 | 0.28-0.41; 0.19-0.59 |
| Cores of the node; packets out per second | 0.36-0.37; 7,600-7,800 | 0.36-0.37; 7,700-8,000 |

So at this size the newer code is no worse. That does not rule out a regression that needs 200 nodes.

## What stands in the way after runs C and D

- **The hosts.** In run D, 0.4% of all pairs of bare round trips took over 100 ms, which is 40 times the target without any pairkv. In run C it was 0.009%. These machines cannot show 0.01% at full size.
- **The limit of exclusions** is too low when half of the servers starve within two minutes, and a higher one would overload the rest.
- **A zone's loss** spends over half of its time in etcd's election. With 1,008 nodes, registration, planning and the broadcast take 470 ms more.
- **Open, seen once:** with six nodes on one busy machine, 18 s after the start, the takeover followed etcd's election by 850 ms. Probably both of the standby's requests to etcd waited for their timeout of 1 s.
