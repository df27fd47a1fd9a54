# Bottleneck: the copy in a failover

## Where the time goes

Temporary log lines timed each of a failed node's 205 buckets (1.7 MB each), with 40 four-core
nodes, 16 partners and 1,500 ops/s per node. The machines' clocks differ by up to 38 ms.

| Step, median | Kill | Pause |
| --- | --- | --- |
| Until the controller's verdict | 89 ms | 176 ms |
| Verdict, swap in etcd, and until the source has the route | about 20 ms | about 30 ms |
| Waiting in the source's queue (worst) | 61 ms (306) | 28 ms (314) |
| The image crosses the network (worst) | 53 ms (248) | 58 ms (210) |
| Decoding and installing it | 3 ms | 2 ms |
| The target's sync | 3 ms | 3 ms |
| Report, swap in etcd, and until the primary has the active route | 18 ms | 20 ms |
| From the fault until the last bucket serves | 620 ms | 717 ms |

I expected etcd and the syncs to matter. Together they take under 50 ms. The rest is 22 MB per
source at about 45 MB/s, which is what these machines' tunnels carry. An idle cluster of 100 took
as long (523-540 ms), so the foreground load is not the cause.

## What was tried

A copy keeps 6 MB in flight, which at that rate is 130 ms of queue in front of the source's other
traffic. A small socket buffer on the copy's connections should have shortened that queue.

| Socket buffer, window | Idle, 100 nodes | Under load |
| --- | --- | --- |
| Automatic, 6 MB (kept) | 523, 540 ms | 723, 726 ms |
| 256 KB, 6 MB | 550, 546 ms | 1,465 ms |
| 128 KB, 3 MB | 1,260, 680 ms | not run |

It only slowed the copy, so it was not committed. More partners help the median bucket but not the
last; see [partner-count.md](partner-count.md).

## Not built

The outage is proportional to the data per node, because a bucket serves only after its whole image
has arrived. Activating once the target has the log's tail, and copying the image afterwards, would
remove that. It needs a target that holds entries without their base, and new rules for choosing a
source when the old holder fails as well.

## Overlapping faults

In an idle cluster of 195 nodes with a fault every 2 s, two of 20 failovers took 8.5 and 10.5 s,
close to the 10 s for which a node stayed down. An idle cluster needs 2.7 s to notice a pause, so
both members of some buckets were probably down together; this was not confirmed from the logs.

## With 64 partners

A fault makes the 1,800 trades per second that touch its node late, whatever the cluster's size. So
the whole allowance of 0.1% is 900 trades per fault, and the mean outage matters more than the last.

| Cluster | Partners, window | Late trades per fault | The last bucket, from the verdict |
| --- | --- | --- | --- |
| 32 nodes | 16, 6 MB | 481, 495 | 279-555 ms |
| 48 nodes | 16, 512 KB | 690-970 | 737-1,156 ms |
| 64 nodes, 164 copies each | 63, 3 MB | 394-776 | 327-383 ms |
| 200 nodes, guarded trades | 64, 1 MB | Kill 213-838, pause or partition 347-753 | Not compared; 0.33-0.68 s from the fault |

The first two rows had 16,384 buckets, so their images were a sixth and a quarter of the full size's. The windows
are compared in [copy-flow-control.md](copy-flow-control.md).
