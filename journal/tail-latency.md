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

## What remains
- With huge pages, the first touch of 2 MiB that the host has not backed takes 8-11 ms. One run had
  77 such iterations, and it is the 13.2 ms above. It happens only while memory reaches a new maximum.
  A reserve touched by another thread would hide it, at the cost of that memory; it was not built.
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

## The final runs

`latency` on `022455c` did not repeat the 7.4 ms. Three runs on a host where even 25,000 ops/s had a
trade p99 of 11 ms gave 21-27 ms. In three more the host withheld the vCPUs for 478-1,107 s in all,
and two of those collapsed to seconds. To rule out a regression, 0.1.0 and `022455c` alternated on
the first host: 63 ms (61-1,090) against 49 ms (23-100). So the target holds only on a quiet host.
The slower removal of segments has no quiet measurement.
