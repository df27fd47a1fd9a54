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

## The loss of ten nodes

That failover took 5.8 s, and I suspected the copy timeout and the links that were treated as cut.
Both were consequences. In the slow log, nearly all of the stuck buckets had one source, a starved
machine, and most of its nine images ended together, 5.5 s after the fault.

A target that is silent for 100 ms does not count against the source's window, so that a paused one
cannot stop the other copies. To a congested source every target looks silent. It started all of its
images, finished none within the controller's 4 s, and had to start over. At most two silent targets
are now ignored (`8c1409c`). [Polls](scaling-control-traffic.md) probably fed the congestion.
With both changes the same fault took 1.3 s, on other machines.

## The last bucket

The controller's debug log gives the time of each copy. On 48 four-core nodes, half of the buckets
serve 120 ms after the verdict, 90% after 210 ms, and the last after about 400 ms.

Even in an idle cluster the last one or two came 130-200 ms after all others. Their sources were the
machines that counted TCP retransmission timeouts, probably of the tunnel's own connection. So a
source asked for another target when one alone had acknowledged nothing for 60 ms (`9c987de`).
Three settings then took turns over 39 kills at 1,500 ops/s per node. Medians and ranges:

| Setting | Median bucket (ms) | Last bucket (ms) | Late trades |
| --- | --- | --- | --- |
| **1 MB window, 384 KB per target** | 118 | 403 (289-628) | 298 (161-383) |
| The same, with another target after a stall | 115 | 365 (293-546) | 287 (158-376) |
| 640 KB, 256 KB per target | 147 | 467 (313-572) | 318 (200-610) |

Only 8 copies changed their target. Under load, the last buckets mostly belong to a few mildly slow
*sources*, and a failover has no other. The gain is within the noise, so it was reverted.

The first copies serve 35 ms after the verdict, which includes both swaps in etcd, so fewer control
round trips could gain little. The rest is the tunnels' bandwidth.

## Copying before the verdict

A pause cost about 300 late trades more than a kill, because nothing happened during its 175 ms of
detection. But after 85 ms several partners have reported the node, and it has missed a ping.

| Option | Verdict |
| --- | --- |
| Evict at that point | Gains 90 ms, but a live machine is sometimes silent for that long, and each false eviction moves 355 MB twice |
| **Start the copies at that point, as moves** | A move changes no epoch, so a wrong guess costs only the bytes sent so far |
| 100 partners instead of 64 | By arithmetic 35 ms for every fault, but half again as many double failures. Not measured |
| Demote a slow node by role swaps | Each swap makes four hops through the slow node. Not measured again; see [evacuation](scaling-slow-machines.md#evacuation) |

The moves existed, but three things kept a failover from using them. The controller chose a new target;
the source cancelled a partly sent image; and the target refused an image of the previous epoch. A
target of 0.1.2 still does that, and then gets the image again. The short tails also bypass the copy
windows, or a finished bucket would wait behind the other images.

| Late trades per fault, four-core machines | Kill | Pause or partition |
| --- | --- | --- |
| 0.1.2, 48 nodes, 8 faults | 211-286, and 891 for the first | 487-716 |
| With early copies, 40 nodes, 12 faults | 129-250 | 283-434 |
| The same, 200 nodes, 20 faults | 200-427, median 241 | 329-452, median 378 |

The rows are from different machines, so compare the columns: the difference fell by about half. That
run of 300 s had 2 wrong presumptions.

The last bucket did not gain. In 8 of 35 kills on 200 nodes it served after more than 0.5 s, against
none of 29 before. With up to 32 nodes drained, a node had 175-210 copies; whether that explains it
was not tested.

Two bugs came from the pair graph, which counts a moving bucket at its target. The failover's record
lacked those buckets, and the rebalancer took the silent node for an empty one. A wrong presumption
also congested a small cluster for long enough to hide the slow node that had caused it, so a node
that is already slow is not presumed down.
