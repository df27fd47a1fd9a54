# What a request waits for

## Problem

At 100,000 ops/s on eight nodes a read took 1.6-2.4 ms and a trade 3.3-4.5 ms, while an unconfirmed read took 0.3 ms. The
prototype needs 1.5 ms for a trade at over three times that load on each core. Some runs also had stalls of 130-200 ms.

## Phases

Temporary probes recorded each phase; `/metrics` keeps those of iterations, syncs, acknowledgements and commits. This table is from
four pinned nodes at 50,000 ops/s, the same load on each core, with [read receipts](read-receipts.md), on a shared machine. Times are in us.

| Phase | Per second and node | p50 | p99 |
| --- | --- | --- | --- |
| Loop iteration | 14,600 | 46 | 232 |
| Its input; sends to nodes; sends to clients | | 14; 8; 17 | 76; 42; 116 |
| Submitting a sync | 3,780 | 19 | 50 |
| A sync, until the loop sees its end | 3,780 | 232 | 544 |
| A batch's departure until its acknowledgement, with a sync | 7,240 | 544 | 2,176 |
| The same without a sync of its own | 4,190 | 304 | 2,432 |
| The same until both members have synced | 7,240 | 544 | 2,176 |
| A whole read; a whole trade | | 430; 1,220 | 1,500; 5,300 |

The log is being written 95-97% of the time, so a commit waits for the rest of one sync and for all of the next. The backup is nearly always
the later member. A trade waits for the slowest of about six logs. A datagram spent 34 us in its socket (p50, another run). No batch waits for a timer.

Eight nodes on a dedicated machine, whose host was busy. Means, from the phases with the least steal time; the second had 500 us between syncs:

| Offered ops/s | Syncs per second and node | Sync | Acknowledgement with a sync | Iteration, median by time | Written by all |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 2,070 | 437 | 824 | 46 | 302 MB/s, in a compaction |
| 100,000 | 1,010 | 878 | 2,529 | 400 | 208 MB/s |
| 180,000 | 500 | 1,772 | 6,600 | 2,432 | 430 MB/s, in a compaction |

So the disk sets the latency at a low rate, and the length of an iteration at a high one.

## One disk is saturated at any rate

A lone sync of 8 KiB takes 136 us: a write of 62 and a flush of 74. The virtual disk has one queue and no forced unit access, and all its interrupts
reach one core. There a kernel worker of ordinary priority continues each sync twice, after the write and after the flush.

- 30,000 ops/s need 48,000 synced entries a second, and the disk does about 17,000 syncs. So every node syncs continuously, and a sync
  takes as long as one of each node: 260-280 us in a microbenchmark of eight logs, and 440 us in the reference run.
- At 100,000 ops/s that core was 98% busy, 74% in the kernel.
- With a compiler on that core, the p99 of a sync was 5-6 ms instead of 0.6.

I had suspected the inode write for a new modification time, since `iostat` counted three writes for each flush. A trace had 323 of those for 5,560 data writes.

## Options

The microbenchmark is eight pinned threads that sync 8 KiB continuously. Its "trade" is the time from a random instant until six random logs
have finished a sync that began after it. The variants alternated six times in a run. The cluster is that of the first table, with the variant switched in
the running nodes; two runs each.

| Variant | Microbenchmark: sync; trade, p50 in us | Cluster: trade p50, ms | Result |
| --- | --- | --- | --- |
| `O_DSYNC` through io_uring | 280; 616, and 437; 1,393 on a busy disk | 1.18, 1.14 | |
| **Completions without an interrupt of the node's core** | 260; 559, and 385; 1,071 | 1.44, 1.13 | Kept. The interrupt was about a sixth of the completing core's work. In a cluster the gain is within the noise |
| At least 400 us between syncs; 600 in the cluster | 219; 602 | 1.52, 1.19 | A third to 60% fewer syncs, but no faster |
| All logs start at multiples of 400 us, to share flushes | 321; 661 | | The writes then queue behind each other |
| A thread on the node's core, without the kernel worker | | 2.43, 1.74 | Its three wakeups more than double the iterations |
| A linked `fdatasync` | | 2.14, 1.83 | The same |
| Submitting on io_uring's threads | | 1.61, 1.46 | Slower |

Not built: two syncs in flight would add load to a saturated disk, and recovery relies on each batch following a durable one. Sending to the
backup before the local submission can save at most 20 us on each member.

## Stalls

| Cause | Evidence | Change |
| --- | --- | --- |
| The host withholds the vCPUs | Each of the stalls of 50-150 ms at 100,000 ops/s was in a phase with 1.2-11 cores of steal time. The loops of several nodes stopped together for 40-57 ms, and logged stalls show little CPU time and no blocking call | None possible |
| The disk stops | Once, on a shared machine: one sync of 188 ms, which delayed all four nodes. No iteration exceeded 8 ms | None. Other tenants' deletions are a guess. Reads of committed buckets now continue |
| The end of the first compaction | It releases most of the log. Beyond ten spares and 640 MiB, files were freed at once: 858 MB/s of discards, and a trade p99 of 12.8 ms instead of 2.9 | The files stay as spares within the log's size limit, and one is removed every 16 s |
| The thread that touches new huge pages shares a pinned node's core | Stalls of 4-6 ms while the heap grows, on a host that had taken the memory back. On the dedicated machine a page took 0.1-0.4 ms | None. At nice 10 with a slice of 100 us, a test thread's interruptions fell from 2.3 to 0.4 ms, but it could then hold a lock that the loop needs |

My other guess was a lost datagram, whose timeout is 130 ms. No run counted one.

## Five minutes at 100,000 ops/s

One reference run at `cccfc0f1`, which also has the changes to packets and user code, on a dedicated machine with 0.3 cores of steal time on average.
The audit was exact, and no trade was late. It has no run of the old program beside it. Times are p50, p99 and the maximum, in ms.

| Load | Read | Write | Trade | Unconfirmed read | Goal |
| --- | --- | --- | --- | --- | --- |
| 30,000 ops/s for 10 s | 0.28, 0.8, 19 | 0.98, 5.6, 21 | 1.31, 6.2, 22 | 0.13, 0.5, 7 | p50: read 0.3, trade 1.2 |
| 100,000 ops/s for 300 s | 0.93, 2.9, 33 | 1.71, 4.6, 30 | 2.72, 7.5, 66 | 0.38, 1.5, 18 | p99: read 2, trade 5 |

| Seconds | The log | Written, MB/s | Discarded, MB/s | Mean sync; commit, us |
| --- | --- | --- | --- | --- |
| 0-45 | Grows, and half of the writes are zeros | 232-234 | 0 | 490-510; 1,150-1,230 |
| 45-90 | First compaction | 296-309 | 0 | 530-620; 1,260-1,540 |
| 90-120 | Its end | 377-420 | 0-78 | 670-710; 1,600-1,720 |
| 120-180 | Reuses segments, and frees the small ones of the load | 178-182 | 64-156 | 450-480; 1,060-1,150 |
| 180-300 | Steady | 184-220 | 0-17 | 405-435; 890-1,010 |

Only the read's median at 30,000 ops/s meets its goal. What stands in the way:

- An unconfirmed read, which has two hops and no disk, already has a p99 of 1.5 ms. A read has four hops.
- A trade is such a read and then the slowest of about three commits, whose p99 is 1.6-3.2 ms in the steady state. A tenth are hot, and commit twice.
- The end of the first compaction makes commits 70% slower for half a minute. In its second half, 83 commits a second on each node extended a file.
- The p99 of a sync at 30,000 ops/s was above 3.2 ms without steal time. That phase follows the load, and was not traced.

Those extensions came from the urgent mode again. The first cycle passes its size as planned, and 8 MiB of unused credit is a wait of a quarter second. A run with two nodes on a starved
machine entered it at 82% of the cycle, and 1,459 commits then extended a file. Urgency now needs lost credit of a 32nd of the target size. A unit test shows that; the five minutes were not repeated.

## Restart

A node with 0.91 GB of data and 3.0 GB of log, mostly entries, started in 20.8, 13.8 and 14.0 s on one core of a shared machine. Replaying each
segment bucket by bucket gives 12.4, 9.7 and 11.7 s. The goal of 1 s for each GB is out of reach with this format:

| Remaining cost | Seconds |
| --- | --- |
| Applying the entries, with a cache miss for each key, an undo record and the suffix | About 6 |
| Clearing and mapping the page cache, twice | 2-3 |
| Waiting for the disk. At 2.7 GB/s the two passes alone take 2.2 s | 1.5-2 |

Reading the next segment on a thread was built and reverted ("Read the next segment on a thread during recovery"). With 1.5 GB of log it took 6.2, 5.6 and 5.0 s
instead of 8.2, 5.7 and 7.9 on one core, and 4.7, 5.4 and 5.0 s instead of 5.2, 5.5 and 5.8 on two. That is near the noise, and maps twice as much within a memory limit.

The first pass finds each bucket's last image and any damage; an index of the images in each segment would replace part of it. The first row alone
exceeds the goal, so that needs a shorter log, or a replay on several cores. That was wrong; see [restart](restart.md).
