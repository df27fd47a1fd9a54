# Failover and refill of large nodes

## Problem

On four-core virtual machines with 1,000,000 accounts per node (2.4 GB, 820 copies):

- A node that returned empty stalled during its refill, and was evicted.
- A kill's verdict took 17-22 ms, and the process needed 14-22 ms to exit.
- The images took 8-13 s. A source was sometimes left as slow meanwhile, which started 900 more images.

## Stalls

Nothing named the cause, so the first change was a [log of stalls](../docs/monitoring.md#stalls) with a stack (`e8afc89`).
I had expected [freed memory](scaling-freed-memory.md) to freeze the machine again. But in a run on 14 such machines, the one
eviction of a refilled node matched a stall of 41 ms in the allocator's `mmap`. On one machine nearly all long stalls were
page faults of up to 7 ms each, or `mmap` calls.

| Cause | Change |
| --- | --- |
| The prefaulter was one huge page ahead, and could not reach a segment that was not mapped yet | The heap is one arena, in which it stays 12 MiB ahead (`c93843d`). That arena never returns memory, so blocks of 16 MiB and more use the short-lived heap |
| A received image was doubled into its buffer, and copied again behind a record type | One allocation (`2d90f39`) |
| `MADV_POPULATE_WRITE` holds the address space lock, for which the loop's `mmap` and `mprotect` wait | In the arena the thread touches the pages instead (`ea59566`) |

9 local nodes with 1,000,000 accounts each, five faults, logs in memory, one run each on a busy machine. The table counts
the logged stalls in which the thread ran or blocked, and not those in which it only waited for a core.

| | From 4 ms | From 10 ms | Longest in an image's path |
| --- | --- | --- | --- |
| `e8afc89` | 267 | 132 | 32 ms |
| With the arena alone | 82 | 5 | 10 ms |

The second run also had a stall of 40 ms in `sendmmsg`. The other two changes were not measured alone. The arena costs
a node up to 10 MiB more of resident memory.

## The exit of a killed process

Linux frees a process's memory before it closes its files. A test program with 2.4 GB, from `SIGKILL` until its
peer read the end of a socket, three runs:

| Design | Time |
| --- | --- |
| Small pages | 395-419 ms |
| Huge pages | 11-15 ms |
| **Huge pages, and a child that shares the address space but no files** (`3614710`) | 0.2-0.3 ms |

The child waits for the end of a pipe, so it exits only after every thread of the node has released the memory. A thread with its
own file table would need no process, but nothing makes it the last to exit. The child gains nothing if it is killed too, as by
the OOM killer or with its whole cgroup.

## The pace of images

The interface counters showed that each source already sent 25-32 MB/s, about all that its link carries. With 8 partners a
source has 225 MB, so 7-8 s is the roofline. Partners times that window is 64-104 s, within the limit of 140. Only more partners
shorten the window, and they leave the product equal. What could improve was the queue, since a burst of 384 KiB is 12-24 ms of such a link.

The simulator, one image of 6.3 MB, 1 ms per hop. Each cell is the image's time and the mean latency of a write beside it, in ms.
Without an image a write takes 4.1 ms.

| Design | 16 MB/s | 32 MB/s | 125 MB/s |
| --- | --- | --- | --- |
| The link alone | 393 | 197 | 50 |
| Bursts of 384 KiB (`e8afc89`) | 448; 24.9 | 257; 13.5 | 103; 6.1 |
| A delay window of 128-384 KiB, for a queue of 5 ms | 427; 25.1 | 220; 14.7 | 73; 6.1 |
| And one chunk per loop iteration | 405; 22.5 | 210; 14.0 | 67; 5.6 |
| And chunks of 32 KiB | 408; 18.5 | 214; 13.4 | 68; 6.2 |
| **And a queue of one poll interval** (`ba3bb9b`) | 412; 15.2 | 216; 8.3 | 65; 5.9 |

The first window did not shorten the queue: the least delay already includes a chunk's transmission and a poll, and chunks that
are acknowledged together sustain their own window. The simulator's latency was constant here. Jitter keeps the window at its
minimum, so a congested network may get its images later than with bursts.

## Ten times the data

`3614710`, 6 local nodes with 2,000,000 accounts and 820 copies each, 9,000 ops/s, logs in memory. One run of 180 s with 12 faults, on a
machine with other work, and without the final audit. 2 of 324,518 trades were late, both in one partition, and no verdict was wrong.

| Faults | Worst read or write: median (worst) |
| --- | --- |
| 3 kills and 3 empty disks | 21 (39) ms |
| 3 pauses and 3 partitions | 62 (112) ms |

94 stalls of 5-19 ms remain, 13 of them from 10 ms. The most frequent stacks are the allocation of a record, the copy of an image into
the log's batch, and the freeing of a dropped bucket. Images on loopback probably outrun the prefaulter.

## Not changed

- The work for each bucket. A profile between the verdict and the last activation of 820 buckets, on 12 local nodes, was flat: no
  function of pairkv took more than 0.4 ms in the controllers, or 0.2 ms per node.
- If the survivor fails while the base is up, its buckets still wait for whole images. Avoiding that needs a
  failed survivor to serve as a base, which is a change of the protocol and its model.
