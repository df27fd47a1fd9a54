# Placement

## Problem

Which nodes share buckets decides three things. More partners spread a failover's copying over more
sources. Fewer partners give larger replication batches, and fewer pairs whose double failure stops
a bucket. And with a fault every few seconds, whatever shape is chosen has to survive thousands of
failovers and returns.

## Options

Only the last was built; the figures for the others are arithmetic.

| Option | Verdict |
| --- | --- |
| Rendezvous hashing of each bucket | Every node pairs with about 110 of 200 others, and loads differ by about 8% (one standard deviation) |
| Successors on a ring | Bounded partners, but a failover stays within about 32 neighbors, and an added node moves both copies of many buckets |
| A stored ideal layout that buckets return to | No drift by construction, but it doubles the state, and updating it is the same graph problem |
| **Greedy moves on the live pair graph** | No extra state; needs the rules below to stay bounded and to terminate |

## Rules

- A failover only uses existing pairs: the survivor copies to one of its partners. So it never
  adds a pair, and the failed node's 16 partners are left with 15.
- A node that returns pairs with the nodes that have the fewest partners, which are those 16. The
  graph regains its shape without anything being remembered.
- A balancing move lowers the sum of squared loads, so balancing terminates.
- An added node must be able to pair with full nodes, so a node may exceed the limit by 2. A pair
  whose ends both exceed the limit is emptied, smallest first.
- A node has 1/32 of its buckets in flight. That is about 10 MB for both 164 buckets of 2 MB and
  4,096 of 80 KB, although the controller knows no sizes.

## What failed

| Version | Effect | Fix |
| --- | --- | --- |
| Any node below the mean load and the partner limit forms a new pair | A failed node's partners paired with each other, and those pairs were emptied when it returned: 434 moves instead of about 170 (12 nodes, 4 partners) | Only a node below 3/4 of the mean does so while another is down: 192 moves |
| No limit on new pairs per pass | The test that doubles 1,000 nodes took 3.6 s for 44 passes, which would delay failure detection | A heap instead of a sort, and 256 new pairs per pass: 2.4 s in 108 passes |
| Nearly balanced nodes form a new pair only while nothing moves | The first move of a pass ended that condition, so the doubling did not finish in 500 passes | The condition is evaluated once per pass |
| A failover's target is the partner with the fewest buckets | That is the node which is being refilled after the previous fault. With overlapping faults at 200 nodes, one target received up to 49 of 164 images (62 with 64 partners), which is 2.2 s on a 50 MB/s link | Rank targets by their current transfers first: at most 2 |
| A drain waits for the least loaded partner | The same node again. Draining a slow node took 9 s; this cause was inferred, not traced | Any partner with a free slot |
| Roles are balanced in the pass that activates a repaired bucket | The bucket could be fenced again before it had served | That pass starts no moves |
| A holder counts as unchanged until it registers again | After a restart of the whole cluster, epochs started from dead processes, and 135 of 256 buckets were copied needlessly | A source must have registered with this controller, and moves wait 10 s for missing nodes: none copied |

## Partner count

The planner alone (`tests/unit/controller/placement_test.cc`), with 200 nodes and 16,384 buckets.
The last three columns are after 60 random faults and returns.

| Limit | Buckets per pair at first | Targets of one failover | Partners | Copies per node | Moves for the last return |
| --- | --- | --- | --- | --- | --- |
| 4 | 40-42 | 12 | 4-5 | 159-167 | 358 |
| 8 | 20-22 | 51 | 8 | 161-165 | 161 |
| 16 | 9-13 | 137 | 16 | 162-164 | 162 |
| 32 | 4-7 | 139 | 32 | 161-164 | 161 |
| 199 | 1 | 137 | 119-142 | 161-164 | 161 |

At 16 the targets stop growing, and each source copies about 10 buckets. With 4 partners a return
still moves about twice the minimum. The effect of the limit on throughput is not measured here.

## Rebalancing time

This was measured before moves were [paced](copy-flow-control.md).

8 node processes with 358 MB each, idle, on a 32-core machine that other jobs kept at a load average
of 60. One node was killed, wiped and restarted; one run each.

| Buckets per node | Failover, from the verdict | Until balanced after the restart |
| --- | --- | --- |
| 164 | 519 ms | 2.6 s |
| 4,096 | 402 ms | 2.5 s |

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Placement

- The two members of a pair never share a host label. They share a zone only if
  no other has a healthy node with memory and at most twice the mean copy count. Planned moves separate
  them once that changes, or after a change of labels.
- A node has at most `--partners` partners plus 2, unless there is no other way to place a bucket.
  The default is 8. Fewer partners fill the replication batches, and two
  nodes that fail together are less likely to share a bucket. More partners restore the second copies sooner.
- In a failover the new backup is a node that still has a copy, if there is one. Otherwise it is the
  survivor's partner with the fewest other transfers, and among those the fewest buckets. Slow partners are
  avoided, and a node without enough memory gets no copy.
- A bucket above a tenth of a holder's memory capacity is *large*, and fails over to the node with the most room. The
  controller plans that for each host, with room for the image twice and a tenth of the capacity to spare. Where that room
  ends, writes that would grow the bucket get `-OOM`, and so do those of a target that is at least half full.
  Without a controller, the last such limits stay.
- Nodes have equal shares, unless smaller ones for the nodes with less memory let 4% more data survive the loss of any
  host or zone. The controller then also limits each node to its share of that data.
- The nodes of one host pair with the same 8 to 12 hosts.
- Planned moves even out copies and primaries until no move would close a gap of 2 + 1/64 of the
  mean. A node has 1/32 of its buckets in flight at a time (2 to 256), also when it returns. No move starts during the
  first 2 s of a failover, or the first 10 s for which a bucket waits for a node.
- Planned moves fill a node to at most 85% of its memory capacity, which is below its growth limit. A drain
  exceeds that only if no other node has room.
- After a restart of the whole cluster every bucket keeps its pair and its primary, if each node
  returns within 10 s of the controller.
