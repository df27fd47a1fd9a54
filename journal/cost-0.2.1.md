# What the fixes of 0.2.1 cost on the main job

Four nodes on one idle machine with 32 AMD EPYC cores; `pairkv bench --rate 100000 --duration 10`. Commits 22c595e and
edc1892 ran alternately, three times each. No trade was late, and every check held.

| Each run | 22c595e | edc1892 |
| --- | --- | --- |
| Trades, p50 (ms) | 1.33, 1.38, 1.56 | 1.49, 1.47, 1.71 |
| Trades, p99 (ms) | 4.86, 4.61, 3.68 | 4.64, 4.86, 5.12 |
| Trades, maximum (ms) | 35, 35, 40 | 57, 57, 81 |
| Operations per server CPU-second | 25,075, 24,875, 24,618 | 24,765, 24,850, 24,432 |

The median is about 0.1 ms higher. The slowest trade is slower in every run, for an unknown reason. The nodes' cores are
busy in both, so the last row says little about capacity. Peak throughput, failovers, RESP and TTLs were not measured.
