# Three more clusters, and four changes that are not merged

The method is that of [scaling-0.2.0](scaling-0.2.0.md). Each row is one run, and each run of pairkv passed its audit.
Compare only the rows of one cluster.

## 300,000 ops/s on 40 nodes

8M accounts, 15 s, no injected fault. Cluster 9 had 50 two-core load machines, and cluster 11 had 40 four-core ones.
"Candidate" is `2d90f39` with early forms of the [shorter retries](retry-hops.md) and of the detector changes below.

| Cluster | Program | Late trades | Read p50, ms | Server packets per operation |
| --- | --- | --- | --- | --- |
| 9 | `pairkv_network_floor`, 10 s | 74% | 38 | 10.7 |
| 9 | `d39bf17` | 0.76% | 18 | 5.4 |
| 9 | With 4 partners | 0.62% | 16 | 5.5 |
| 9 | With 2 partners; one load machine was starved | 1.3% | 12 | 5.4 |
| 9 | With 8 partners, on 30 load machines; three were starved | 8.5% | 20 | |
| 11 | `d39bf17` | 2.9% | 25 | 5.1 |
| 11 | Candidate; one node was starved | 3.9% | 24 | 5.7 |
| 11 | Candidate, nodes at nice -15 | 0.43% | 21 | 5.5 |
| 11 | Candidate, 40M accounts, 4 faults in 60 s | 1.0% | 21 | 5.4 |

A relay without data, disks or batching is far later than pairkv, so the packet rate is the limit. The stall log
shows up to 97 preemptions of a node in 17 ms. A higher priority may therefore help, but one run does not show that.

## Failover with 1,000,000 accounts per node

1,500 ops/s per node. Late trades per fault, and milliseconds until writes resume: median (worst).

| Cluster | Program | Nodes; faults | Kill or empty disk | Pause or partition |
| --- | --- | --- | --- | --- |
| 9 | `d39bf17` | 40; 4 | 0 (0); 43 (46) | 52 (89); 79 (80) |
| 10 | `08590fe` | 14; 5 | 0 (3); 49 (53) | 6 (11); 78 (79) |
| 11 | Candidate | 40; 12 | 0 (340); 49 (57) | 3 (54); 74 (78) |

In the last run, 8 nodes gave up their buckets as slow, and 7 verdicts had no injected fault. Their images overlapped,
up to 2,300 buckets, and 355 calls were refused. Two of those nodes had returned from a partition about a second
earlier, so their score probably counted the partition. [The fix of the refill's stalls](large-nodes.md) came later.

## Changes that are not merged

These commits are in the history, but their code is not in the tree.

| Commit | Change | Why not |
| --- | --- | --- |
| `0a41f22` | A killed node closes its peers' connections first; a failure timeout from the stalls of several nodes; demotion for a slow data path | With it and the next two, `FormerHolderKeepsTheLastCopyOfALostBucket` fails, undiagnosed, and so does the scenario below |
| `8f2c587` | Shared timing constants | With it and the next one, the scenario below fails |
| `a5cd817` | 11 timing constants in the runtime instead of 21; [two lost experiments](batch-spacing.md) | The same |
| `1a2e18f` | Reservations and provisional values for RESP trades | Not tested with the shorter retries on a running cluster |

`OverlappingWriteScenario.ContendersCommitNearlyAsOftenAsOneCallerAndNoneStarves` fails after changes that only shift
the timing. With the first change [one caller starved](detector-experiments.md#why-they-were-not-merged), probably from a
defect in `WriteCall` that the tree has too.
