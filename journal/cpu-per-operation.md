# CPU per operation

## Problem

The first version did 29,000 operations per server CPU-second at 2,048 concurrent operations, and
9,500 at 128, against 48,000 and 14,200 for Valkey synced on both copies. The goal is twice Valkey.
It was not reached; `docs/performance.md` has the current figures and `roofline.md` the limits.
This entry covers 0.1.0. [Cache misses](cache-misses.md) continues it, and shows that the compiler had
removed the bucket prefetches described here.

Unless a table says otherwise, the figures here are single runs of 2-3 s with six nodes, 100 B values
and four load threads, on a shared machine where identical runs differed by 10 to 30%. They can
reject a large gain, but cannot prove a small one.

## Where the time went

I expected system calls to dominate. At 2,048 concurrent operations the kernel was only 31% of a
node's time. The top of the profile was cache misses: the table lookup (15%), the allocator's free
list (5%), the first touch of a bucket on the backup (4%), a hash lookup for each log record (3%),
and a second look at each bucket when its batch completed (3%). A node has 5,461 buckets and touches
them at random, so almost nothing stays in the cache between two uses.

## What was kept

| Change | Why it should help |
| --- | --- |
| Prefetching (`src/node/prefetcher.cc`), with a bit set for the log's lookup and no second look at the bucket | A run of frames is previewed, and the chains bucket, slot, record advance one step at a time, so their misses overlap |
| Prefetching for commit and forget entries | Their lookups come milliseconds after the prepare, and had become the largest miss: 5.6% of the time before, 0.9% after, for 1.3% in the prefetcher |
| A trade's reads skip the backup's confirmation | Removes 0.6 of the 2.0 link items of an operation, and 2 of a trade's 12 hops |

The last one needs care. Skipping the confirmation allows a stale value, which the commit's version
check catches. Skipping the wait for the commit as well would be wrong: an uncommitted version can
be given to another value after a failover, and the check would pass. So such a read is only answered
at once when its bucket has no uncommitted entry.

## What did not help

Thousands of operations per server CPU-second. Compare within a row only.

| Attempt | At 128: without, with | At 2,048: without, with |
| --- | --- | --- |
| Poll at most every 150, 400 or 1,000 us (quiet machine) | 15.6; 14.2, 13.4, 13.9 | 53.9; 53.1, 53.4, 56.7 |
| Two partners instead of five (quiet machine) | 13.4, 14.8 | 53.4, 52.0 |
| One batch in flight for each link | 15.8, 14.1 | 53.1, 54.8 |
| CUBIC instead of BBR | 15.8, 15.4 | 53.1, 58.8 (59.5 in another run without) |
| jemalloc or tcmalloc instead of mimalloc, two runs each | | 68.9, 66.1; 61.1, 67.7; 69.4, 61.1 |
| Each node pinned to a core, two runs each | | 52.0, 56.5; 39.6, 41.4 |

The first row was my main hope. In a closed loop, a longer interval does not enlarge the batches
much: the same 128 operations are spread over the same sockets, and only move more slowly. Throughput
fell from 90,000 to 27,000 ops/s for no saving.

## Why 128 concurrent operations is the hard case

An operation takes about six hops on average. Six nodes and four load threads have 78 directed
socket ends, so 128 operations put about two messages in each send, and an operation pays for about
three sends with their wakeups. Valkey's three primaries have 30, its reads take two hops because it
confirms nothing, and its trades never leave a shard. Closing that gap means fewer hops (leases, which
trust a clock) or holding replies until a whole round ends, which trades latency for CPU. The
late-trade ratio comes first, so the second was not built.

## Each change's own gain

Each commit against its parent: 6 nodes, 500,000 accounts, 100 B values. Thousands of operations per
server CPU-second; median (range) of five alternating 2 s runs, at a load average of 8 to 16. Every
pair of ranges overlaps, so the medians only indicate the gains.

| Change | 128 concurrent | 2,048 concurrent |
| --- | --- | --- |
| Prefetch buckets and records (`14c6b22`) | 13.6 (12.9-14.5) to 14.2 (13.7-14.3) | 43.4 (40.6-52.0) to 49.7 (48.6-53.6) |
| Unconfirmed reads in a trade (`a84c490`) | 14.7 (13.3-15.3) to 15.1 (13.6-18.0) | 48.8 (46.9-54.3) to 54.3 (49.9-56.9) |
| Prefetch prepared writes and outcomes (`cb3b050`) | 15.1 (13.6-18.0) to 15.3 (14.2-15.6) | 54.3 (49.9-56.9) to 59.9 (53.4-64.2) |

At 128, unconfirmed reads lowered the segments of an operation from 3.95 to 3.80, and its syncs from
0.160 to 0.141. On an idle machine, all changes since the baseline `17529c8` together gain 13% at 128
and 16% at 2,048.
