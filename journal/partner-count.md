# Partner count

## Problem

A failed node's partners copy its 355 MB, so more partners should shorten a failover. Fewer partners
should batch better, and fewer pairs of nodes can fail together.

## Measurements

Four-core virtual machines, 200,000 accounts and 1,500 ops/s per node. One run each, with one to
three faults. Times are from the fault, or for "all serve" from the controller's verdict.

| Nodes | Partners | Median bucket serves (kill) | All serve | Batches per request | TCP segments sent per node and second |
| --- | --- | --- | --- | --- | --- |
| 40 | 16 | not traced | 500-603 ms | 1.17 | 46,800-48,200 |
| 40 | 39 | not traced | 533-726 ms | 1.20 | 48,600 |
| 100 | 16 | 411 ms | 723-726 ms | 0.85 | 40,900 |
| 100 | 99 | 258 ms | 508-719 ms | 0.93 | 44,000 |

The 100-node runs had unconfirmed trade reads, which need no batch. Four partners were not run:
each would copy 89 MB, which takes about 2 s at the measured 45 MB/s per source.

I expected the copy time to fall in proportion, to about 100 ms with 99 partners. The median bucket
did serve 150 ms sooner, but the last one did not. With every node involved, every failover includes
the slowest machine of the cluster, on which one 2 MB image took 420-570 ms. The batching argument
for few partners is also weak at this rate: a link carries a batch every 5 ms either way.

## Choice

Version 0.1.0 kept 16, because with all partners any two nodes that fail together stop a bucket. But
late trades follow the *mean* outage of a bucket, which is its position in its source's queue. The
planner alone, with 200 nodes and 100 overlapping faults (`placement_test.cc`):

| Partners | Mean position in the queue | At 45 ms per image | Longest queue | Two simultaneous faults share a bucket |
| --- | --- | --- | --- | --- |
| 16 | 5.9 | 270 ms | 14 | 8% |
| **64** | 1.9 | 86 ms | 4 | 32% |
| 199 | 1.2 | 53 ms | 3 | About 65% |

The default is now a third of the nodes, within 16 to 64. That takes 85% of the possible gain for
half of the risk, and changes nothing below 51 nodes.

I expected the rate of independent double failures, partners x repair time, to stay equal. It does
not, because detection does not get faster: with 0.2 s for that, 16 x 0.47 s becomes 64 x 0.29 s, or
2.5 times as much. The expected number of buckets that such failures stop falls, since a pair shares
a quarter as many. An operator who fears double failures more than late trades sets `--partners 16`.

An upgraded cluster keeps its pairs. Each node takes more partners when it next returns empty.

## With log-only backups

A [failover no longer waits for images](log-only-failover.md), so the reason for 64 partners is gone.
One run each of `0b2669c` on 40 machines:

| Partners | Server CPU and packets sent per operation, at 1,500 ops/s per node | Late trades and trade p50 at 7,500 | 90% of the images |
| --- | --- | --- | --- |
| 16 | 245 us, 4.7 | 0.39%, 30 ms | 2.8 s |
| 6 | 245 us, 4.5 | 0.25%, 27 ms | 6.5 s |

I expected fewer partners to fill the batches. Alone they hardly do, because a batch leaves in the loop
iteration of its first entry; they pay only together with paced polls. The chance of losing a bucket
follows partners times the image window, which is about equal in both rows, since each source sends at
a fixed rate.

The default is 8. That leaves a quorum of observers after a failure or two, and gives each partner of a
failed node an eighth more primaries. Below format version 3 it stays at 64, so that an upgrade moves
no bucket before its last node.
