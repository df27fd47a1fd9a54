# RESP front end: ordered pipelines that are still fast

## Problem

Pipelined commands must take effect in order, also as other clients see them, but their keys are in
different buckets. Running one at a time costs a synced round trip per write: about 900 `SET`/s
for one connection, however deep its pipeline.

## Options

| Option | Keeps order? | Verdict |
| --- | --- | --- |
| Serial: one command at a time | Yes | The fallback (`--max-merged-commands 1`) |
| Send everything concurrently | No: `SET data; SET flag` can become visible flag first | Not built |
| Per-key ordering | Only on each key | Opt-in (`CLIENT ORDERING KEY`, `--order-by-key`) |
| Merge runs of reads, and runs of writes, into one transaction each | Yes: one instant, operations in order | **Default** |
| Also merge reads with writes | Yes | Off (`--merge-reads-with-writes`): it locks the keys read |

Commands per second from `bench/resp_benchmark.py`, through one gateway to 4 nodes, with 100 B
values and 100,000 keys. "1 x 16" is connections x pipeline depth. The merge limit was 256. Each
cell is one run of about 2 s on a 32-core machine that other jobs kept at a load average of 19-31,
so differences under 2x mean nothing.

| Workload | Serial | Merged runs | Per-key ordering | Reads merged with writes |
| --- | --- | --- | --- | --- |
| `SET`, 1 x 16 | 727 | 4,173 | 5,188 | |
| `SET`, 1 x 256 | 937 | 44,997 | 42,570 | |
| `SET`, 50 x 16 | 28,482 | 149,337 | 79,172 | |
| `GET`, 1 x 16 | 3,003 | 14,962 | 18,257 | |
| `GET`, 1 x 256 | 2,909 | 120,797 | 90,139 | |
| `GET`, 50 x 16 | 68,608 | 94,690 | 102,333 | |
| `INCR` of one key, 1 x 256 | 1,219 | 56,209 | 100,421 | |
| Random `GET`/`SET` mix, one endless pipeline | 1,257 | 1,332 | 60,685 | 62,230 |

A wrong guess: I expected merging to lose at 50 x 16, because a two-phase commit writes more
records than single writes do, and a multi-bucket read takes two passes. It lost on neither.

A bulk load (`redis-cli --pipe`) has one group in flight, so the group size sets its rate. Two runs
each: 13,864 and 15,763/s with a limit of 64; 49,912 and 49,923 with 256; 83,164 and 79,370 with
1,024. The default is now 1,024, which is also the size of a connection's queue.

## Rules for merging, and why

- **A failure splits the group.** A merged call is a single attempt that applies wholly or not at
  all. After an error the failing command runs alone; after a conflict the group size is halved,
  and it grows by a quarter per success. 1,798 splits occurred in the whole "merged runs" column.
- **A key that the group only reads is never locked.** Otherwise
  `GET a; SET b` would lock `a`, and another client's write of `a` could return false although no
  two writes overlap. For the same reason a merged read never uses the client's locking fallback.
- **`GETV` and `WATCH` never join writes.** In `SET k 1; GETV k; SET k 2` both writes would get one
  version, and a later `CHECK k VERSION` would accept a stale value.
- **A `MULTI` block with `WATCH`, `TXN.ID` or `TXN.NORETRY` runs alone.** Each depends on the outcome
  of its own call. Other blocks merge like any command.

The costs: if a merged write ends `-UNKNOWN`, every write in it does, and a merged write holds its
locks for a round trip, as `MSET` does.

## Pipelined MULTI blocks

Version 0.1.0 ran each block alone, so as not to widen the lock sets of trades on hot keys. Nobody
had timed it, and it was the worst gap by far: 268 blocks per second on a loaded machine, against
Valkey's 59,000. A client that multiplexes its callers over one connection sends exactly this.

Two-key transfers per second through one of 6 nodes on an idle 32-core machine, median (range) of
three alternating runs. There are 10 hot keys.

| Pipelines | Alone | Merged |
| --- | --- | --- |
| 1 | 893 (891-972) | 48,600 (46,600-55,100) |
| 8, with a hot key in 5% of the blocks | 4,350 (4,310-4,370) | 35,000 (33,200-39,000) |
| 8, with a hot key in every block | 4,050 (4,040-4,210) | 8,600 (7,600-10,000) |

The fear was justified, though. A group has one home, so it locks its other hot keys. Beside one
endless pipeline, another client's `INCR` of a hot key took this long (one run, load average 14):

| Blocks with a hot key | Alone: p50, p99 | Merged: p50, p99 |
| --- | --- | --- |
| 5% | 0.8 ms, 2.1 ms | 2.9 ms, 7.1 ms |
| All | 0.9 ms, 2.6 ms | 5.4 ms, 43 ms |

None failed; [below](#a-hot-key-beside-a-pipeline) is what reduced it. I merge, because the
same commands without `MULTI` always did, and a client can opt out with `CLIENT ORDERING KEY`, or a
server with `--max-merged-commands 1`.

## Copies and allocations

Measured in the same runs, or by a loop around the parser:

| Change | Gain |
| --- | --- |
| The next reply in order is encoded into the socket's buffer, which saves two copies | `GET` of 1 MB: 1,331 (1,239-1,352) to 1,672 (1,611-1,864) per second |
| The queue holds two groups, so one is parsed while the other is in flight | Bulk load: 110k (88-112k) to 121k (116-129k) |
| Keys are moved, vectors reserved, and no validated group is tried without three runs of writes | None measurable |
| An inline word is copied in one step | An inline `SET` parses in 150 ns, not 716 |
| A large argument is allocated once | 1 MB parses in 22 us, not 39 |
| A fast path for length headers | About 20% of the parser, but 0.3% of an `MGET`. Not kept |

A value of 1 MB is still copied five times in the front end's process (twice by the kernel, then
into the input buffer, the result and the output), and once more as that input buffer grows. Valkey
only sends it.

## Mixed pipelines

With reads and writes alternating at random, runs average two commands and merging gains nothing.
I considered reading before and after one merged write instead of locking. If the two reads differ,
the writes have applied and the value at their commit point is unknown, so no correct reply exists.
I concluded that the 45x gain needs weaker ordering or read locks. That was wrong: the server can
validate the reads before it commits. See [unlocked-reads.md](unlocked-reads.md); the figures on
this page are from before that change.

## Replying within 3 s

A fixed deadline from arrival refuses the tail of a long pipeline in a healthy cluster. A fresh
timeout per command makes an outage last 2.5 s per queued command. So a command has 2.5 s from its
arrival, and a late one still gets 300 ms until some call on the connection times out. From then on
the queue is refused, and so is the input that waited in the socket behind it (for 150 ms). On real
processes with both copies paused, 5,000 pipelined commands were answered within the bound. In a
healthy cluster a pipeline may take longer than 3 s in total while its replies keep coming.

A refused transaction with a `TXN.ID` gets `-UNKNOWN`, not `-TRYAGAIN`, since an earlier send of
the token may have applied.

## The first comparison with Valkey

The default settings through a node's own RESP port, against one Valkey 9.1 with
`appendfsync always` and no replica. The load average was 51-96, so this shows only orders of
magnitude.

| Workload | pairkv | Valkey |
| --- | --- | --- |
| Bulk load | 36,414 | 49,433 |
| Mixed pipeline | 2,012 | 65,574 |
| `SET`, 1 x 1 / 50 x 1 / 50 x 16 | 642 / 11,133 / 43,537 | 515 / 7,790 / 44,887 |
| `GET`, 1 x 1 / 50 x 1 / 50 x 16 | 5,527 / 23,882 / 58,321 | 28,999 / 41,193 / 239,157 |
| `GET`, 1 x 256 | 69,554 | 1,020,143 |
| `MGET` / `MSET` of 10 keys, 50 x 1 | 5,639 / 3,884 | 27,376 / 4,978 |
| `SET` / `GET` of 1 MB, 4 x 1 | 167 / 792 | 89 / 1,201 |

Writes are comparable. Reads trail, because each goes to a primary, is confirmed by its backup, and
is repeated if it spans buckets. A gateway saturated one core at 213,000 `GET`/s (50 x 16) with a
flat profile: the largest entries were a kernel spin lock (11%), allocation (7%) and
`Dispatcher::OnReply` (6%). With 16,384 buckets and 100,000 keys, `DBSIZE` took 87 ms and
`redis-cli --scan` 3.3 s.

## Against Valkey, after one-pass reads and merged blocks

`bench/resp_benchmark.py` at d65bbb0 on an idle 32-core machine: median (range) of three alternating
runs of about 1 s, per second. pairkv is one of six nodes, with two copies; Valkey is one process with
`appendfsync always` and no replica. Workloads without writers read keys that nobody changes, which
is the best case for [one-pass reads](multi-key-reads.md).

| Workload | pairkv | Valkey | Ratio |
| --- | --- | --- | --- |
| `SET`, 50 x 1 | 34.2k (27.4-34.7k) | 39.4k (35.3-45.0k) | 0.87 |
| `SET`, 50 x 16 | 174k (152-194k) | 307k (210-333k) | 0.57 |
| `GET`, 1 x 1 | 4,222 (3,697-4,455) | 8,313 (7,852-8,653) | 0.51 |
| `GET`, 50 x 1 | 55.7k (49.1-63.7k) | 51.8k (51.6-78.3k) | 1.07 |
| `GET`, 50 x 16 | 335k (322-384k) | 715k (681-742k) | 0.47 |
| `GET`, 50 x 16, through a gateway | 378k (337-471k) | 715k (681-742k) | 0.53 |
| `GET`, 1 x 4,096 | 542k (469-626k) | 914k (808-1,134k) | 0.59 |
| `MGET` of 2, 50 x 1 | 43.3k (41.4-43.8k) | 63.9k (63.1-74.1k) | 0.68 |
| `MGET` of 10, 50 x 1 | 31.7k (27.1-33.8k) | 56.8k (56.1-58.2k) | 0.56 |
| `MGET` of 10, 50 x 1, through a gateway | 41.2k (38.1-43.8k) | 56.8k (56.1-58.2k) | 0.73 |
| `MGET` of 10, 50 x 1, with writers | 12.6k (12.6-13.8k) | 24.9k (22.7-31.0k) | 0.51 |
| `MGET` of 100, 4 x 1 | 5,000 (4,424-5,222) | 14.1k (12.6-14.5k) | 0.35 |
| `MGET` of 1,000, 1 x 1 | 653 (610-689) | 1,005 (956-1,191) | 0.65 |
| `MSET` of 2, 50 x 1 | 22.8k (21.1-24.1k) | 37.1k (35.0-40.3k) | 0.62 |
| `MSET` of 10, 50 x 1 | 16.9k (14.8-17.4k) | 27.8k (23.7-29.4k) | 0.61 |
| `MSET` of 100, 4 x 1 | 1,214 (1,122-1,251) | 2,850 (2,382-2,878) | 0.43 |
| `MSET` of 1,000, 1 x 1 | 221 (194-233) | 408 (385-431) | 0.54 |
| `HSET` of 1,000 fields, 4 x 1 | 552 (515-656) | 904 (704-1,040) | 0.61 |
| `HGETALL` of 1,000 fields, 4 x 1 | 3,077 (2,905-3,482) | 3,497 (2,690-4,064) | 0.88 |
| `SET` of 1 MB, 4 x 1 | 649 (632-694) | 713 (667-750) | 0.91 |
| `GET` of 1 MB, 4 x 1 | 1,567 (1,468-1,683) | 2,979 (2,309-3,238) | 0.53 |
| Bulk load, one pipeline | 156k (152-158k) | 169k (127-177k) | 0.92 |
| `GET` and `SET` mixed, one pipeline | 68.8k (67.0-72.9k) | 250k (234-269k) | 0.28 |
| `MULTI` transfers, one pipeline | 51.6k (48.4-63.2k) | 102k (99-105k) | 0.51 |
| `MULTI` transfers, 16 x 1 | 7,281 (7,154-7,717) | 17.4k (15.3-17.8k) | 0.42 |
| The same with `CHECK` | 7,057 (6,740-7,544) | | |
| Trades with `WATCH`, 16 x 1 | 4,439 (4,110-4,711) | 9,148 (7,338-9,756) | 0.49 |

The worst gaps were then the mixed pipeline and `MGET` of 100 keys. See
[unlocked-reads.md](unlocked-reads.md#a-bucket-that-is-read-and-written) and
[multi-key-reads.md](multi-key-reads.md#one-request-for-each-node).

## A hot key beside a pipeline

A group holds its locks for most of its 5 ms cycle. The other client's timed retries find the key
locked many times in a row, and its backoff grows to eight round trips. `hot key p99` in the benchmark
measures this with a hot key in every block.

| Option | Result |
| --- | --- |
| One hot key in each group, as its home | Not built: it is the old rate of one block for each round trip |
| A pause after each large group | Not built: every pipeline would pay, even without another writer |
| The client reads the key, which waits for the lock, and then retries (f438c24) | p99 31 ms (21-32), against 23 ms (20-44) before. Reverted |
| The same after every conflict (`kWaitForUnlock`, f9d50e8) | 29 ms (28-35) |
| **The retry of a one-bucket write waits at the node, for at most 40 ms** | 8.1 ms (7.9-8.9), in later runs; Valkey 7.3 ms (5.4-7.3) |

On a loaded machine the client's wait had halved the p99, and I believed it. But the read's
confirmation and the retry take more hops than the next group's prepare, so the retry loses the race,
and more often once the pipeline is faster. The first version also let the read outlast the deadline,
which a scenario caught: a call with a token could no longer store its conflict.

A waiter at the node runs at the release, so there is no race. Its first attempt still fails at once,
and a call without retries never waits. A transaction across buckets does not wait, because it holds
locks meanwhile and two of them could wait for each other. It keeps the old latency beside such a
pipeline.

An older node refuses the waiting request, so every second retry is an ordinary one. The audit found
that a call with a token took that refusal for a lock on its token, and repeated it for 2.25 s.

## Smaller changes

Per second on an idle 32-core machine, median (range) of three alternating runs.

| Change | Gain |
| --- | --- |
| A reply that needs no call (`OK`, `QUEUED`) is appended to the previous queue entry. A group of blocks used to fill the queue, so the next one was not parsed meanwhile. Measured together with a bitmap of active buckets, and hashing written keys only if a read follows | A pipeline of 50,000 blocks: 63k (62-70k) at the start of this work, 98k (97-103k) after. Mixed pipe: 114k (108-125k) to 127k (117-128k). None for 2,000 blocks or the bulk load |
| `SCAN` sizes its first round by the previous call | Keys with `COUNT 10`: 25.3k (25.1-26.6k) to 33.5k (31.2-39.0k) |
| A merged group may commit in one round | Not measured by itself |
| Also merge two writes, which one round makes faster (60c9abc) | None on mixed pipelines of 4. With the client's wait above, 8 pipelines on 10 hot keys fell from 9,200 to 5,100; the pair locks a hot key. Reverted, and [restored later](pipelines-on-hot-keys.md) |
| Move a group's operations, and keep an encoded copy for a split (f9d50e8) | None: bulk load 142k (127-161k) against 157k (129-171k), six runs. Reverted |
| The front end confirms every read in parallel, at any load (f9d50e8) | `MGET` of 2: 41k (32-42k) to 47k (36-55k); `GET`, 1 x 1: none. Reverted: in a large cluster it doubles the front end's packets |

I left the `GET` of 1 MB alone. The kernel takes 67% of the front end's time, because it receives and
sends each value, and the two copies that could go are an estimated 12%.

## Against Valkey, after batched reads

The same method as above, at 2943161. The rows from `SCAN` on had not been timed before.

| Workload | pairkv | Valkey | Ratio |
| --- | --- | --- | --- |
| `SET`, 50 x 1 | 34.9k (32.4-35.7k) | 35.9k (33.8-36.6k) | 0.97 |
| `SET`, 50 x 16 | 172k (169-178k) | 288k (269-304k) | 0.60 |
| `GET`, 50 x 1 | 53.6k (53.4-55.9k) | 63.5k (63.1-71.0k) | 0.85 |
| `GET`, 50 x 16 | 474k (398-478k) | 702k (701-743k) | 0.68 |
| `MGET` of 10, 50 x 1 | 43.3k (42.2-44.0k) | 62.3k (51.7-64.5k) | 0.70 |
| `MGET` of 100, 4 x 1 | 6,527 (6,211-6,698) | 12.4k (11.2-14.0k) | 0.52 |
| `MSET` of 10, 50 x 1 | 16.2k (15.1-16.7k) | 27.2k (25.0-29.4k) | 0.59 |
| `HSET` of 1,000 fields, 4 x 1 | 554 (542-578) | 922 (868-1,118) | 0.60 |
| `HGETALL` of 1,000 fields, 4 x 1 | 2,947 (2,567-3,016) | 3,195 (2,583-3,937) | 0.92 |
| `SET` of 1 MB, 4 x 1 | 450 (444-490) | 674 (615-746) | 0.67 |
| `GET` of 1 MB, 4 x 1 | 1,560 (1,348-1,567) | 3,135 (3,022-3,220) | 0.50 |
| Bulk load, one pipeline (six runs) | 178k (171-183k) | 176k (149-190k) | 1.01 |
| `GET` and `SET` mixed, one pipeline | 139k (139-150k) | 197k (174-243k) | 0.71 |
| `MULTI` transfers, one pipeline | 62.9k (59.3-78.9k) | 93.8k (76.7-106k) | 0.67 |
| `MULTI` transfers, 16 x 1 | 9,342 (7,858-10,508) | 15.4k (14.6-16.6k) | 0.61 |
| Trades with `WATCH`, 16 x 1 | 5,322 (5,302-5,603) | 8,442 (6,868-9,090) | 0.63 |
| `SCAN` with `COUNT 10`, keys | 45.8k (43.0-46.5k) | 61.9k (59.8-63.2k) | 0.74 |
| `GET`, 1,000 x 1 | 66.0k (55.8-68.2k) | 67.1k (53.4-69.1k) | 0.98 |
| `GET` and `SET` mixed, 1 x 16 | 6,949 (6,796-7,589) | 27.6k (25.4-30.2k) | 0.25 |
| `MULTI` transfers, 8 pipelines, 5% with a hot key | 38.4k (36.9-42.2k) | 150k (147-153k) | 0.26 |
| The same, all with one of 10 hot keys | 8,937 (7,546-11,006) | 111k (104-147k) | 0.08 |
| Trades with `WATCH` on one hot key, 16 x 1 | 414 (414-422) | 1,876 (1,820-1,920) | 0.22 |
| `HMGET` of 100 fields, 4 x 1 | 6,916 (6,863-7,469) | 30.7k (24.6-32.1k) | 0.23 |
| `DEL` of 10 absent keys, 50 x 1 | 15.7k (14.5-16.4k) | 67.8k (58.5-71.4k) | 0.23 |
| `DBSIZE`, 1 x 1 | 35 (29-41) | 8,734 (8,011-8,937) | 0.004 |

A restart with a million keys in each process took 1.51 s (1.47-1.52) until every bucket served, etcd
and the controllers included. Valkey took 1.18 s (1.14-1.52).

The gaps of several pipelines on hot keys have [their own entry](pipelines-on-hot-keys.md). The others
follow.

## DBSIZE and SCAN

`DBSIZE` asked each of the 16,384 buckets, and so did a `SCAN` of a nearly empty cluster.

| Option | Verdict |
| --- | --- |
| Add up the nodes' gauges | A replaced primary or a moving bucket is counted twice, or not at all |
| `kReadBuckets` with an item for each bucket | Exact, but 32,768 items for each call. Not built |
| A running count in each node | Constant time, but it must also track prepared, uncommitted and expired keys, on the write path. Not built |
| **Each node sums its buckets, and digests prove the coverage** | Chosen |

A node returns one sum of hashes over its primaries' buckets, and one over their epochs minus its
backups' epochs. If the totals match, every bucket had one primary whose backup was in the same epoch,
which is a [parallel confirmation](read-confirmation.md). A bucket with a prepared write, an uncommitted
entry or an expired key is listed instead, and asked as before. After a mismatch, as in a failover or
with an older node, all are. `SCAN` uses the list to skip empty buckets once it has met few keys.

That gave 930 calls per second instead of 31, and prefetching the buckets 1,500 (single runs on a loaded
machine). The rest is mostly each node's loop over its 5,500 copies.

## DEL of absent keys

This was [removed in 0.2.0](pipelines-on-hot-keys.md#what-020-kept-and-removed).

Across buckets it synced locks to delete nothing. While a connection's recent deletions have found no
key, the next one first reads whether any exists, and is then complete: a deletion of nothing is a
read. A wrong guess costs one read. A saturating counter ends the probes when they miss.

## Large values

`SET` of 1 MB had seemed to fall from 0.91x to 0.67x. With the logs on tmpfs, five alternating runs on
a loaded machine:

| Version | `SET` per second | CPU for each `SET`: front end; other nodes | The same for `GET` |
| --- | --- | --- | --- |
| 0.1.1 | 557 (432-645) | 1.3; 2.9 ms | 0.70; 0.77 ms |
| 0.1.2 | 524 (384-585) | 1.5; 3.3 ms | 0.70; 0.89 ms |

So 0.1.2 takes 15% more CPU time, which fits the records of the [datagram transport](scaling-packets.md):
each hop copies a value into a record, and about half of it out again. On a disk both versions write
3.0 to 3.5 MB for each `SET`, and the disk is the limit: they reached 225-316 and 249-318 per second.
On the idle machine the fall did not recur: 0.1.1 reached 470 (290-494), and 8ce268b 496 (471-511).

By the code, a value is copied this often outside the kernel:

| | Front end | Primary | Backup |
| --- | --- | --- | --- |
| `SET` | 5: argument, encoding, request, output, record | 9.5: input (2.5), mutation, entry, table, log, batch, output, record | 4.5: input (2.5), table, log |
| `GET` | 4.5: input (2.5), result, output | 4: result, commit waiter, output, record | |

One of the input's copies comes from its growth. Reserving the whole frame (b6a20b1)
left `memmove` at 26% of the front end's time in a `GET`, so I reverted it. Even without any copy that
would gain a third: the front end receives and sends each value, where Valkey only sends it.

## Gaps that are the protocol's

- **A `WATCH` loop on one key** commits 353 trades per second with 16 clients, and 369 with one (single
  runs). So the losers cost nothing, and taking turns in the front end could gain nothing. Each trade
  is a read and two syncs in a row. The native client overlaps them by reading uncommitted values,
  which a RESP client must not see.
- **A short mixed pipeline** takes two syncs and a read in a row, against one sync.
- **`HMGET` of 100 fields** with four callers waits for six hops instead of two. With 50 callers it
  reaches 0.46x (one run). The profile is flat: the largest entry outside the kernel is the search of
  the fields, with 7%. An operation for many fields would need a fallback for older nodes, and I
  estimate a gain of a third.
- **A pipeline in which 5% of the commands fail** ran at 0.05x (one run, load average 29). Each failure
  costs a failed group and at least two more calls. Keeping the group size after an error gained nothing.

## Against Valkey, after the group scheduler

The same method, at 8ce268b. Valkey was faster on several rows than in the previous table, so compare
versions only within one set of runs.

| Workload | pairkv | Valkey | Ratio |
| --- | --- | --- | --- |
| `SET`, 50 x 1 | 32.2k (30.1-34.7k) | 41.6k (32.1-45.4k) | 0.78 |
| `SET`, 50 x 16 | 197k (172-209k) | 296k (265-308k) | 0.67 |
| `GET`, 50 x 1 | 53.1k (44.5-54.8k) | 73.9k (50.3-80.4k) | 0.72 |
| `GET`, 50 x 16 | 456k (355-464k) | 820k (575-836k) | 0.56 |
| `MGET` of 10, 50 x 1 | 34.1k (33.7-44.9k) | 54.1k (49.7-64.7k) | 0.63 |
| `MGET` of 100, 4 x 1 | 5,935 (5,829-7,214) | 14.7k (11.6-17.4k) | 0.40 |
| `HSET` of 1,000 fields, 4 x 1 | 470 (406-573) | 808 (742-946) | 0.58 |
| `HMGET` of 100 fields, 4 x 1 | 5,814 (5,494-6,483) | 21.6k (21.0-27.0k) | 0.27 |
| `SET` of 1 MB, 4 x 1 | 496 (471-511) | 705 (692-775) | 0.70 |
| `GET` of 1 MB, 4 x 1 | 1,363 (1,356-1,444) | 2,398 (2,226-2,555) | 0.57 |
| Bulk load, one pipeline | 150k (144-156k) | 194k (164-208k) | 0.77 |
| `GET` and `SET` mixed, one pipeline | 122k (119-131k) | 280k (254-299k) | 0.43 |
| The same, 1 x 16 | 6,298 (6,211-6,836) | 30.8k (27.7-32.7k) | 0.20 |
| `SET` on Zipf keys, 8 x 64 | 65.9k (59.7-67.3k) | 260k (259-269k) | 0.25 |
| The same with 80% `GET` | 28.3k (27.7-29.8k) | 354k (340-387k) | 0.08 |
| `MULTI` transfers, one pipeline | 55.6k (53.3-64.0k) | 106k (101-123k) | 0.53 |
| 8 pipelines, 5% with a hot key | 68.1k (64.1-68.2k) | 172k (160-176k) | 0.40 |
| 8 pipelines, all with one of 10 hot keys | 76.0k (75.5-76.7k) | 147k (131-157k) | 0.52 |
| The same, 8 x 16 | 24.7k (24.1-27.7k) | 92.6k (76.2-93.1k) | 0.27 |
| The same, 8 x 256 through six nodes | 44.2k (39.1-47.5k) | 230k (175-242k) | 0.19 |
| `MSET` of 10 among 100 keys, 50 x 1 | 5,735 (5,614-6,680) | 29.3k (28.1-31.0k) | 0.20 |
| Trades with `WATCH` on one hot key, 16 x 1 | 396 (385-443) | 1,679 (1,647-1,702) | 0.24 |
| `DEL` of 10 absent keys, 50 x 1 | 36.9k (29.2-37.0k) | 57.5k (48.5-61.2k) | 0.64 |
| `DBSIZE`, 1 x 1 | 1,543 (1,493-1,773) | 7,656 (7,557-7,657) | 0.20 |
