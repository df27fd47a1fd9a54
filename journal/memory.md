# Memory for each key

## Problem
A 20 B key with a 100 B value is one 128 B allocation, and the target is 150 B. In 0.1.0 each bucket
had an `absl::flat_hash_set`: 9 B for each slot, at a load factor between 7/16 and 7/8. All buckets
have about the same size, so all tables doubled together, and the node then missed the target.

## The table
Staggering the doublings can only mean doubling earlier, which raises the average. So `RecordSet` is a
table of its own: 8 B slots with the address and 19 bits of the hash, sorted by hash. The capacity need
not be a power of two, and growth reads no record, so it grows by at most a quarter. That is 9.3 to
11.6 B per key. Above 4,096 keys it splits into shards, which bounds one insertion's work. The order
also gives the cursor that [large buckets](large-buckets.md) need.

## The table alone
Two nodes, `pairkv bench --phase load --accounts N --value-bytes 100`, and the growth of one node's
resident memory from its empty 30 MB, 14 s after the load. One run each, in bytes per key.

| Keys | 0.1.0 (small pages) | Small pages | Huge pages (the default) |
| --- | --- | --- | --- |
| 1.0M | | | 150.8 |
| 2.0M | 153.2 | 141.1 | 148.5 |
| 3.0M | | | 149.0 |
| 4.0M | | | 149.3 |
| 4.6M | | 142.8 | 151.7, 152.5 |
| 5.0M, 5.2M | 147.0 | | 150.6 |
| 6.4M | 143 | 140.8 | 150.9 |
| 8.0M | 153 | 141.7 | |

The allocator never returns huge pages, so that column is the high-water mark. It includes the stored
replies of the load, which expire after 10 s: at 4.6M keys the heap had 128 B of records, 11 B of
slots and 10 B of those buffers per key. Later data reuses that memory. Huge pages are the default
nevertheless, because a killed process closes its sockets only after its memory is freed.

Steps on the way, at 5.0M keys with huge pages unless marked:

| Change | Bytes per key |
| --- | --- |
| The new table, filled to 13/16 | 154.2 (149.1 with small pages) |
| Slot arrays bypass the block cache of `operator new` | 151.4 |
| Filled to 7/8 | 1.7 and 0.8 less at 2.0M and 3.0M keys; no gain at 1.0M |

The first of these was 10 B above the expectation. A dump of the allocator's pages by size class
showed 20 MB in classes that every table had outgrown, with 0.25 MB in use in each: the few arrays
in the cache each kept a whole page. While tables move from one class to the next, the half-empty
pages of the old one still cost up to 3 B per key.

An early measurement of 0.1.0 gave 168 B and looked like a leak. It was taken while the replies were
still stored, and just above a doubling. `MIMALLOC_DECOMMIT_DELAY=0` never helped. Huge pages gave
0.1.0 no speed: 17.0k (16.1-18.1k) operations per CPU-second against 18.4k (17.2-19.8k) at a
concurrency of 128, and 84k (81-96k) against 93k (83-109k) at 2,048.

## Returning the request results

That column still missed the target, by the 10 B of expired results. Their pages were free, but they
lay between the records, in huge pages that mimalloc never returns. Results now have a heap of their
own, in an arena whose free pages do return (`src/cli/heap.cc`). The same method, both nodes of one
run, with the defaults:

| Keys | Before | Right after the load | 14 s later |
| --- | --- | --- | --- |
| 0.5M | | 158.2, 158.3 | 148.2, 148.4 |
| 1.0M | 149.2, 151.9 | 152.6, 154.6 | 144.5, 146.7 |
| 1.3M | | 152.8, 154.4 | 144.2, 145.8 |
| 2.0M | | 152.9 | 144.7, 144.8 |
| 3.0M | | 151.6 | 143.5, 146.0 |
| 4.6M | 148.8, 148.9 | 149.5, 150.0 | 142.1, 142.5 |
| 6.4M | | 149.3, 149.4 | 141.1, 141.2 |
| 8.0M | | 149.6, 150.1 | 142.0, 142.5 |

A dump by size class at 1.3M keys had 128 B of records and 10 B of slots per key, in pages that were
99% full. The rest is 5 to 14 MB in each node: the last huge page and the
[prefaulted](tail-latency.md#stalls-of-the-event-loop) one of both heaps, and buffers. So small tables
vary: earlier runs reached 149.8 B at 1.3M keys and 152.1 B at 0.5M. An empty node grew from 37 to 45 MB.

| Heap for the results | Share of `PrefetchSlots` in a node's time, at 2,048 concurrent operations |
| --- | --- |
| The default one, as before | 0.8-1.0% |
| Small pages (`a5d338f`) | 2.0-2.8% |
| Huge pages that may be split (`f299ff6`) | 1.3-1.5% |

Clusters that ran side by side gave these, and could not resolve the throughput. I had expected small
pages to be free, since the end of a result log is prefetched; the prefetch waits for the page walk.
The same commit keeps the buckets out of mimalloc's first segment, up to 14 MB of which had stayed in
small pages. That took `PrefetchBuckets` from 1.5-2.0% to 1.2%. Huge pages for the program's code
gained nothing.

The arena is 4 GiB of address space. The audit found that it counted against `ulimit -v`, so a node
with such a limit, or under strict overcommit, does without it.

## A long run
Three nodes, 100,000 accounts, 30,000 ops/s, in ten runs of 30 s (`bench/measure.py --details size`).

| After | Logs | Request results | Decisions | Resident memory |
| --- | --- | --- | --- | --- |
| 30 s | 739 MB | 290,158 | 49 | 614 MB |
| 90 s | 830 MB | 316,688 | 71 | 609 MB |
| 180 s | 847 MB | 464,758 | 68 | 627 MB |
| 240 s | 833 MB | 460,998 | 42 | 631 MB |
| 300 s | 923 MB | 457,502 | 49 | 631 MB |

This is `c1968ad` with 193 MB of live data. The logs vary up to 4.8 times that, with their spare and
released segments. The results stepped up once, when the machine's other load ended. The likely reason
is that more trades then took the one-round commit, which stores a result in each bucket. Version 0.1.0
stayed at 803 MB and 252,000 results, and its memory rose from 508 to 545 MB.
