# Placement by capacity and by host

## Problem

Every node got the same number of copies, so one node of 256 MB among five of 1 GB refused writes when the cluster held 666 MB.
[The first attempt](zones.md#what-is-left) moved copies off full nodes. A bulk load outran it, and it let the cluster accept more than fits after a failure.

## Options

| Option | Verdict |
| --- | --- |
| Move copies once a node is fuller than the others | The first attempt, `5c34e617`: 33% to 87% of the summed limits, depending on the speed of the load. Reverted |
| Shares in proportion to the capacities | Not built. The largest node's extra memory is useless, since the others must survive its loss, and every small difference would make the load unequal |
| **The most equal shares that hold 96% of the possible data** | Known before the first write, so nothing is outrun |

The possible data is what fits twice, on separate hosts or zones, after the worst single failure. A bisection finds the least capacity above which
further memory adds under 4% to it. Nodes below that capacity get proportionally less, and all others equal shares. For the nodes of 400, 800 and 800 MB
that ended the first attempt, the shares therefore stay equal: the small node must hold everything after a failure anyway.

A node's own growth limit assumes equal shares, so with unequal ones the controller also limits each node to its share of that data. A failover divides
a target's transfers by its weight, or the small node would get as many copies as the others.

Nodes on one machine report all of its memory until they have a map. New weights therefore wait 0.5 s, and so does a first placement that would use them.

## Results

The row `small-node` is in [zones.md](zones.md#the-table-of-goals).

My first version took a simulated node without a limit for one of 900 TB, which left a small node without any copy.

## Partner hosts

With several nodes on a host, each chose its eight partners alone. Two hosts that fail together then share a bucket far more often than two
single nodes. A new pair now prefers a host that is already a partner of the node's host, and on which the node has no partner yet.
With one node on each host the order of the candidates is unchanged. In the planner's test:

| Nodes; on each host | Partner hosts at first | After 30 faults of hosts and nodes | After doubling the cluster |
| --- | --- | --- | --- |
| 200; 4 | 8 | 8 | 8-10, mean 8.5 |
| 400; 8 | 8 | 8 | 8-11, mean 8.8 |

## What is left

- Shares count copies, not bytes. A node with a few very large buckets still fills first.
- **Placement ignores load.** Every write and confirmed read also passes the backup, so role swaps would free only a part of a busy node, and moving its copies
  away would fill the others beyond their failover reserve. Either needs the nodes to name their hot buckets, or the hot one moves too. None of this is built.
- Primaries are still evened out by count, so a small node is the primary of most of its buckets.
