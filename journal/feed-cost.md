# What the feed costs a node

## Problem
With the feed on, eight nodes carried [226,000-243,000 ops/s](feed-archive.md#on-eight-nodes) instead of 300,000, and a trade's p99 at 200,000 tripled. The target is
a loss of at most 10%.

## Profile
Three nodes with 2,048 primaries each, as eight have, on a shared machine whose rates were too noisy to compare. So the figures are the
samples that one node's profile gained with the feed on, as a share of its core, from single runs at 110,000-140,000 ops/s.

A bucket gets 17 records and 10 requests a second, so all its memory has left the cache at each use. I had guessed that the bytes were the cost. It was the misses.

| Cost | Change | Before | After |
| --- | --- | --- | --- |
| A Cord's size, read twice for every entry through two pointers | `BlockQueue` has the size and the free space in one line, which the prefetcher loads | 2.1% | 0.9% |
| The Cord's tree, for each append and range | A vector of blocks, which an image shares | 3.5% | 0.8% |
| Walking the request's buckets, and parsing records for a trim | Prefetches 4 items ahead, and a trim in every eighth request | 1.8% | Under 0.5% |
| Two temporary buffers for each record | Reused ones | 2.0% | No allocation |
| The undo records of a request's trims, 1.4 MB at once, regrew the blocks of the links' windows | Trims in slices of 64 KiB every 2 ms | 1.2% | Not isolated |
| Copies, mostly of cold bytes | One less for each record and each trim | 4.2% | 3.2-3.7% |

The first three rows are one commit (5b5d3f9d), so their shares are attributed by symbol. Acknowledged records now stay for up to 0.8 s longer, unless a quarter of the retention is used.

## On eight nodes
`bench/feed_cost.py --rates 200000 300000 --warm-up 2 --duration 3 --archive-directories /dev/shm /tmp`, on a 32-core machine that ran nothing else. After is 25b94c8e,
and before is that with these changes and the later ones to the feed reverted. Three alternating runs each; the phases are short.

| Archive | Program | 200,000: read p99, ms | Trade p99, ms | 300,000: goodput, thousands | Late trades | Lag p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| Feed off | Before | 5.4, 13, 3.7 | 13, 48, 10 | 300, 300, 300 | 0-0.04% | |
| | After | 5.1, 4.8, 4.4 | 13, 12, 12 | 300, 300, 300 | 0-0.03% | |
| In memory, like one on another host | Before | 17, 13, 12 | 35, 22, 22 | 260, 263, 268 | 15-17% | 0.62-0.95 |
| | After | 5.8, 6.0, 6.5 | 13, 14, 15 | 295, 283, 296 | 2.2-7.6% | 0.61-0.66 |
| On the nodes' disk | Before | 32, 14, 12 | 59, 23, 19 | 248, 250, 262 | 16-36% | 0.63-1.30 |
| | After | 14, 10, 13 | 30, 27, 30 | 283, 247, 290 | 4.3-35% | 0.58-0.98 |

The goodput is within 6% of 300,000 with the archive elsewhere. But **300,000 ops/s still makes trades late**, and the capacity with the feed off is above
300,000 and was not measured here, so the 10% are not shown. An archive on the nodes' disk still doubles the p99 at 200,000, which did not improve.

## What stands in the way
- A node answers for all its buckets in one callback of about 2 ms, and each answered bucket adds a confirmation to its link's next batch. Omitting those for
  stable buckets needs a new argument about restarted secondaries.
- The reply is copied twice before the socket, and a trim's bytes twice more into its undo record. Sharing the blocks would save at most the 3% of the last row.
- Near saturation the batches exceeded what the prefetcher looked at, and the functions that apply them took two to three times as long. That makes a small cost a cliff.
