# Bottleneck: evictions without a fault

## Problem

Each 300 s run on 200 machines evicted 4 to 7 nodes that had no fault, and an overloaded run on 447
evicted 34. They answered again 0.2-0.7 s later, by when their data was being copied.

Such a node really was silent for 170 ms, so no observer can tell it from a paused one at that
moment. But its history can. Of the five in one run and its warm-up, two were one chronically slow
node, one had just been quarantined, and one was being refilled. Only one had no known warning.

The probe timeout was the whole cluster's, from the 99th percentile of all round trips. One slow
node in 200 does not move that, by design.

## Options

| Option | Verdict |
| --- | --- |
| A longer timeout for all | Each 100 ms costs 180 late trades in every pause and partition, a fifth of the allowance |
| **A longer timeout for a node whose own round trips were long** | Costs that only when a slow node fails |
| **Count any message as a sign of life, for up to 400 ms** | A congested node gets its pings late, but keeps reporting its partners |
| **A backoff for all after repeated brief evictions** | Model of 40 nodes, 20 of which stall for 400 ms in turn: 6 evictions instead of 20. The first one changes nothing |
| A limit on evictions per minute | Not built: it would also refuse the loss of a host with many nodes |
| Give a returning node its unfinished buckets back | Not built: most copies end before it returns |

A link is now cut only after twice the timeout of its slower end. Before, three links of one
congested node were taken for cut, which restarted its copies.

The first version remembered a node's longest round trip for 40 s (`9858720`). On one busy machine, a
pause that followed a bulk load then took 470 ms to detect. The term now expires within 10 s.

The backoff first went up to 800 ms, which gave 3 evictions in that model. The simulator then found
outages of 3 s (seed 31023307 at `414ca82`). Pauses that a node now survived became samples of the
cluster's percentile, each of which may quadruple it, so it climbed to 2 s. Every extension is now
limited to 400 ms, and so is the percentile unless consecutive round trips are long.

## Result

Five runs on 200 nodes, 563 s with 69 node faults and a saturation test, had no false eviction. The
changes were measured only together, and with others that lowered the packet rate. 527 saturated
two-core nodes still had [103](scaling-large-cluster.md#527-nodes).
