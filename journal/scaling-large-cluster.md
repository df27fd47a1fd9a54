# Bottleneck: 447 nodes on small machines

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

## Not built

- Send map changes at once only to the nodes that they name, and to the rest a few times a second.
- Limit evictions for silence per minute, or raise the probe timeout after each brief eviction, so
  that overload does not turn into copying.
- Repeat the run with four cores, which would separate these effects from the lack of CPU time.

## Also open at 200 nodes

Two recoveries were slower than before 0.1.0, in one run each. After 10 nodes were killed, the last
buckets waited 4-5 s, which matches the copy timeout; the three links that were treated as cut all
ended at one node. After 854,000 connections were reset, trades were still late 8 s later, while six
drains were running. Neither was diagnosed.
