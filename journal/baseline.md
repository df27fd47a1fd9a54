# Baseline

Commit `17529c8` is the first on which the main job ran from start to finish. Later work is measured
against it.

**The machine (32 cores, one disk) was shared with builds and other load tests**: its load average
was 31 at the end of the main job and up to 80 during the comparison. Throughput and latency below
are therefore not the commit's own. To claim a gain, rerun this commit beside the new one.

## The main job with a kill and a pause
```sh
pairkv cluster up --nodes 8 --dir D
pairkv bench --dir D --accounts-per-node 200000 --rate 100000 --clients 40 --threads 6 \
  --duration 30 --faults kill,pause --history-file history
```

One run. It held 99,977 ops/s with no wrong answer, conserved coins and items, and ended with equal
copies of all 16,384 buckets. The sampled history (12,299 calls) had no violation.

| Latency (ms) | Count | p50 | p99 | p99.9 | Max | Late |
| --- | --- | --- | --- | --- | --- | --- |
| Reads | 1,801,185 | 7.3 | 91 | 524 | 946 | 16,796 |
| Writes | 597,277 | 7.6 | 95 | 545 | 928 | 5,741 |
| Ordinary trades | 540,314 | 24.5 | 461 | 840 | 1,931 | 30,511 |
| Hot trades | 59,990 | 28.8 | 1,016 | 1,597 | 2,565 | 7,454 |

| Figure | Value |
| --- | --- |
| Late-trade ratio | 6.32% |
| Failed operations | 4 trades, on version checks until the timeout |
| Failover, from detection until all buckets serve (controller's log) | 834 ms after the kill, 826 ms after the pause |
| Servers | 6.95 cores; 14,395 operations per CPU-second; 4.3 GB RSS; 7.1 GB on disk |
| Load generator | 3.8 cores |
| Loading 3.2M keys | 4.3 s |

This commit's `outage` figure includes contended trades, so it is not comparable with later ones.

## Closed loop, beside Valkey 9.1
`bench/compare_valkey.py --duration 3 --warm-up 1`: 6 nodes against 3 + 3, 500,000 accounts, 100 B
values, versioned trades, 4 threads. Median (range) of three alternating runs.

| Concurrency | System | ops/s | ops per server CPU-second | Server cores | Client cores | Trade p99 (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 128 | pairkv | 15,464 (12,124-31,866) | 9,487 (8,981-10,634) | 1.63 (1.35-3.00) | 0.38 (0.30-0.95) | 52.2 (48.6-89.1) |
| 128 | valkey-synced | 26,918 (890-28,627) | 14,231 (8,926-16,092) | 1.78 (0.10-1.89) | 0.44 (0.02-0.47) | 25.5 (25.1-2,998.3) |
| 128 | valkey-synced-writes | 6,348 (4,098-24,828) | 13,507 (12,193-17,992) | 0.47 (0.34-1.38) | 0.16 (0.10-0.51) | 161.8 (43.3-372.7) |
| 128 | valkey-async | 93,448 (34,717-142,544) | 53,494 (50,737-53,858) | 1.75 (0.68-2.65) | 0.77 (0.27-1.22) | 8.4 (5.3-18.9) |
| 2,048 | pairkv | 106,956 (55,571-196,617) | 29,223 (26,547-36,546) | 3.66 (2.09-5.38) | 1.39 (0.64-2.48) | 232.4 (126.0-350.2) |
| 2,048 | valkey-synced | 76,135 (49,290-125,967) | 47,813 (46,451-48,523) | 1.64 (1.02-2.63) | 0.54 (0.33-0.81) | 440.3 (77.3-469.0) |
| 2,048 | valkey-synced-writes | 55,853 (277-58,297) | 48,346 (12,246-54,620) | 1.02 (0.02-1.21) | 0.41 (0.01-0.49) | 374.8 (342.0-3,751.9) |
| 2,048 | valkey-async | 159,395 (66,618-162,700) | 86,686 (76,579-96,328) | 1.65 (0.77-2.12) | 0.69 (0.31-0.87) | 97.3 (81.9-235.5) |

The ops/s column spans up to 200x for one system, so it ranks nothing. Operations per CPU-second are
steadier: pairkv reached 0.67x and 0.60x of the better synced Valkey, against a target of 2x.

## What looked wrong
- Reads were as slow as writes (p50 7.3 ms against 7.6 ms), although they write nothing.
- One key takes at most one versioned trade per read and commit: about 40 a second at 25 ms, while a
  guild bank needs 60 at full size. 1,613 trades were late in a 2 s stall before any fault.
- At 10,000 ops/s the servers used 3.4 cores, half of what they used at ten times the rate.
- A few minutes later, with 1,000 clients on 6 nodes at only 3,000 ops/s, outages were 1.0 s (kill),
  1.8 s (pause) and 2.0 s (partition), and commits briefly stopped on healthy pairs too. Every client
  fetching the changed routes is the suspect; it was not profiled.
