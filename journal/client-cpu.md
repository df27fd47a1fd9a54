# CPU per operation in the client

## Problem

1,000,000 ops/s on 12 load threads allows 12 us for each operation of the mix, which is 1.6 calls
and the benchmark's own generation and checking. One thread with one client and 1,024 operations in
flight took 8 us (119,000 ops/s; 4 nodes, 100 B values). The kernel had 8% of the profile. The rest
was mostly first accesses to cold memory: allocation 11.5%, the request of a reply 6.6% and the
route 5.6%.

## Changes

Consecutive runs differed by 30% on the shared machine, more than any change. So the variants ran at
the same time, each in its own process against one cluster. That makes batches smaller and all
figures higher, but they repeat within a few percent. Medians of 6 runs, in us of CPU per operation.

| Variant | First session | Second session | Kept? |
| --- | --- | --- | --- |
| Before | 11.2 | 11.6 | |
| A table of 12-byte routes instead of 80-byte ones | 11.0 | | No |
| That, and prefetching each reply's call before handling a batch of frames | 10.0 | 10.3 | Only the prefetch |
| Both, and prefetching the next result before each callback | 9.8 | | No |
| The call prefetch, and a read's route prefetched while it is encoded | | 10.1 | Yes |
| That, with mimalloc's huge pages | | 10.6 | No |

The compact table was expected to win, and gained nothing: the first access kept its share of the
profile, so even 200 KB does not stay in the cache between batches.

A later session used the same method with the main job's sizes, after the benchmark's trades had
moved to `OptimisticUpdate` (7 runs, median and range).

| Variant | us per operation | Kept? |
| --- | --- | --- |
| Before | 6.93 (6.49-8.37) | |
| The benchmark reuses its tasks, keeps callbacks inline and prefetches its checker's entries | 6.69 (6.50-7.49) | Yes, though the ranges overlap |
| That, and a write hashes each key once, prefetches its routes and frees its values after encoding | 6.81 (6.69-7.66) | No |

What remains is flat, and about a quarter of it is the benchmark's own code. With many small clients
on one thread the cost is a system call for each request, which none of this changes.
