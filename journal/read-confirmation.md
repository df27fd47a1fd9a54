# Confirmed reads against lease reads

## Problem
A replaced primary must not answer a read. By default it asks its backup to confirm the epoch, which
adds two hops. With `--read-lease-ms` it trusts a recent confirmation instead, and a view change
waits for the lease to end.

## Measurements
`bench/run-experiments settings`: 6 nodes, 100 B values, versioned trades, an idle machine. Median
(range) of three alternating 2 s runs. A trade's own reads are unconfirmed on both sides.

| Concurrency | Reads | Ops per server CPU-second | Read p50, ms | Trade p50, ms |
| --- | --- | --- | --- | --- |
| 128 | Confirmed | 18.4k (17.2-19.8k) | 0.9 (0.8-0.9) | 2.4 (2.2-2.5) |
| 128 | 100 ms lease | 24.0k (23.3-26.9k) | 0.2 | 2.7 (2.3-2.8) |
| 2,048 | Confirmed | 93k (83-109k) | 2.4 (2.1-2.9) | 6.6 (5.6-7.7) |
| 2,048 | 100 ms lease | 101k (87-118k) | 0.7 (0.7-0.9) | 9.2 (7.6-10.8) |

Leases gain 30% at 128, and cut the read latency by three quarters. At 2,048 many reads share one
confirmation, and the gain is within the noise. Trades get slower there, since a closed loop with
faster reads has more trades in flight.

## Decision
Confirmed reads stay the default. A lease gives a stale answer if the primary's clock stops while
the others' run, and it delays every view change by 1.25 leases. Even with leases the cluster reaches
only about 1.3x synced Valkey at 128, so they would not meet the CPU target either. One short run
with a lease and a kill passed the benchmark's checks; clock faults were not tested here.
