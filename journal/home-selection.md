# Choosing the home bucket

## Problem

A participant holds its locks from its prepare until the decision: two synced writes and several
network hops. The home locks its keys only while it evaluates them. A key that is a participant can
therefore take a few hundred transactions a second, and a key at home tens of thousands.

## Options

- **First written key** (`HomePolicy::kFirstKey`). No state; the application must know its hot keys.
- **Hottest key** (the default). Nodes report each key's write rate as a logarithm in results and
  conflicts. The client keeps 2,048 of them in a table and chooses again for each
  attempt, so a client that knows nothing pays one conflict. Heat decays one level in 30 s, because
  each of 1,000 clients touches a given guild bank only every 7 s. The token's bucket is never
  preferred: a token is written once.

## Measurements

6 nodes, 1,024 buckets, 20,000 accounts and 8 clients on one 32-vCPU machine that other builds and
tests shared (load average 19 to 30). Runs of 2 s, alternating; both runs are shown. The benchmark
puts the hot key at a random position of the trade.

One key in every guarded trade (`pairkv bench --trade-style guarded --reads 0 --writes 0 --hot-keys 1
--hot-trade-fraction 1 --concurrency 256 --home ...`):

| Players | Home | Trades/s | p99, ms | Worst, ms |
| --- | --- | --- | --- | --- |
| Uniform | hottest | 39,024; 40,540 | 23; 17 | 143; 50 |
| Uniform | first | 428; 593 | 1,860; 1,606 | 2,158; 2,111 |
| Zipf 0.6 | hottest | 35,366; 18,266 | 54; 119 | 1,902; 2,258 |
| Zipf 0.6 | first | 406; 340 | 1,925; 2,015 | 2,500; 2,394 |

The main job at 50,000 ops/s, with 5% on 100 keys:

| Home | Conflicts | Hot trade p50, ms | Hot trade p99, ms |
| --- | --- | --- | --- |
| hottest | 839; 381 | 5.1; 4.4 | 23; 13 |
| first | 1,478; 1,093 | 5.7; 5.5 | 22; 17 |

One run each on an idle machine with 1.2M accounts (`bench/run-experiments contention`) agrees:
73,400 trades/s against 800 on one key, and 281 conflicts against 3,708 at equal throughput with 5% on
100 keys.

## The cache must be associative

The table was direct-mapped, and a key replaced only a colder one. Of two equally hot keys with one
slot, the second was therefore not recorded. I had thought of a collision as one client's rare bad
luck, but all clients hash alike, and 100 banks in 2,048 slots have 2.4 collisions on average. Those
banks were often locked as participants, at 60 trades per second.

The [model](latency-model.md) showed it as 4,805 lock conflicts where 725 remain. With eight entries in
each set, late hot trades fell from 1.46% to 0.49%, and their p99.9 from 729 to 130 ms. Always
replacing the entry was not built: a guarded trade has no read that would restore it.

## Conclusion

The hottest key gives 50 to 90 times the throughput on one very hot key, and about half the
conflicts on the main job. It helps only one key in each transaction: the 2 s worst case with skewed
players comes from the second hottest key (see `conflict-backoff.md`).
