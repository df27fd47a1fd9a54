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
trades. The controller should ignore delays while many nodes are slow at once. That is not built.

## What is left

- Each drain loads the others, and the limit is what stops that feedback.
- A node is slow for 2-4 s before its drain has ended, and one such episode makes 800-2,600 trades
  late. The allowance for 300 s is 18,000, of which the faults take 7,800.
- The bare 10 hops of a two-round versioned trade, without pairkv, were 0.46% late on such machines.
- A quarantine ends blindly, and is lost when the node restarts or another controller takes over.
- A starved load machine makes its own trades late, and no server can help that. One had 9%.
- Clients cannot report a node. When the tunnels between five nodes and most load machines once
  failed, those buckets stayed out of reach until the nodes were stopped.
