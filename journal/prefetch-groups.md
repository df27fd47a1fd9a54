# Prefetching in small groups, and busy links on UDP

## Problem

The goal is 300,000 ops/s on eight cores with a trade p99 within 10 ms. At that rate the [reference run](reference-run.md) had no slack, and often fell into an overload.
**The rate now holds, but the p99 is 15-19 ms, so the goal is missed.**

Profiles of `0f132aa3` at 300,000 offered, on a 32-core virtual machine (AMD Zen 3, 512 KiB of L2 cache for each core), and profiles by source line on a shared one showed three causes.

| Finding | Evidence |
| --- | --- |
| Lines missed the cache after their prefetch | The first load of a bucket, a slot, a record or a channel had 0.5-1% of the samples each. A group was a whole `recvmmsg`, or up to 512 items of each of 64 frames, at up to 50 lines each |
| A node became slower once it was behind | Past the input budget of 4 ms, 6,000-12,000 inputs a second were postponed. They were prefetched on arrival, and ran cold milliseconds later. User code had 62-63% of a core in the runs that kept up, and 66-73% in the others |
| Busy links used TCP | `sendto` and `recvfrom` had 6.5% of a core. A link has about 16 KiB in flight at this rate, which was the limit for datagrams |

So my first plan, to shrink structs and to change the compiler's options, was not the main gain. The [earlier prefetch over a whole batch](client-wakeups.md#prefetch-across-connections) was right for small batches only.

## Result

`0f132aa3` and the changes up to `591123bd` ran alternately, three times each, for 6 s at each rate after a warm-up of 4 s. The new program was built before a rebase; it had some changes to the feed, and none to admission.
The virtual CPUs waited for the host for 31, 35 and 5 s, and for 14, 2 and 12 s. Every audit was exact.

| Offered ops/s | Program | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades, % | Goodput, thousands | User code, % of a core |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000 | Old | 1.7, 1.7, 1.5 | 4.4, 5.4, 7.0 | 12, 15, 19 | 0 | 200 | 47, 48, 50 |
| | New | 1.5, 1.3, 1.6 | 6.6, 5.5, 4.6 | **29, 13, 131** | 0, 0, **2.5** | 200, 200, 198 | 47, 44, 46 |
| 250,000 | Old | 2.7, 3.0, 2.5 | 6.5, 11, 9.6 | 13, 45, 22 | 0, 0.014, 0 | 250 | 54, 58, 57 |
| | New | 2.3, 2.1, 2.3 | 5.5, 5.0, 5.4 | 15, 10.4, 10.8 | 0 | 250 | 51, 49, 50 |
| 300,000 | Old | 15, 32, 9.7 | 35, 84, 25 | 2,048, 2,506, 1,327 | 11, 42, 5.2 | 273, 205, 290 | 73, 73, 71 |
| | New | 3.8, 2.6, 3.4 | 9.2, 7.5, 7.9 | **19, 17, 15** | 0 | 300 | 59, 52, 57 |
| Closed loop of 3,000 | Old | 6.9, 6.3, 6.8 | 19, 17, 16 | 47, 38, 30 | Under 0.01 | 278, 319, 321 | 67, 64, 66 |
| | New | 5.3, 4.6, 5.2 | 17, 17, 20 | 37, 36, 92 | Under 0.01, twice; 0.8 | 325, 333, 258 | 65, 62, 61 |

The tails at 200,000 ops/s are worse in two runs, and were not traced. That phase follows the load of the accounts. In the first run writes were slow and reads were not, which suggests the disk; the third had a stall of both.
Two of the old program's runs at 250,000 had slow syncs, so that row overstates the gain in latency. The closed loop shows no gain beyond the noise.

## Each change's own gain

Two clusters of two nodes, with 1,000 clients each, ran a closed loop at the same time on a shared machine, and exchanged their cores every 250 ms. `perf` samples were divided by the operations.
A closed loop keeps the batches similar. Most rows are one run, and the machine was busy, so **a difference below about 5% is within the noise**. In the runs marked † the nodes were not the limit. Of three such runs the first two were on a starved machine, and show little.

| Change | User time, % | Other evidence |
| --- | --- | --- |
| Prefetch for 16 received segments at a time, and for 16 connections just before their flush (`d7d52266`, `6e9816a4`) | -16 | The first alone: -3†. The second alone: -8†, +1†, +5† |
| 8 segments instead of 32; 4 instead of 12 | -5; -2 | 8 was chosen |
| Prefetch for a batch's items in groups of 12, and keep up to 64 free blocks of a window (`bb1c6214`, `a501f344`) | 0 | Groups of 24 took 5% less than groups of 6, and were chosen. They also cover the items after the 512th |
| The next five rows together | -5 | |
| Up to 64 KiB of datagrams in flight between nodes (`af3b0762`) | -1†, 0†, -3† | Kernel time -7%, +5% and -7% in those runs |
| An acknowledgement does not touch the retained bytes (`30e0cf7a`) | | `PrefetchState` fell from 1.1 to 0.3% of the samples, and the flush's prefetch added 0.5 |
| Timers of 30 ms or more wait in an unsorted array (`fe4c2873`) | +8†, 0†, -5† | The timer queue fell from 1.4 to 1.3%. Its slots miss the cache as before |
| A channel's hot fields come first (`967df0a3`); records have their own heap (`5918ffd9`) | The heap: +1†, -28†, -5† | Allocation fell from 4.7 to 4.0% of the samples, and `Channel::OnData` from 0.9 to 0.5% |
| Postponed input is prefetched when it runs (`763ad48c`) | Not measured alone | It matters only past the input budget |
| The keys of resolved writes share the steps of the other keys | -2, -2 | Not in the reference run above |

The higher limit between nodes needs segmentation offload, no packet spacing, and no loss within 10 s. If UDP is suddenly blocked, a busy link now sends four times as much before it repairs over TCP, but waits no longer than the same 130 ms.

## Not kept

| Attempt | Result |
| --- | --- |
| Loads instead of prefetch instructions for a bucket's lines | -3% with large groups, and +3% with small ones |
| No prefetch of the allocator's next block | +2%†, +10%†, +4%† |
| Link-time optimization with `-fno-plt`, on the profile-guided build | -5%. The simulator would no longer run the program's machine code, and GCC 12 has [miscompiled this code](instruction-count.md#a-wrong-answer-from-the-compiler) before. One partially linked object for all programs would avoid that, at an estimated 4 CPU-minutes for each build; it was not built |
| BOLT; a tail of the result log inside the bucket; any change to TLS | Not tried |

## Where the time goes

At 300,000 ops/s, as means over the eight nodes. The old program was in an overload.

| | Old | New |
| --- | --- | --- |
| User + kernel time for each operation, us | 19 + 7-8 for each offered one | 16 + 11, 14 + 13, 15 + 11 |
| A loop iteration, us | 2,121, 1,414, 1,741 | 591, 296, 501 |
| Sends for each node, thousands a second | 16, 15, 18 | 45, 64, 50 |
| A request in the node, ms | 8.2, 27, 8.2 | 1.5, 1.1, 1.3 |
| A sync; a commit, ms | 1.3-9.0; 9-85 | 0.6-0.8; 1.6-2.1 |
| The load's cores, % busy | 84-86 | 76-81 |

A node turns each saved microsecond into shorter iterations and more sends, so its core stays full.

## What stands in the way

1. **The time outside the node.** A read takes 2.6-3.8 ms, of which the request spends a mean of about 1.3 ms in the node. A node affords about 50,000 sends a second, for 100 client threads and 7 other nodes, so by arithmetic a reply
   waits about 1 ms, and at most 2 ms, [for its turn](backlog-batching.md). The client then polls at an interval, on cores that are 80% busy. A trade has two such round trips, each the slowest of about three.
2. **User code**, at 14-16 us. The p99 is about 10.5 ms at 250,000 ops/s, so the goal needs about a sixth less CPU time again, or somewhat more.
3. **Page walks.** The prefetches of slots, records and result logs are the three largest lines, with 4% of a node. A prefetch retires only after its walk, and a small group overlaps few of them.
4. **The shared disk.** In some phases a sync took a mean of 1.8-2.6 ms instead of 0.6, and the p99 was then above 20 ms at any rate.
