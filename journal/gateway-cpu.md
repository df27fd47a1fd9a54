# CPU time of a gateway

## Problem

One gateway core carried about 30,000 operations per second of the main job. The goal was 100,000, or 10 us each.

## Roofline

An operation is 1.6 RESP requests: one for a read or a write, and about four for a versioned trade. With a pool, each request is one `recv` and one `send`.

| Profile of a saturated gateway | Pool, TCP | Pool, Unix socket | Multiplexed |
| --- | --- | --- | --- |
| Kernel | 53-57% | 44-53% | 23% |
| Of which `send` | 44% | | |
| Of which waking the receiver | 12-13% | 12% | 6% |

On loopback the sender also runs the receiver's TCP input, which is 30% by itself. Valkey shows the floor, since its own work for a `GET` is a fifth of its time: with 256 connections one core served 67,000-73,000
requests per second over TCP, and 133,000-160,000 over a Unix socket. So **a pool on TCP cannot exceed about 50,000 operations per second on that machine, even with no user code**, and on a Unix socket about 120,000.
Only requests that share system calls leave room for 100,000. I had planned to redesign the pipeline for the pool, and dropped that: it could have gained a third at most.

The user code is flat. Its largest entries are `memmove` and the allocator, with 4% and 8%, and then first accesses to a session, a task or a route.

## Changes

| Change | Gain by itself |
| --- | --- |
| `--resp-socket` | 32-44% with a pool; see the results |
| [Threads](gateway-threads.md) | A pool on three cores reached 82,000, where the nodes were saturated. One run |
| The parser reads a length in one pass, and a task is moved once less | Below the noise of the shared machine. The parser's share of the profile went from about 4.5% to 2.6% in an overload |
| Prefetching a session at its input and at its result (`09ca20f8`) | None: user code had 44% and 50% of the time, against 42% and 41%. Reverted |
| Huge pages | Within the noise. Not kept, because that memory never returns |
| `io_uring` for the sockets | Not tried again. It saves only the entry into the kernel, and cost CPU time in the nodes |

## Results

`bench/gateway.py` on a shared machine: four nodes, one gateway core, ten clients in a closed loop, three alternating runs. Thousands of operations per second.

| Clients | 8d9099d | Now |
| --- | --- | --- |
| Pool, TCP | 29.8, 32.5, 30.1 | 32.0, 30.6, 31.8 |
| Pool, Unix socket | | 42.1, 40.6, 45.7 |
| One connection each, with `CLIENT ORDERING KEY` | | 91.0, 54.9, 101.3 |

**The goal is missed for a pool, which gained nothing on TCP.** The last row is another workload and no gain: the gateway from before these changes reached 92 in one such run.

The same comparison with eight nodes on a 32-core machine gave 19.5-22.6 for 8d9099d, and only 7.5-8.4 now. Its host withheld about as much CPU time as it granted to the new runs, whose other figures
varied fourfold. I suspect the spinning of the eight nodes, but have not shown it. **It needs repeating on a quiet machine.** So does the unloaded guarded trade: a gateway added -0.2, 0.4 and 3.0 ms there, and 0.7-1.6 ms at 8d9099d.

It was repeated with eight nodes on a 32-core host, which withheld CPU time in the first two runs and none in the third. The nodes of each row are of the gateway's release.

| | Three runs |
| --- | --- |
| Pool, TCP, 8d9099d | 23.6, 24.3, 28.0 |
| Pool, TCP | 19.4, 28.1, 27.9 |
| Pool, Unix socket | 42.4, 46.3, 52.0 |
| One connection each, with `CLIENT ORDERING KEY` | 87.7, 70.7, 103.6 |
| Median of an unloaded guarded trade in ms: gateway with a token; native without | 1.08, 2.48, 0.92; 0.92, 2.88, 0.65 |

So a pool is as fast as at 8d9099d, and a gateway adds 0.27 ms on the quiet host. A new profile of a pool had 58% in the kernel, 44% in `send` alone. At 28,000 operations per second that is
21 us for 1.6 `recv` and 1.6 `send` calls, so the limit without any user code is 48,000. No user function had more than 1.9%.

### With faults

`bench/scripted_trades.py main`, 8 nodes with `--spin-us 0`, 8 default gateways, 1,000 clients, 2M accounts, 50,000 operations per second for 24 s, with a kill, a pause, a partition and an empty disk.
All six audits were exact. The host withheld a third of the CPU time in the first pair of runs.

| | Versioned | Scripted |
| --- | --- | --- |
| Late trades | 15%, 0.0013%, 0.0008% | 1.1%, 0.17%, 0% |
| Server CPU for each operation, us | 112, 144, 144 | 128, 140, 141 |
| Gateway CPU, us | 125, 115, 115 | 88, 88, 87 |

The 0.17% misses the goal of 0.01%, and is not traced. Saturated nodes still need more for scripts: 16.8 us against 12.7 in one native closed loop. At 30,000 operations per second the largest
differences of their profiles are `memmove` with 0.8 points and Lua's string table with 0.5, so no local change would close that gap.

### Other uses

`bench/resp_benchmark.py`, one run each, per second. Both gateways have two cores and the same four nodes. Valkey has one copy, and all logs are in memory.

| Workload | Gateway of 8d9099d | Now | Valkey |
| --- | --- | --- | --- |
| Bulk load | 137,000 | 148,000 | 357,000 |
| Mixed pipeline | 125,000 | 141,000 | 271,000 |
| `GET`, 50 x 16 | 371,000 | 647,000 | 449,000 |
| `SET`, 50 x 16 | 115,000 | 138,000 | 323,000 |
| `SETEX`, 50 x 16 | 93,000 | 103,000 | 387,000 |
| `TTL`, 50 x 16 | 512,000 | 790,000 | 617,000 |
| `MGET` of 100 | 7,500 | 7,100 | 8,800 |
| `HSET`; `HGETALL` of 1,000 fields | 690; 3,700 | 670; 4,100 | 2,600; 2,900 |
| `HMGET` of 100 | 7,600 | 7,800 | 22,400 |
| `SET`; `GET` of 100 KB | 5,600; 14,300 | 6,500; 15,000 | 7,400; 15,200 |
| Zipf keys, 80% reads, 8 x 64 | 37,000 | 42,000 | 361,000 |
| `MSET` of 10 among 100 keys | 3,400 | 3,200 | 36,000 |
| `WATCH` trades on one key | 1,005 | 833 | 5,700 |

The last row lost 17%, probably with the read reservations. The last three are the worst gaps, and none is fixed: their writers wait for each other's synced round trips, not for a core.
One connection in the default ordering, as a plain ioredis has, carries 16,000-28,000 operations per second of the main job. Ten of them together carry no more, with the gateway 43% busy.

A later comparison ran both gateways on the cores of their three nodes, so it is noisy. Single runs of a bulk load, mixed and `MULTI` pipelines, `MGET`, `HSET`, `GET` on 500 connections and `SET` of 100 KB were
between 5% slower and 22% faster than at 8d9099d. These rows were slower in that run, and none is traced:

| Thousands per second | Gateway of 8d9099d | Now |
| --- | --- | --- |
| `SET`, 500 x 16 | 95, 59, 59 | 64, 49, 55 |
| `SETEX`, 50 x 16 | 55 | 44 |
| `TTL`, 50 x 16 | 208, 117, 145 | 123, 182, 185 |
| `HGETALL` of 1,000 fields; the hash was probably absent in the last two runs | 2.6, 12.0, 12.3 | 2.0, 9.5, 12.1 |
| `GET` of 100 KB; the same | 6.6, 20.8, 22.6 | 4.7, 23.1, 20.3 |

## Read reservations

A `GETV` or `WATCH` of a hot key used to [wait in the key's queue](bugs/bug-u8-resp-hot-keys.md). That raised such trades from 32 to 41 per second on a slow disk, cut concurrent native updates from 219 to 37,
took 290 lines, and ran at each request. A [script](lua-sandbox.md) does 5,000 trades per second on one key, so the queue is deleted. Programs that keep `GETV` or `WATCH` on a hot key race again,
and lose what that entry had gained. Nodes still grant the reservations of 0.2.1's gateways.

### Each feature against 0.2.1 and Valkey

`bench/resp_benchmark.py` on a shared machine. Each gateway has one core, and both use the same four current nodes on four cores. Neither has a profile-guided build. Valkey has one copy, and all logs are in memory.
Thousands per second, in alternating runs where a cell has several. The same program varied by up to 40%.

| Workload | Gateway of 8d9099d | Now | Valkey |
| --- | --- | --- | --- |
| `GET`; `SET`, 1 x 1 | 3.2; 2.5 | 3.4; 2.5 | 11.9; 9.6 |
| `GET`, 50 x 1 | 61, 68, 74, 72 | 46, 66, 66, 71 | 65 |
| `SET`, 500 x 16 | 176, 181 | 205, 189 | 325 |
| `SET`, 50 x 16 | 168, 180 | 208, 171 | 486 |
| `SETEX`, 50 x 16 | 149, 156 | 163, 175 | 336 |
| `TTL`, 50 x 16 | 682, 620, 315 | 596, 590, 396 | 973 |
| A pipeline of `GET` with one `TTL` in 500 | 501, 636 | 515, 698 | 760 |
| `MGET` of 100; of 1,000 | 5.6, 6.2; 0.71 | 4.6, 6.5; 0.86 | 9.5; 1.07 |
| `MSET` of 1,000 | 0.27 | 0.23 | 0.49 |
| `HSET` of 1 field; of 1,000 | 64; 0.51, 0.61, 0.50 | 75; 0.49, 0.50, 0.58 | 96; 1.67 |
| `HGETALL` of 1,000; `HMGET` of 100 | 4.6, 5.0; 9.0 | 4.8, 4.8; 7.5 | 5.3; 31.8 |
| `GET` of 100 KB | 17.4, 18.5, 16.9 | 15.1, 15.8, 17.4 | 25.7 |
| `SET` of 100 KB | 3.3, 3.4 | 4.1, 3.3 | 5.8 |
| `TXN.RUN` with `SET`, one pipeline | | 71, 69 | |
| `EVAL` of 1 key; of 10, 50 x 1 | | 58; 17 | 70; 53 |
| `EVAL` of 1 key, 4 x 64 | | 14 | 358 |
| Zipf keys, 80% reads, 8 x 64 | 57 | 57 | 280 |
| `MSET` of 10 among 100 keys | 4.5 | 4.8 | 59 |

The losses of `SET`, `SETEX` and `HGETALL` did not repeat. `GET` of 100 KB was 13-15% slower in two of three pairs, and `GET` on 50 connections 1-24% in all four; their profiles show no cause.

| Worst gaps | What stands in the way |
| --- | --- |
| Pipelined scripts, 25 times | They apply in order, and a transaction has one script, so each takes a synced round trip. Merging them needs several scripts and their tokens in one request. Key ordering avoids the wait |
| Overlapping `MSET`, 12 times; skewed pipelines, 5 times | Writers wait for each other's syncs; see [pipelines-on-hot-keys](pipelines-on-hot-keys.md) |
| `HSET` of 1,000 fields, 3 times | The two nodes need 2.6 ms of CPU time, about a third of it for searching trees. Overwriting a field in place with one staged lookup (the commit "Overwrite a hash field in place") gave 463-586 per second against 399-582, and was reverted |

### What is left of the two CPU goals

**A pool.** A saturated core had 53% of its samples in the kernel again, and no user function above 2%. Removing all user code would give 1.9 times the rate, where the goal needs 3.6 to 5.

**Scripts.** Three saturated nodes needed 17.2 us for an operation of the main job with scripted trades, and 13.9 us with versioned ones, in one run each. Lua and its libraries are 10% of the former. So a script that cost nothing
would still leave 11% more: the second round, and the other keys' values in the votes and in the home's log. Only a protocol with one round can close that gap.

One bank at 5,000 scripted trades per second, through two gateways and three nodes on a busy shared machine, had a p99 of 15.9, 19.3 and 10.2 ms, and no late trade. Ordinary trades had 17.4 ms without the bank,
and 14.8, 19.1 and 9.9 beside it. So these runs miss the goal of 10 ms, but show no cost of the bank.

### Size

`src/resp` has 7,060 lines, against 6,299 at 8d9099d, although its data commands have since moved to `src/commands`. A search for unused names, repeated lines and code for old releases found nothing to delete.
The growth is features: scripts, threads, the slow log and the three overload mechanisms.
