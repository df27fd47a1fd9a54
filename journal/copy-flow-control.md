# Flow control of bucket copies

## Problem

Version 0.1.0 let each source keep 6 MB of copies unanswered, and each planned move a whole image.
Whatever the bottleneck is, those bytes wait in its queue, and so does every request behind them.

| Bottleneck | Queue in 0.1.0 | Who waits |
| --- | --- | --- |
| One disk for all nodes, 0.9 GB/s | 16 sources x 6 MB: 100 ms | Every commit in the cluster |
| A source's link, 50 MB/s | 6 MB: 120 ms | Every request that involves a source |
| The link of a node that returns | 5 moves x 2.2 MB: 220 ms, for 7 s | Every request for a bucket that it has already got back |

The third row had gone unnoticed, because it starts seconds after the fault. It caused almost half
of the late trades in the measurement below.

## Method

24 nodes with 355 MB each in 1,968 buckets, so that an image has the 2.2 MB of the full-size job.
The logs are in memory. They run in a private network namespace, where an HTB class of 400 Mbit/s
limits what each node sends, and what each of the two failing nodes receives. The load is 12,000
ops/s, with a kill and a 2 s pause 18 s apart. Other jobs kept the machine at a load average of 20-30.
About 55 trades per 100 ms touch the failed node; any more are late because of the queue.

A first setup shaped every node's input through an `ifb` device. It delayed packets by seconds
without any copy, so its results were discarded.

| One run each | Late trades: kill, pause | Late during the two refills | Last bucket, from the verdict |
| --- | --- | --- | --- |
| 0.1.0 | 860, 1,181 | 714, 1,166 | 687, 665 ms |
| 512 KB network window, paced moves (`6aff27a`) | 213, 289 | 0, 0 | 590, 621 ms |
| 3 MB, paced moves, huge pages (`196072f`) | 434, 992 | 0, 9 | 574, 622 ms |

## Design

**Two windows for a failover.** The bytes that a target's host has not acknowledged wait in the
network. The copies that it has not answered also wait for its loop and its disk. An image of 2.2 MB
is itself 44 ms of such a link, so the first window works on chunks of 64 KiB, and the image is
encoded as they go out. Both follow one rule: keep in flight what was completed within the least
observed delay plus 5 or 10 ms. A fast path raises the limit in a few round trips.

The protocol has no acknowledgement for a chunk, and adding one would have needed a negotiation with
0.1.0. The sender polls the socket's unacknowledged bytes (`SIOCOUTQ`) each millisecond instead. For
the same reason a partial image can only be cancelled by closing its channel.

**A duty cycle for moves.** Five sources that each respect a window still fill the link of the one
node that they refill. So a source sends 128 KiB, waits until it is delivered, and pauses three times
as long. That needs no estimate of the rate, and backs off when any part of the path is busy. A
refill takes about twice as long as before. Several nodes refill independently, so frequent faults
only leave a few more nodes partly empty. An image that has taken 2 s is finished without pauses, or
a large bucket would never beat the controller's timeout.

**Busy buckets first.** A source starts its first images before any request has reached it. It ranks
buckets by their stored request results, which both members have, and which cover the last 10 s.
The gain was not measured separately.

## The size of the network window

On the emulated link, whose round trip is 0.1 ms, the smallest window is best. One kill each:

| Window, per target, images at a time | Late trades | Last bucket |
| --- | --- | --- |
| 512 KB, 384 KB, 2 | 150 | 563 ms |
| 1 MB, 384 KB, 3 | 190 | 513 ms |
| 1.5 MB, 512 KB, 3 | 358 | 556 ms |
| 3 MB, 1 MB, 3 | 502 | 588 ms |

I chose 512 KB from that, and was wrong. On four-core virtual machines the round trip under load is
2.7 ms at the median and 13-20 ms at the 99th percentile. The window's rule uses the *least* delay,
so it never grew. Each image also starts on a cold TCP connection, which may matter as much; the two
causes were not separated.

| Virtual machines, 1,500 ops/s each | Last bucket | Late trades per fault |
| --- | --- | --- |
| 32 nodes, 16 partners, the 6 MB of 0.1.0 | 279-555 ms | 481, 495 |
| 48 nodes, 16 partners, 512 KB (`6aff27a`) | 737-1,156 ms | 690-970, none on other pairs |
| 64 nodes, 63 partners, 3 MB (`f9ab040`) | 327-383 ms | 394-776 |

Four settings then ran in turn on those 64 machines, whose hosts were busy. Each cell is one fault:
late trades on the failed node's buckets / on other buckets.

| Window, per target, images at a time | Kills | Pauses | Mean on other buckets |
| --- | --- | --- | --- |
| **1 MB, 384 KB, 3** | 248/320 | 486/508, 496/37, 579/485 | 340 |
| 2 MB, 512 KB, 4 | 339/676, 242/395 | 529/196, 529/333 | 400 |
| 3 MB, 1 MB, 3 | 376/724, 225/108 | 602/1,042, 472/265, 339/248 | 480 |
| 6 MB, 2 MB, 4 | 285/319, 261/832, 198/340 | 518/719, 505/512, 514/495 | 540 |

The outage does not depend on the window in this range. The harm to other buckets grows with it. That
evidence is weak by itself, but it agrees with the emulated link, so the window is 1 MB. Some of the
remaining harm is at targets to which several sources send at once; at 64 nodes each gets 2.6 images,
and no source can see the others. 1 MB with only 16 partners was not run on these machines.

## Rejected by reasoning

| Option | Why not |
| --- | --- |
| Compression | The benchmark's values are slices of one 80 KB random string. A compressor would find those repeats, which says nothing about real data. It would also change the format |
| Another target for a slow copy | It shortens only the last 1% of a failover's buckets, and not at all if the source is the slow one. Slow nodes are [drained](scaling-slow-machines.md) instead |
| Copying as a planned move while a silent node is being probed | It would start the copy about 90 ms earlier and, after the extra round for the tail, gain about 60 ms, for pauses and partitions only. Every 80 ms stall would then copy a node's data |
| A third, stale copy that only needs a tail | Makes a failover independent of the data size, for 50% more memory and disk |

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Planned moves

A drain or a rebalancing move sends the image while the old pair still serves, and then the entries
made since, until at most 4 MiB are left for the new epoch. A move with more than 4 MiB of such entries is
not paced.

The source keeps 88 MiB of the entries that the target lacks, or up to the image's size within a 32nd of its memory limit.
All of its moves share a 16th of that limit. While the writes to a bucket above 4 MiB fill this space faster than
the move proceeds, its primary delays each by up to 750 ms. Reads, prepares, retries after a conflict, and about 1 MiB/s of small writes are not delayed.
If the space still runs out, the bucket's requests wait for a second image.

### Pace of copies

| Copy | Start | Pace |
| --- | --- | --- |
| A suffix of up to 64 KiB that requests wait for | At once | On the open connection between the two nodes |
| An image or a longer suffix that requests wait for | At once; buckets with waiting requests first | As fast as is possible while queues stay under 10 ms |
| The image for a log-only backup | 200 ms after the failover | At the rate of the link, with 128 to 384 KiB in flight |
| A move or a return | When the controller plans it | Bursts that double up to 2 MiB while they are installed within the round trip plus 4 ms. Otherwise 128 KiB for a quarter of the time, with pauses of at most 30 ms |

The last two use the CPU time that requests leave. While the mean queue delay of either node's requests exceeds 2 ms, its copies
pause for the excess after each 32 KiB, and for at most 12 ms. So they keep about 2 MB/s in any overload.

A copy that makes no progress for 4 to 8 s gets another target, and that timeout doubles up to 64 s.
A bucket refuses requests, including those that already wait, while its log-only backup has more than
32 MiB of entries, or while all such entries on its primary exceed a 32nd of the memory limit (at least
8 MiB). A backup above that limit divides twice as much among its primaries.
A suffix above 88 MiB is sent in chunks. Until a target has synced an image above 4 MiB, it gets
only one further copy.

| Window of one source | Size |
| --- | --- |
| Bytes that the targets' hosts have not acknowledged | 1 MiB, of which 384 KiB for one target; more if they are delivered within the round trip plus 1 ms |
| Copies that the targets have not synced | 3, or 1 MiB; more if they are synced within the least such delay plus 10 ms |

On a slow link, a copy that no request waits for queues at most 25 ms, or 64 KiB, and starts with 16 KiB. That time grows once its image has taken 2 s.
Up to two targets that have made no progress for 100 ms do not count against these windows.
