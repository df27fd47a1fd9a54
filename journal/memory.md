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

## Measurements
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

## A long run
Three nodes, 100,000 accounts, 30,000 ops/s, in ten runs of 30 s (`bench/measure.py --details size`).

| After | Logs | Request results | Decisions | Resident memory |
| --- | --- | --- | --- | --- |
| 30 s | 764 MB | 252,732 | 19 | 508 MB |
| 90 s | 803 MB | 252,653 | 11 | 531 MB |
| 180 s | 803 MB | 252,536 | 11 | 537 MB |
| 300 s | 803 MB | 252,401 | 12 | 545 MB |

Logs and records are constant. Resident memory still rose by 8 MB in the last two minutes, and five
minutes cannot show where that ends.
