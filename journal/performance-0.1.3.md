# Performance of version 0.1.3

This was `docs/performance.md` at `34557e2`. [The next entry](performance-0.2.0.md) has the figures of 0.2.0.

Everything ran on 32-vCPU virtual machines (AMD EPYC, 125 GB, one disk of 1-2 GB/s) over loopback,
with the default safety and every check on. Figures are the median (range) of three runs of 2 to
20 s, unless marked. The machines share their hosts, and runs with more than about 12 busy cores
depend strongly on the other tenants. Figures marked † are from version 0.1.2.
[scaling.md](scaling-0.1.3.md) covers several machines.

```sh
make build
bench/run-experiments valkey saturation   # the names in the last column
```

## Targets

| Target | Result | Verdict | Experiment |
| --- | --- | --- | --- |
| 2x synced Valkey per server CPU-second | With 100 B values, 2.1x (versioned) and 1.6x (guarded) at 128 concurrent operations; 1.7x and 1.6x at 2,048 | **Missed** in three of four cases | `valkey` |
| Beat asynchronous Valkey | 0.5-0.6x at 128; 0.96-1.1x at 2,048 | **Missed** in three of four cases | `valkey` |
| 1,000,000 ops/s | † 20 nodes, 100 B values: 1,642k (1,535-1,649k) versioned, 2,114k (2,014-2,282k) guarded. 1-6% of trades take over 100 ms, and the runs end before compaction | Met | `saturation` |
| Trade p99 under 10 ms at 300,000 ops/s | 5.4 ms (4.2-5.5) on 8 nodes. † 26-109 ms while the host starved the vCPUs | Met on a quiet host | `latency` |
| The same during compaction; during table growth | 5.1, 6.5 and **115 ms;** 8.1 ms (7.4-9.2) | Met in two of three runs; met | `latency` |
| 5% on 100 keys costs under 5% | Of the rate without hot keys: versioned 90% (87-91), guarded 105% (98-110). † Versioned 103% (89-106) | **Missed** for versioned trades | `skew` |
| 50,000 trades/s on one key | 138k (137-138k) at saturation | Met | `one_hot_key` |
| 80% of peak goodput with 50% on hot keys | Versioned 61% (37-82), guarded 89% (84-102). With the two workloads alternating every 200 ms, versioned [79% (77-82)](reservations.md#a-finer-measurement) | **Missed** for versioned trades | `skew` |
| 80% of peak goodput at 3x overload; recovery in 2 s | 79% (79-93) at 3.4-4.1x, from 1 s after its start. Before the last change to the admission window: 84% (75-95) in twelve runs, and recovery in under 0.1 s | **Borderline;** recovery met | `overload`, [journal](overload.md) |
| A hot key does not freeze in an unrelated failover | † Its worst 100 ms had 55% of its rate; 77% of its trades avoid the paused node (one run) | Met | `hot_key_failover` |
| Writes resume 0.5 s after a kill | 115 ms (111-121) on 32 nodes; with an empty disk, 461 ms (192-484) | Met here, but [not always on 200 machines](scaling-0.1.3.md#targets) | `failover` |
| 1 s after a pause or a partition | 396 ms (320-602) and 451 ms (303-699). The worst trade took 824 ms | Met | `failover` |
| No false evictions at saturation | † None in six runs. None [on 200 machines](scaling-0.1.3.md#targets) | Met | `saturation` |
| Failover at 10x the data | † The last bucket served after 2.0 s; the slowest operation took 0.43 s (6 nodes, one run) | | `large_failover` |
| 150 B for a copy of a 20 B key and a 100 B value | † 141-147 B at 1M to 8M keys, and 148-152 B at 0.5M. Until the request results of a bulk load expire, 149-158 B | Met from 1M keys | [Journal](memory.md) |
| Bounded logs and request records | † Over 5 minutes the logs stayed below five times the live data, and memory within 4% | Met | [Journal](memory.md) |

`valkey` and `saturation` use `--skew 0.4 --hot-keys 1000`, so that no key is busier than in the
full-size main job. `skew` and `overload` use `--skew 0.4`. `skew` runs the hot shares in rising order
on one cluster, so the later ones may also meet compaction.

## Beside Valkey

Six nodes against three primaries and three replicas; 500,000 accounts and four load threads.
Valkey's trades stay in one shard, and no replica confirms its reads. The first three columns are
thousands of operations per server CPU-second, from five runs for 100 B values. The last two list
pairkv, synced and asynchronous.

| Values, trades, concurrency | pairkv | Synced Valkey | Asynchronous Valkey | 1,000 ops/s | Client cores |
| --- | --- | --- | --- | --- | --- |
| 100 B, versioned, 128 | 37.4 (33.2-41.6) | 18.1 (17.3-19.4) | 62 (57-70) | 219, 36, 272 | 3.5, 0.4, 1.9 |
| 100 B, versioned, 2,048 | 113 (105-150) | 66 (54-73) | 103 (85-120) | 708, 188, 466 | 3.7, 0.7, 1.6 |
| 100 B, guarded, 128 | 36.0 (34.7-40.5) | 22.3 (19.4-22.8) | 68 (51-72) | 214, 47, 291 | 3.5, 0.4, 1.7 |
| 100 B, guarded, 2,048 | 119 (99-144) | 77 (69-83) | 123 (110-138) | 746, 236, 548 | 3.5, 0.6, 1.2 |
| Main job, versioned, 128 | 35.3 (33.4-36.5) | 16.4 (15.9-17.2) | † 53 (52-60) | 208, 33, 226 | 3.5, 0.4, 1.9 |
| Main job, versioned, 2,048 | 85 (85-98) | 55 (47-62) | † 100 (83-101) | 551, 157, 448 | 3.8, 0.7, 1.5 |
| Main job, guarded, 128 | 35.0 (31.2-39.7) | 18.5 (18.2-19.4) | † 59 (59-63) | 207, 39, 253 | 3.4, 0.4, 1.7 |
| Main job, guarded, 2,048 | 111 (108-137) | 62 (59-70) | † 109 (99-113) | 708, 184, 479 | 3.7, 0.6, 1.2 |

- pairkv commits 3.2 to 6.4 times as many operations per second as synced Valkey. It uses all six
  cores where Valkey uses two or three, and its clients use more CPU time.
- † The ratio depends on the number of clients. With two load threads at 128, synced Valkey reaches 27
  (24-30), because its batches double.
- Loopback has a large MTU. With 1,500 bytes, [datagrams](datagrams.md) gain less at 128,
  and cost 3% at 2,048.
- In the same alternating runs, version 0.1.2 reached 35.7 (34.3-40.1), 134 (97-137), 38.2 (36.3-42.7)
  and 124 (118-132) for the first four rows. Three of those medians are higher, and all ranges overlap.
  Side by side on a loaded machine at 2,048, this version was 3% lower for versioned trades (three
  pairs), 8-12% higher for guarded ones (two), and 8-11% higher with 50% on hot keys (three).

† The packets and syncs that pairkv makes allow at most 68,000 operations per server CPU-second at 128,
and 460,000 at 2,048. It reaches 61% and 33% of that [roofline](roofline.md).
[Twelve further ideas](efficiency-plateau.md) gained little or nothing.

## RESP

`bench/resp_benchmark.py PORT`, in commands per second. The client talks to one of six nodes, which
forwards most commands and keeps two copies. Valkey is one process with `appendfsync always` and no
replica. "8 x 16" is connections x pipeline depth. [The journal](resp-front-end.md) has the
ranges and more workloads. In the rows marked ‡, pairkv's figure is from later runs than Valkey's.

| Workload | pairkv | Valkey |
| --- | --- | --- |
| `SET`, 50 x 1; 50 x 16 | 32k; 197k | 42k; 296k |
| `GET`, 50 x 1; 50 x 16 | 53k; 456k | 74k; 820k |
| `MGET` of 10 keys; of 100 | 34k; 5.9k | 54k; 15k |
| `HSET` of 1,000 fields; `HMGET` of 100 | 470; 5.8k | 808; 22k |
| `SET`; `GET` of 1 MB | 496; 1,363 | 705; 2,398 |
| Bulk load through one connection | 150k | 194k |
| `GET` and `SET` mixed in one long pipeline; 1 x 16 | 122k; 6.3k | 280k; 31k |
| `MULTI` blocks in one long pipeline | 56k | 106k |
| ‡ In eight that share 10 hot keys; the same at 8 x 16 | 87k; 12k | 147k; 93k |
| ‡ Zipf keys, 8 x 64: `SET`; with 80% `GET` | 31k; 28k | 260k; 354k |
| ‡ `MSET` of 10 among 100 keys, 50 x 1 | 2.1k | 29k |
| Trades with `WATCH` on one hot key | 396 | 1,679 |
| `DEL` of 10 absent keys | 37k | 58k |
| `DBSIZE` | 1.5k | 7.7k |
| † Restart with a million keys in each process | 1.5 s | 1.2 s |

## Plots

Each is one run, with 200,000 accounts per node. `bench/plot.py` redraws the JSON files beside them.

† Latency against load, on 8 nodes (`latency_curve`). Above 300,000 ops/s the step is probably
where the four clients stop [committing in one round](../docs/architecture.md).

![Latency against load](plots/latency.svg)

† Goodput against skew, on 8 nodes with 1,024 concurrent operations (`skew`):

![Goodput against skew](plots/skew.svg)

Four faults on 32 nodes at 48,000 ops/s, the main job's peak for each node (`failover`, on a busy
host). Each node returns within 2 s.

![Failover timeline](plots/failover.svg)
