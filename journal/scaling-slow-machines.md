# Bottleneck: slow machines

## Problem

The first full-size run (200 nodes, 300 s) had 6.56% late trades. I expected the faults to cause
them, but the ratio was 6.8% in the 4 s around each fault and 6.5% in between.

A trade touches about six nodes, so each node of 200 is in 3% of all trades, and one slow machine
can make most of those late. One machine lost 0.8 cores to its host, and its node was
evicted 29 times. It soon answered each time, and got buckets back.

## Options

| Option | Verdict |
| --- | --- |
| A longer probe timeout | Stops the evictions, but keeps the slow node in service and delays real failovers |
| Evict on a node's latency relative to the others | Would also catch slow nodes that never stall. Not built: it needs latency reports and a threshold that is safe under overload |
| A longer delay after every repeated eviction | Also delays the return of a node that an operator pauses twice |
| **Quarantine after two brief evictions** | The eviction has already emptied the node, so it only has to stay empty |

At most one node in 16 is in quarantine, so that an overloaded cluster does not shrink itself.

## Result

| Full size, 300 s | Before (`ee012ce`) | After (`d6a69ee`) |
| --- | --- | --- |
| Evictions of that node, with the warm-up | 29 | 2 |
| All evictions, of which 20 were injected | 54 | 28, with 3 quarantines |
| Load machines | 53 | 106 |
| Read p50, p99 | 11.9, 65 ms | 8.4, 39 ms |
| Late trades: ordinary, hot | 4.5%, 25% | 1.3%, 5.6% |
| Late trades | 6.56% | 1.70% |

The load machines were doubled in the same step, because their tunnels were near saturation: at 100
nodes, their median reads ranged from 7 to 21 ms. So the quarantine's own share of the gain in late
trades is not known. Machines that are slow without ever stalling for 100 ms stay in service.

## Also seen

- The second run's audit reported 221 extra coins. Each load process had started its audit 1.5 s
  after the run, and the timeline shows trades that ended 2.8 s after it. An audit of the same data
  when idle was exact. Nothing in `pairkv bench` detects that phases of different processes overlap.
- With 4,000 clients, a client talks to each node less than once a second. The refresh of a channel
  that has been silent for 4 s then added 2.9M round trips to a run of 15.6M operations.
- Later, the tunnels between five nodes and most load machines failed, while those nodes still
  reached the controller. Clients cannot report a node, so those buckets stayed out of their reach
  until the nodes were stopped.
