# What each kind of event costs a node

## Problem

The goal was 8 us of user code for each operation of the [reference run](reference-run.md), from 14.7. **That was missed.** The changes below and the
[profile-guided build](profile-guided-build.md) save about a tenth together. [Counting instructions](instruction-count.md) had suggested that only fewer
events could do more, so this entry measures the most that removing each kind could save.

## Method

Two pinned nodes, each with the reference run's 4,096 copies and 1,000 clients, 600,000 accounts, 50,000-65,000 ops/s, on a shared machine. One program
switches between its variants every 100 ms, by the monotonic clock, and `perf` samples are assigned by their time. Five equal variants differed by up to 3%,
where two runs differ by 30%. A variant may give wrong answers; it only bounds a gain.

## Where the time is

One run at 65,000 ops/s, in us for each operation, grouped by the names of functions. With every commit at its home, another run had 15.4 us in all, in similar shares.

| Part | us | Part | us |
| --- | --- | --- | --- |
| Channels, datagrams, polls, timers and clocks | 3.9 | Transactions and evaluation | 1.3 |
| Prefetching, mostly waits for page walks | 1.8 | Decoding, encoding and hashing | 1.4 |
| Replication and the log | 1.4 | Allocation and copying | 1.3 |
| The bucket's state | 1.1 | Sessions, and the rest | 1.0 |

## Bounds

| Variant | User time, %, every run | Decision |
| --- | --- | --- |
| A one-round commit leaves no outcome: no announcement, acknowledgement or entry that forgets | -10, -12 | Not built; see below |
| No stored results | -4, -5 | Needed. A tail inside the bucket would save perhaps half |
| No undo records | -6, 0 | Needed |
| No prefetcher | +33, +35 | |
| No prefetch of the result log's end; of whole values; of the allocator's next block | 0; +2; +1 | Within the noise, so they stay |
| One reading of the wall clock for each iteration | -5, -2 | Not built. It must follow each receive to be right, and the gain is near the noise |
| No reading of the monotonic clock for time slices and deadlines | -1 | |
| An iteration's replies are queued, and their sessions prefetched together | -2, 0 | Kept: its functions fell by 0.17 us. Unlike `d6e529a1` it keeps the order of replies |

Stored results are now trimmed in every third sweep. That removes 2,700 of a reference node's 150,000 entries a second, by arithmetic; it was not measured.

## Huge pages end at the host

The heap has huge pages, but this virtual machine's host maps it in small ones, so the TLB holds 4 KiB entries either way. Dependent loads of one line in each of
1,000, 3,000 and 8,000 pages, which all fit the L2 cache, took 6, 18 and 56 ns with small pages and 7, 16 and 36 ns with huge ones. A write touches at least four cold
pages on each copy: its bucket, its slot, its record and its result log. Huge pages for the code would gain as little here.

## Forgetting outcomes in bulk

The outcomes are the largest removable cost. A bucket may forget a commit once the other buckets have resolved it durably, and that fact could travel for each pair of nodes:

1. About once a second, a node asks the primaries that its outcomes name.
2. Each confirms the epochs of all its buckets, waits for their commits, and answers with its map version and its few prepared attempts.
3. One entry for each bucket forgets the outcomes from before the question that the answers cover. The others take today's path.

A bucket would then hold about twenty outcomes, which need a packed queue, and an append to it costs what a stored result costs. That leaves about 7% of the user time, or 3% of a node,
for a second mechanism beside the one that two-phase commits and format 4 still need. On 200 nodes a pair shares about five outcomes a second, so the questions would save little.
Using the stored result as the record saves the append too, but a trim would have to turn unsettled results back into outcomes. Neither was built or modelled.

## What stands in the way

Without outcomes, stored results and undo records, 80% of the time would remain, which is 11-12 us of the 14.7. The rest is the same code running cold: between two uses of a path
the kernel sends and receives datagrams, and a node that shares its core with two others needs 22 us instead of 13. With clients that share packets it needs 8.5. So 8 us needs
fewer requests, or more of them in each iteration, and not fewer log entries.
