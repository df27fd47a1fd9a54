# Latency during compaction and table growth

## Problem
At 300,000 ops/s on 8 nodes, trade p99 was 11 ms in steady state, 32 ms while tables grew and 69 ms
in the first compaction. The target is 10 ms. All figures are from an otherwise idle 32-vCPU virtual
machine with one virtio disk (ext4, `discard`), unless marked.

A temporary probe in the event loop recorded, for each second, the durations of iterations and of
syncs. A watchdog thread also signalled the loop 2 ms into an iteration, and the handler took a
backtrace. A signal is delivered when a blocked system call returns, so this names kernel stalls too.

| Phase, on `dede8e1` | Iteration p50 / p99 | Sync p50 / p99 | Written by all nodes |
| --- | --- | --- | --- |
| Steady | 0.13 / 0.4 ms | 0.5 / 1.3 ms | 260 MB/s |
| Tables grow | 0.29 / 0.8 ms | 0.7 / 1.7 ms | 260 MB/s |
| End of the first compaction | 0.08 / 0.5-1.1 ms | 2.0-5.6 / 6-15 ms | 780-1,010 MB/s, and as many zeros |

Two guesses were wrong. Encoding images did not lengthen the iterations: compaction was a disk
problem. And no backtrace showed a table being rehashed. "Growth" was slow because its keys arrive as
50,000 unpipelined RESP commands per second, which double the iterations, and because of the
descriptor table.

## Causes and changes

| Cause | Evidence | Change |
| --- | --- | --- |
| The first compaction started at 3x the live data and, as nothing is freed until every bucket has a new image, ended at about 5 image bytes per committed byte | The table above | Start at 2x with a ratio of 0.5, which rises to 1.2. The log peaks at the same 4.5x |
| A commit waited behind each image in its batch | By construction; 2 MB for a bucket of the main job | Images go to the next segment; see [large-buckets.md](large-buckets.md) |
| Each new segment was zero-filled at full speed, on all nodes at once | 32 nodes saturated their disk for 1.5 s after a load | Fill 3 bytes per byte of small writes |
| Unlinking a segment discards its blocks | A 4 KiB sync beside six unlinks of 64 MiB took 11-12 ms (p50) instead of 0.2. Beside truncation by 1 MiB every 8 ms it took 0.2 | Unlink, then truncate the open descriptor by 1 MiB every 32 ms |
| The kernel doubles the descriptor table inside `accept` and, with threads, waits for an RCU grace period | One iteration of 36-54 ms on each node that got RESP connections. `dup` alone took 29 and 32 ms at descriptors 256 and 512 | Grow the table before any thread starts |
| Recovery left the log in the page cache. Freed later in bulk, it froze the network of a VM with free page reporting | 130-300 ms, 13-23 s after each restart, on separate machines | Drop each segment from the cache after reading it. Recovery now reads the disk twice |

The first three changes together (`af78574`, among unrelated ones) took trade p99 in the last run of
`run-experiments latency` from 52 ms (51-106) to 11.8 ms (11.6-23.4), and the worst trade from 1.0 s to
112 ms. That run covers the end of the first cycle for both versions.

## Variants
8 nodes with 100,000 accounts each at 300,000 ops/s; 11 s that contain the whole first cycle. Three
runs each, from one binary with the variants selected at start. The 2.5 s before compaction had a p99
of 8.3 ms (6.6-16.3, twelve runs).

| Variant | Trade p99 | Worst trade |
| --- | --- | --- |
| As committed | 8.7 ms (8.6-13.2) | 33 ms (29-42) |
| Zero-filling and removal at full speed | 47.9 ms (37.4-60.2) | 277 ms (236-396) |
| Background writes of 64 KiB instead of 256 KiB | 14.5 ms (10.9-21.5) | 82 ms (48-135) |
| A constant ratio of 0.67 | 8.8 ms (8.1-9.3) | 29 ms (28-35) |

- Pacing the file operations matters most, although they are on another thread.
- Smaller pieces were expected to delay a commit less. They lost; the likely reason is that each
  synchronous write also flushes the device.
- A constant ratio made no difference, and writes a third more in steady state.

## What failed first
Pacing alone made small commits extend the active segment for 3-8 s after a load, because the load
outran the 64 MiB spare. Such a commit also syncs metadata. Now the first small write past the end
cuts the spare off at the size that it has reached, and later spares double.

Truncating every 8 ms was still too fast when eight nodes on one disk did it together. The p99 of a
small sync beside them was 3.9 ms (3.2-4.3), against 1.1 ms (0.8-1.3) at 32 ms and 0.5 ms alone (a
loaded machine). The variants above ran with 8 ms.

## Growth is not the cause
On `9bfab4c`, trade p99 was 7.4 ms (6.3-14.4, six runs) in steady state. In the 18 s with the RESP
load, which now include most of the first compaction, it was 14.7 ms (11.7-18.4) with new keys, and
12.1 ms (11.0-12.7) when the same commands overwrote 1,000 keys and no table grew. The 3 s after that
had 29 ms (9.9-162); they hold the end of the cycle and its removals, still at 8 ms. That the
removals caused it is a guess: the experiment was not repeated at 32 ms.

## What remained after those changes
- With huge pages, the first touch of 2 MiB that the host has not backed takes 8-11 ms. One run had
  77 such iterations, and it is the 13.2 ms above. It happens only while memory reaches a new maximum.
  It is [fixed below](#stalls-of-the-event-loop).
- A small sync costs the event loop about 19 us, half of it the exit to the hypervisor that notifies
  the device (`perf`, two nodes at 10,000 ops/s, a loaded machine). The rest of its 54 us is outside
  the loop. Timestamp updates are 6% of the loop's part, and nothing in user space was worth changing.
  Spacing syncs by 2 or 4 ms on separate machines made the tail worse.

## A regression: compaction starved under large writes

The audit sent 1 MB values to nodes with 100 MB of live data. After 12 s a data directory had
3,019 MB and was still growing, where 0.1.0 stayed below 500 MB. Every pacing above had been tuned on
small writes, and together they removed the back pressure that images inside the group commit had
given for free.

| Cause | Fix, a third above the target size |
| --- | --- |
| A batch needs a spare segment, and large writes earned little zero-filling, so one took 3-8 s | The spare is shortened |
| By then the active segment was overrun, which ended the batch after one image | A batch ends at half a full segment |
| Images had one 256 KiB write in flight, against commits of 4 MiB | All credit is queued, and commits wait while 8 MiB is unwritten |

The same load now stays at 479-503 MB, and 10 KB values in one bucket of 150 MB peak at 954 MB (one
run each). `LargeWritesDoNotStarveCompaction` fails without either the urgency or the back pressure.
Removed files that were still being freed had been limited by count, to as much as 8 GiB; the limit
is now 640 MiB.

## Runs on busy hosts

`latency` on `022455c` did not repeat the 7.4 ms. Three runs on a host where even 25,000 ops/s had a
trade p99 of 11 ms gave 21-27 ms. In three more the host withheld the vCPUs for 478-1,107 s in all,
and two of those collapsed to seconds. To rule out a regression, 0.1.0 and `022455c` alternated on
the first host: 63 ms (61-1,090) against 49 ms (23-100). So the target holds only on a quiet host.
The slower removal of segments has no quiet measurement.

## Reaching 10 ms

A second probe logged each iteration with its faults and context switches, and each write, chunk of
zeros and truncation. One binary selected the old or the new behavior at start. Both had the one-round
commit. With it, the old behavior had a steady trade p99 of 5.1 ms (3.9-10.4) instead of 7.4 ms.

### Disk traffic beside the commits

Zeros were the largest stream: 290-510 MB/s beside 260 MB/s of commits. My first plan was to drop
them, since a commit of 30 KB seemed large enough to extend a file cheaply. Eight threads that each
sync 32 MB/s said otherwise (runs of 1.2 s, a lightly loaded machine):

| Target of the syncs | p50, ms | p99, ms |
| --- | --- | --- |
| Written blocks, nothing beside | 0.50, 0.45 | 1.8, 1.2 |
| The same, with as many zeros beside, in 256 KiB | 0.59, 0.69 | 1.5, 2.1 |
| The zeros in 64 KiB; in 1 MiB | 0.64; 0.76 | 1.9; 3.9 |
| The zeros at idle I/O priority | 0.68, 0.63 | 1.9, 2.1 |
| Blocks from `fallocate` | 0.84, 1.12 | 2.1, 3.3 |
| Appending | 1.24, 0.98 | 3.7, 2.2 |

So zeros stay, but bursts of them hurt. I also suspected the inode write for each new modification
time. It adds only 0.13 device writes to a sync, and avoiding it gained at most 0.05 ms.

| Change | Its own effect, at 300,000 ops/s on 8 nodes |
| --- | --- |
| Fill evenly until 7/8 of the active segment, and only allocate the part that images will take (`df43fd1`) | Zeros early in the first cycle: 411-455 to 329-340 MB/s. At its end: 418-493 to 313-345 MB/s |
| Keep up to ten released segments, and free a small backlog at 8 MB/s (`547d2f7`) | After the cycle, zeros: 100-194 to 0-34 MB/s. Truncation: 164-232 to 59-105 MB/s |
| Urgency only when compaction lags (`b272959`) | Commits that extend a file: 128-1,242 per second to 0 |

The first two did not move the trade p99 beyond the noise. The third was the cause of the 29 ms, and
my guess about the removals was wrong. The fix for large writes began at four times the live data, but
the first cycle is planned to reach 4.5. So every first cycle ended in the urgent mode, with segments
of 1 MiB and bursts of 8 MiB. In the 7 s around that end the trade p99 was 7.8, 13.0, 15.9 and 44 ms
with the old trigger, and three more runs on a slow disk collapsed to 2.5 s. With the new one it was
5.7 and 6.4 ms.

Repeating the audit's large writes then showed an older bug. One bucket of 150 MB had a log of 2.6 GB,
where a lucky run had peaked at 954 MB. The ratio came from the *next* bucket to compact, so the last
image of a batch earned no credit, never became urgent, and drained its mirrored records at about
12 MB/s. It now earns credit to its end, and that load peaks at 1.35 GB (one run). With 1 MB values
the log stays at 432-506 MB.

### Stalls of the event loop

| Cause | Evidence | Change | Its own effect |
| --- | --- | --- | --- |
| The first touch of a huge page | 10 ms each; up to 190 ms per second over 8 nodes | The first allocation in a huge page has a thread populate the next (`a5d338f`) | Iterations above 4 ms with a fault: 76 to 2 (two nodes, 16 s, a starved host) |
| The loop ran the flush itself | Stacks at its context switches: `blkdev_issue_flush` under `io_write` | Two empty entries before each write (`4bc1773`) | 326 such waits in 5 s, of up to 9 ms, to none (two nodes, a loaded machine) |
| A completed write waited for the next iteration | Iterations of up to 0.8 ms under the RESP load | Poll the ring at the end of the iteration (`c1968ad`) | Trade p99 under that load: 11.8 ms (9.2-17.5) to 10.4 ms (9.0-12.0), five alternating 2 s runs each |

The second was a surprise, because the write is asynchronous. But if the device finishes before the
submitting call has dropped its reference, that call completes the write, and for `O_DSYNC` that
includes the flush. With more than two entries, io_uring plugs the block queue until the end of the
call. This depends on the kernel's implementation; where it fails, the old stall returns and nothing
else changes. No test covers it, since it only shows as time.

I found it by accident: a variant with a linked `fdatasync` never blocked. That variant lost. With the
path switching every 100 ms in one run on a starved host, the mean sync took:

| `O_DSYNC` | Forced to the ring's threads | Linked `fdatasync` (`eb44b0e`, reverted) | Own thread |
| --- | --- | --- | --- |
| 1.17 ms | 1.37 ms | 1.52 ms | 1.61 ms |

Polling costs no CPU time that four alternating runs could show: 36.9k (34.9-38.0k) operations per
CPU-second without it and 39.0k (37.4-40.4k) with it at a concurrency of 128; 129k (123-136k) and
127k (122-130k) at 2,048. Each new segment of the allocator still faults once on the loop, per 32 MiB.

### Result

`run-experiments latency` on a quiet host, trade p99, three runs each:

| | Steady | Growth | Compaction |
| --- | --- | --- | --- |
| Without the polling | 5.3 ms (5.2-12.0) | 15.2 ms (11.6-17.3) | 6.7 ms (6.5-15.9) |
| All changes, on another machine | 5.9 ms (4.9-6.0) | 9.5 ms (9.4-10.8) | 7.0 ms (6.3-7.7) |

The rows differ by more than the polling gains, so part of it is the machine. Growth is at the limit
because of its 192 unpipelined RESP connections, which take the median trade from 2.1 to 5.3 ms. The
same number of commands in flight on 12 connections gave a p99 of 6.5 ms (one run).

Two things outside the node still break the target. With 1 to 5 s of vCPU wait in each second, old and
new had 26-109 ms alike. And on one machine with quiet vCPUs the disk slowed after about 15 s in four
of six runs, to a median sync of up to 4 ms, again with either behavior.
