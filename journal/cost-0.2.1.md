# What the fixes of 0.2.1 cost on the main job

Four nodes on one idle machine with 32 AMD EPYC cores; `pairkv bench --rate 100000 --duration 10`. Commit 22c595e ran
alternately with edc1892, and later with a39132d, three times each. No trade was late, and every check held.

| Each run | 22c595e | edc1892 | 22c595e | a39132d |
| --- | --- | --- | --- | --- |
| Trades, p50 (ms) | 1.33, 1.38, 1.56 | 1.49, 1.47, 1.71 | 1.47, 1.50, 1.47 | 1.66, 1.38, 1.66 |
| Trades, p99 (ms) | 4.86, 4.61, 3.68 | 4.64, 4.86, 5.12 | 4.83, 4.42, 4.83 | 5.02, 4.06, 4.96 |
| Trades, maximum (ms) | 35, 35, 40 | 57, 57, 81 | 37, 42, 30 | 59, 58, 59 |
| Operations per server CPU-second | 25,075, 24,875, 24,618 | 24,765, 24,850, 24,432 | 24,994, 25,025, 25,044 | 24,546, 24,869, 24,534 |

The median is 0.1-0.2 ms higher in five of six runs. The slowest trade is slower in every run, for an unknown reason; at
a39132d it was in the fourth second each time. The nodes' cores are busy in all runs, so the last row says little about
capacity. Peak throughput, failovers, RESP and TTLs were not measured.
