# A node's instructions for each operation

## Problem

In the [reference run](reference-run.md), user code took half of a saturated node's 42 us per operation, and its
[profile](node-profile.md) was flat. The goal was to halve it. **That was missed:** the changes here save about a tenth, and a
profile-guided build would save nearly another. The prefetch over a batch of datagrams, which belongs to the transport, saved more than either.

[Earlier rounds](cache-misses.md) had concluded that the time is in memory and not in instructions, without hardware counters to
check it. Callgrind counted **43,000 instructions per operation**, so that was at most half of the truth.

## Method

All figures are from a shared 32-vCPU machine, on which one program's user time varied from 14 to 25 us within minutes.

- **Instructions:** two nodes under callgrind, 32 clients with one call each, the versioned mix, 8 s, one run. It needs
  `--io-uring-disk false`, `--failure-timeout-ms 1000`, and a preloaded `clone` that fails, since Valgrind cannot run the memory holder.
- **Time:** two clusters of two nodes run **at once on the same two cores**, each with 300,000 accounts and 1,000 clients at
  20,000-25,000 ops/s. `perf` samples the loops for 2.5 s, and the samples outside the kernel are divided by the operations.
  Below saturation the ratio of a pair repeats within about 3 points.

## Instructions saved

The four commits `d014f3b6` to `bce2a317`, measured on top of `b2d8f371`, and grouped by the names of functions.

| Functions | Before | After | Change |
| --- | --- | --- | --- |
| Encoding replies | 2,880 | 250 | GCC 12 compiled `std::ranges::copy` to a loop over single bytes |
| Decoding | 6,010 | 4,090 | One inlined function for each message, whose position stays in a register; a long varint is read as one word |
| Other encoding | 1,900 | 1,100 | Likewise |
| Comparing attempt IDs | 700 | 120 | It had packed six flags of each, in a loop |
| `LockMonitor` | 530 | 60 | An intrusive list through the prepared writes replaces a B-tree, which had cost 2% of the user time |
| Records and the key table | 2,260 | 1,460 | The header is parsed inline |
| Prepared writes, locks, outcomes | 3,070 | 2,330 | One pass takes the locks, and a decision is moved instead of copied |
| Prefetching | 3,100 | 2,640 | One lookup for a key's check and write |
| The rest | 22,700 | 22,640 | |
| **All** | **43,100** | **34,700** | |

## Time saved

| Change | User time, %, every pair | Decision |
| --- | --- | --- |
| Prefetch the connections and buckets of a whole `recvmmsg` (a variant of `036ea86c`; three nodes, in turn) | -20, -32, -20 | Kept, in the transport's form |
| The table above | -10, -8, -10, -7. In overload: -11, -17, -29 | Kept |
| Queue an iteration's replies, and prefetch their sessions together (`d6e529a1`) | -1, -7, -14, -2 | Reverted: another order of replies made admission refuse 46 calls of a closed loop in the simulator |
| 9 cache lines of a bucket for an entry and 6 for a read, instead of 11; a vote's attempt in steps (`c90df3ff`) | -2, -1, -1, -1, -2 | Kept |
| Link-time optimization, before the table above | -4, -5, 0, -2 | Not alone. GCC 12 crashes in it under mold |
| That with a profile, before the table above | -17, -17, -13, -19 | |
| The same after it (`03492215`); an earlier build of it | -7, -8, -9, -9; -13, -11, -10 | Reverted; see below |

With shared packets, in a closed loop of 1,024, the first three rows, with the transport's other changes since `b2d8f371`, gave -18, -11 and -9%.

`03492215` has the recipe, as `make profiled`: build ten modules with `-fprofile-generate` and without ccache, run the benchmark
for 13 s on three nodes, and build them with `-fprofile-use -fprofile-partial-training -flto` and the BFD linker. That took 2.5 minutes
on up to eight cores, after the other modules. It saves about 4% of a node's whole time. Every build would need a cluster, and the tests
would not run the program that users get, since no two profiles are equal. A committed profile would avoid both. But with ccache's
rewritten paths alone, GCC reported 196 missing profiles, so I expect such a file to decay without notice.

## A wrong answer from the compiler

With the inlined decoder, a test read `is_active == false` from a route whose bytes said true. GCC 12.2's early mod-ref pass recorded
the stores to all fields of the nested `Route` at the offset of the struct itself. The caller then kept the field's default value.
`-fdump-tree-modref1` shows it, the sanitizers find nothing, and `-fno-ipa-modref` removes the error. All GCC builds now have that flag,
because nothing limits the defect to this decoder. `MoveCatchUpScenario.MostEntriesAreSentWhileTheBucketServes` fails without it.

## The processor drops prefetches

Buckets missed the cache right after their prefetch. Objects at random in 256 MB, 12 lines each, in ns per object; one run:

| Objects in a group | No prefetch: use | Prefetches: issue, use | Loads instead: issue, use |
| --- | --- | --- | --- |
| 4 | 1,189 | 60, 45 | 136, 37 |
| 16 | 1,186 | 37, 85 | 87, 37 |
| 64 | 1,124 | 36, 137 | 87, 62 |

So a large group loses some lines, and loads, which lose none, cost as much. A line takes 7-10 ns at best, and an operation
prefetches roughly 200. Only fewer lines help.

## What stands in the way

At 28,000 ops/s for each node, user code takes 14.7 us in over 800 functions. `memmove` has 4%, and no other function more than 3.4%.

| Cause | Size |
| --- | --- |
| Events | An average operation is 2.6 requests, 4 applications of a log entry, and 0.8 decisions or their acknowledgements. Each takes about 2,000-5,000 instructions. A one-round trade applies three entries to six copies, and the third only forgets an outcome |
| Prefetch instructions that wait for a page walk or for memory | About 2 us. The largest item is the end of each bucket's result log |
| Transport, timers and channels | About a sixth of the instructions |

The [proposal](node-profile.md#proposal-passes-over-a-batch) would not halve this either, by the same counts. The prefetcher's second
decoding is 2,300 instructions with its bookkeeping, the primary's decoding of its own entries about 600, all hashing of keys 650,
and the three maps of a bucket about 1,400 with all allocations: 14% together. None of those was built. The prototype's 0.9 us has
no undo records, stored results, outcomes, memory accounts or retransmission. A factor of two needs fewer events, such as one entry
that forgets many outcomes, or the single request of a scripted trade.
