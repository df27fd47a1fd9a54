# Bottleneck: slow machines

## Problem

At full size 1.7% of trades were late, mostly between the faults. The suspects were TCP timers,
stalls of the event loop, syncs, the load machines and the virtual CPUs.

`pairkv bench` now logs each slow operation with its nodes. Beside it, one real-time thread per
virtual CPU recorded its own late wakeups, and a temporary patch logged slow syncs and iterations.
All runs had four-core machines at 1,500 ops/s per node.

| Suspect | Evidence, 32 or 48 nodes | Verdict |
| --- | --- | --- |
| Retransmission timeouts | 0.1-0.3 retransmissions per machine and second | No |
| BBR's pacing | Trade p99 of `pairkv_network_floor`: 54 ms with BBR, 49 with CUBIC | No |
| Paused virtual CPUs | At most 0.05 pauses above 50 ms per machine and minute | No |
| The event loop | No iteration above 25 ms on a healthy machine, except after a restart | No |
| Syncs | 0.5-0.7 ms each. Trade p50 is 16.5 ms in memory, 18.4 on the disk and 24 on a loop device | Not the tail |
| Freed memory | See [scaling-freed-memory.md](scaling-freed-memory.md) | After a restart |
| **Machines that their host starves** | 5,682 of 5,728 slow reads and writes were on one of 48 machines | Yes |

Such a machine loses 0.4-0.8 cores to its host, and its tunnel falls behind: a read takes 20-40 ms
instead of 7. It rarely stalls for long enough to be evicted. A trade touches six nodes, so one such
node in 200 slows 3% of all trades. In five clusters, 3-14% of the machines were like that within a
few minutes. Most stayed so, and some only became slow later.

## Options

| Option | Verdict |
| --- | --- |
| A longer probe timeout | Stops false evictions, but keeps the node in service and delays real failovers |
| Quarantine after two brief evictions | In 0.1.0, and kept. It misses every node that is slow without stalling |
| Hedged reads | A commit needs both members, so they would only shorten 2 of a trade's 10 hops |
| Latency reports from partners or clients | More samples and no controller queue, but new messages. Not built |
| A smaller share for a slow node | Would fit more nodes into the limit. Not built: a node at a third of its load was still slow |
| **Drain a node whose heartbeats wait longer than the others'** | The heartbeats and the drain existed, and it works with old nodes |

## Steps

| Version | What the machines showed |
| --- | --- |
| `bc3bc25`: two slow windows of 8 s; 2 minutes; 1 node in 16 | 48 nodes: 5,250 late trades in the 22 s until the drain had ended, then 0.009% over 45 s. But the node came back while mild cases filled the limit, and made 13,591 late |
| `4f0ffff`: a cumulative sum; 10 minutes; a worse node replaces the mildest; demotion | Loading the data quarantined 2 healthy nodes of 28 |
| `848802f`: a fast-growing log excuses delays | No quarantine during later loads. The demotion stopped buckets for up to 2.5 s |
| `69373b2`: no demotion; a suspect is pinged every 50 ms | 64 nodes: 9 were slow and the limit was 5. One drain took 9 s |
| `dfa050d`, `5693877`: 1 node in 8; a drain uses any free partner | 200 nodes: **no quarantine by delay in 300 s**, and 1.53% late; one node was in 38% of the late trades |
| `f2993f5`: an additive threshold | 200 nodes: 0.90% late, also without the three worst load machines; 0.091% with guarded trades |

The demotion was meant to take the clients' packets off the node without a copy. Under load the
backup is usually a few entries behind, so each role swap sent a whole image, from the slow machine.
Swaps now send only those entries, but demotion was not measured again.

The failure at 200 nodes did not show at 64. The controller sends every map change to every node, so
during a refill it sent 7,000 packets per second, and its own queue raised the mean round trip to
8 ms. The detector took that for an overloaded cluster, or doubled it into its threshold. It now
adds a margin to the median, and takes that median from the latest samples as well.

## A full limit

The limit of 24 nodes stayed full, and I guessed that healthy nodes were being drained. The slow logs
mostly refute that. In 18 of 21 quarantines the node was in at least 10% of the slow operations of
that moment, where 3% is a node's share. Slowness comes in episodes, and at least 40 of 200 machines had
one within 300 s.

The defect was the replacement. A node had to be 1.5 times as slow as a quarantined one had been at
its worst, so after a minute the limit was filled with old peaks. Four nodes were then slow for 18 to
41 s in all before they got in. Nodes are now ranked by a penalty: the sum of their excess delays, which
halves every minute. A lasting episode overtakes an old one within seconds.

A node that is slow at the moment is also avoided as a failover's target, and gets a quarter of the
planned moves. These changes were not measured one by one.

On 200 nodes the new ranking also did harm. When the load began, the storm of new connections got 11
nodes quarantined within a second, and 10 earlier quarantines ended to make room. Four nodes that were
released in that way, then or later, relapsed. They were in about 6,200 of the run's 30,349 late
trades.

## Evacuation

The slow log of that run showed where an episode's 800-2,600 late trades came from. Detection took
1.1-3.2 s and the paced drain about 1 s more, while up to 1,500 of the node's 1,800 trades per second
were late. I had capped each delay at 35 ms to ignore pauses, but only one ping is outstanding, so the
slowest nodes supplied evidence at the lowest rate. And at the limit they first had to earn a penalty.

| Change | Reason |
| --- | --- |
| A delay counts for up to 100 ms if the previous one did | Three heartbeats suffice instead of eight. A pause of 150 ms and its backlog still stay below the sum |
| A reserve of 8 in 200 quarantines for clear cases; mild ones replace nobody | A clear case no longer waits for room |
| No evidence while the 80th percentile is high, or in an [overload](scaling-overload-detection.md) | The start of the load filled the limit with healthy nodes |
| The buckets of a node with two delays of 30 ms fail over | A failover costs about 250 late trades, and needs nothing from the slow node. Role swaps make four hops through it and leave it as a backup, so I did not measure them again |
| Probation after a quarantine, and no release while the idle node is slow | Released nodes relapsed |

These were measured only together, and with [packet spacing](coalescing.md) and less load on each load
machine. One run of 300 s each, on different machines:

| 200 nodes, versioned trades | `26f2ff0` | `c665853` |
| --- | --- | --- |
| Late trades | 30,349 | 13,689 |
| With a route change | 7,778 | 7,354, which now include four evacuations |
| With retries | 5,193 | 2,010 |
| With slow hops | 17,378 | 4,325 |
| Of those, on the worst load machine | 6,941 | 211 |
| Of those, on the worst node | 2,837 | 958 |
| Quarantines during the run | 14 | 24 |

So about 40% of the gain is the load machine's. The episodes that ended in an evacuation made about
400, 270, 650 and 1,500 trades late. A node that is stopped for 70 ms of every 74, on 40 two-core nodes,
made 1,043 and 1,877 late.

The machines of the second run were no better: 32 nodes were quarantined by its second 260, which is
the limit with its reserve. The others then held 199 copies instead of 164, so each failover was larger.

When the active controller was killed, its successor refilled about 30 quarantined nodes, and 2 of them
were drained again within 33 s. Quarantines are now stored in the node's record.

## What is left

- Each drain loads the others, and the limit is what stops that feedback. At the limit, a quarantine
  still ends for a worse case, and such a node may relapse.
- The bare 10 hops of a two-round versioned trade, without pairkv, were 0.46% late on such machines.
- A quarantine is lost when the node restarts.
- A starved load machine makes its own trades late, and no server can help that. In the guarded run
  one had 6,799 of the 13,276 late trades, all within 20 s.
- Clients cannot report a node. When the tunnels between five nodes and most load machines once
  failed, those buckets stayed out of reach until the nodes were stopped.
