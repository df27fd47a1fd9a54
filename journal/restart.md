# The time of a restart

## Problem

A node needed 6-13 s for each GB of data to start, against a goal of 1 s. [Sorting the replay by bucket](sync-path.md#restart) had been done.
The test log has 0.91 GB of the main job's data in 4,096 buckets, and 3.6 GB of files after 75 s of load. One start took 9.5 s:

| Part | Seconds |
| --- | --- |
| The kernel, mostly to clear, map and free 7 GB of page cache | 4.0 |
| User code: checksums and parsing twice, a comparison sort, a cache miss for each key, an undo record for each entry of a primary | 3.4 |
| Waiting for the disk, which overlapped with nothing | 2.1 |

I had planned a replay on several cores. It could have shortened only the second row.

## Options

The first pass existed to find each bucket's last image, and any damage, before a record was applied.

| Option | Verdict |
| --- | --- |
| An index of the images in each segment | Not built: a new format, and damage would still be found late |
| One pass from the newest segment, which keeps a bucket's entries until it reaches the image | Not built. Each bucket would be replayed while it is in the cache, and a steady log needs only an eighth more memory. But after a load every image is at the start, and the whole log would be in memory |
| **One pass from the oldest segment. A later image or drop replaces what was replayed, and damage drops everything** | Chosen. Compaction replaces the oldest image first, so nearly all superseded entries lack an image and are skipped |

An entry without an image used to be an error at once. It now is one only if no image or drop follows. The price is that a dropped bucket
takes memory until the replay reaches its drop. The node held the same buckets at that position, so only a limit that was lowered since can be too small.

Three more changes came with it, and were measured only together:

- A thread reads the next segment with `O_DIRECT` into one of two buffers. The [earlier read-ahead](sync-path.md#restart) had used the page cache,
  whose cost was the larger one. A segment above a 32nd of the memory limit is still mapped.
- A counting sort groups the entries, and their keys are prefetched 48 entries at a time.
- An entry gets no undo record if a later one of those 48 says that it is no longer revocable.

## Results

One core of a shared machine, from the start of the process until it listens, alternately:

| Program | Seconds | User; kernel seconds | Peak memory, MiB |
| --- | --- | --- | --- |
| Two passes | 12.3, 10.4, 10.6 | 5.2, 3.8, 4.0; 3.6, 3.5, 3.7 | 1,051-1,060 |
| One pass | 3.9, 4.9, 3.4 | 2.7, 2.8, 2.9; 0.9, 1.7, 0.2 | 1,158-1,162 |

Two earlier runs of the new program took 10.7 and 2.9 s, with 1.5 and 1.8 s of user time. The first of them mostly waited for the shared disk.

**The goal is missed by a factor of about four.** The log has three to four times the data, and `dd` read it at 1.4-1.6 GB/s, which alone is 2.3 s for each GB. So more cores would gain little
on this disk. 1 s needs a disk of 4 GB/s and two cores, or a shorter log, which costs more compaction.

## A rolling restart on six free cores

`bench/failure_table.py --rows rolling-restart`, on six cores of a shared machine that nothing else used, alternately and without profile-guided builds. No trade was late, and no call failed.

| Program | Seconds |
| --- | --- |
| 0f132aa3 | 14.8, 16.8 |
| b69c3a37 | 19.9, 16.2 |

All four meet the goal of 20 s. That is no gain of the program: the earlier [23-27 s](zones.md) probably came from a busier machine. The replay is unchanged.

## 10 GB on a node

A node with 22 million keys and 9.8 GB of data, right after the load, so its log of 9.9 GB has only entries. One core of a shared machine:

| Program | Seconds | User; kernel seconds |
| --- | --- | --- |
| Two passes | 54 | 21; 25 |
| One pass | 26, 35, 40 | 19, 18, 18; 6, 16, 21 |
| With a prefetch for every key of an entry, and the profile-guided build | 34 | 17; 15 |
| And a prefetch 2 KiB ahead in each scan of mutations (dropped) | 43 | 16; 26 |

Much of the kernel's time is the first touch of 11 GB, which this virtual machine's host must supply. The user time is 0.8 us for each key, of which a third or more is the scan of the load's large
entries; why a prefetch did not shorten that is not known. Here the core is the limit and not the disk, so a replay on several cores would help. It was not built: each thread would need a heap
that the memory limit measures.
