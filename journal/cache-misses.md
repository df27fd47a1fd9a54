# Cache misses in a node's user time

## Problem

At 2,048 concurrent operations, 0.1.0 spent 5 to 7 of its 10 to 12 us per operation in user code.
[The first round](cpu-per-operation.md) had added a prefetcher, yet `perf annotate` still showed 76
to 90% of some functions on one load: the first field of a bucket that had just been prefetched.

The disassembly had no such prefetch. GCC 12 concludes that a function which only calls
`__builtin_prefetch` has no effect, and deletes the calls to it, so `PrefetchBucket` had never run.
`PrefetchBytes` now contains an empty `asm volatile`. (The message of `e4ffdfe` also names the
client's prefetches. That is wrong: they were inlined, and had survived.)

## What a miss costs

A pointer chase over random cache lines on the 32-vCPU virtual machine, one run, in ns per line:

| Working set | Dependent loads | Prefetched in groups of 16 |
| --- | --- | --- |
| 0.5 MB | 5 | 3 |
| 8 MB | 193 | 26 |
| 128 MB | 357 | 33 |
| 128 MB in huge pages | 205 | 27 |

So there is no usable cache beyond the 1 MB L2, and that keeps data only briefly: even the 16 KB of
the heat tracker missed. An average operation causes about five requests, log entries or commit
messages, each milliseconds after the previous one. I stopped trying to keep per-bucket state in the
cache. Everything is assumed to be cold, and must be either prefetched or contiguous.

## Allocations and copies

Counted on the nodes by a preloaded library, with 100 B values, for both copies together. One run of
each kind of operation; a trade includes its reads and retries.

| | Read | Write | Trade |
| --- | --- | --- | --- |
| Calls to the allocator in 0.1.0 | 2.01 | 1.16 | 31.8 |
| With packed waiters | 0.01 | 0.17 | 24.6 |
| With the block cache as well, and the later changes | 0.00 | 0.12 | 2.3 |
| Bytes passed to `memcpy` and `memmove` in 0.1.0 | 316 | 1,207 | 6,554 |
| The same afterwards | 326 | 1,212 | 7,863 |

I had planned to copy values fewer times. All copies together were under 2% of a node's time with
these values and about 4% with the main job's, spread over many call sites, so they stayed. An
allocation was expensive only for its misses: one for the next free block, and one when the object
was read again a few milliseconds later.

## Method

Runs in turn were useless: while the host was busy, one binary gave 73,000 and 124,500 operations per
CPU-second within five minutes. The figures below come from two or three clusters that ran **at the
same time** on one machine, with the same load generator. That shares the noise, although two equal
binaries still differed by 5% once. Six nodes each, 100 B values, versioned trades, 2,048 concurrent
operations, 3 s. Each cell lists every run.

## Each change's own gain

| Change | User time per operation, % | Operations per CPU-second, % |
| --- | --- | --- |
| Keep the prefetches (`e4ffdfe`) | -9, -3, +1 | +4, +1, -1 |
| Pack commit callbacks and replies into the batch (`b7c8bc8`) | -15, -5, -1 | +10, +4, 0 |
| A last-in, first-out cache in `operator new` (`eee9f12`) | -4, -1, +1 | +3, +3, +1 |
| One prefetch step for each dependent load, votes included (`dede8e1`) | -6, -2, -1 | +4, +2, 0 |
| One buffer reservation for each message (`63f8b41`) | -10, -4 | +4, +3 |
| Whole values prefetched, records overwritten in their size class (`a6f5ff3`) | -3, 0 | +1, -8 |
| Prefetch for messages to the node itself (`8f6c7ba`) | -9, -1, +6 | +5, -2, -2 |
| Huge pages for the allocator's first segment, measured through its environment variable | -12, -7, -5 | +4, +2, +1 |
| That in the code, with hashed locks, the array of primaries and a log prefetch (`dc0912f`) | -11, -4, +6 | +6, +4, -2 |
| The result log grows by a quarter (`67430d6`) | -6, -5, 0, +1 | +5, +5, +3, 0 |

Most rows are near the noise, and `a6f5ff3` and `8f6c7ba` show no gain in these runs. The first is
meant for large values, which this workload lacks. The second halved the share of the table lookup in
the profile, from 1.75 to 0.77%. `67430d6` also saves 2 B for each key after a bulk load. The huge
pages of the first segment add about 4 MB to an idle node.

## All changes together

0.1.0 against `67430d6`, each with its own load generator, alone and in turn on an idle machine; median
(range) of three 3 s runs. The newer commit also has the [new table](memory.md),
[parallel confirmation](read-confirmation.md) and huge pages, so not all of the gain is from this entry.

| Values | Version | 1,000 ops per server CPU-second | User time, us | Kernel time, us |
| --- | --- | --- | --- | --- |
| 100 B | 0.1.0 | 98.5 (80.1-101.4) | 5.2 (5.1-7.0) | 5.0 (4.8-5.5) |
| 100 B | `67430d6` | 127.4 (119.2-130.1) | 4.2 (3.8-4.3) | 3.9 (3.7-4.1) |
| Main job | 0.1.0 | 67.9 (57.9-72.7) | 8.3 (7.9-9.8) | 6.4 (5.9-7.4) |
| Main job | `67430d6` | 103.3 (95.6-104.0) | 5.2 (5.1-6.3) | 4.4 (4.1-4.6) |

The goal was to halve the user time, and on an idle machine it fell by 19% and 37%. The gain grows
with the competition for caches and memory: 38 and 39% beside two other clusters, and 47 and 49% on a
machine with a load average of 25.

At saturation (16 nodes, 12 load threads, 24,000 concurrent operations, the main job's values) the
rate is 1,030,000 ops/s (1,021,000-1,089,000), with 10 to 16% of the trades late. One run of 0.1.0 on
another idle machine gave 749,000. These runs write 1.3 GB/s and end before the first compaction.

## What did not help

| Attempt | Operations per CPU-second, % | Remark |
| --- | --- | --- |
| Read all ready sockets, then prefetch for them together (`ef6e59c`, reverted) | +2, 0, -2, -3, -6 | See below |
| Link-time optimization | +1, 0 | It found two classes named `MapPublisher` (`898952c`) |
| `-O3` for the node's modules | +2, -2 | |
| Profile-guided optimization | +14, +12, +7, 0, 0, 0, -2 | The first two runs were convincing, and did not repeat |
| 2,048 buckets instead of 16,384 | -17, -18 | Mostly kernel time |
| tcmalloc instead of the block cache | Not compared | Its share of the profile was equal, 3% against mimalloc's 6%. `--huge-pages` needs mimalloc |

The first row was my main hope. I took the stalls in the prefetcher for latency that a larger group
would hide. But over 90% of their samples are on the prefetch instruction itself, which suggests that
it waits for the page walk, and a larger group has just as many of those. There were no hardware
counters to confirm it.

Fewer buckets had gained 13% in 0.1.0. Now they lose, probably because a read then finds an
uncommitted entry in its bucket more often and must wait for a batch. The default stays.

The three compiler rows agree with the profile: the time is in memory, not in instructions.

## What remains

The kernel now has about half of a node's time at this concurrency. In user code the largest item is
the table's slot and record, about 6% of the total, and no other function exceeds 1.3%. At saturation
many buckets have several prepared writes. Only the first node of each tree is prefetched, and the
others cost about 4%.

Decoding is about 4%. Copying the decoder into registers for each struct did not make a microbenchmark
faster (14 against 10 ns for an operation), so the codec is unchanged.
