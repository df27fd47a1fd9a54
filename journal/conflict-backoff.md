# Backoff after a lock conflict

## Problem

Locks do not queue, so the client decides when to try again. Too early wastes a two-phase commit and
locks the other keys for nothing. Too late lets newer transactions overtake the old one forever.

## Options

| `BackoffPolicy` | Delay before retry n |
| --- | --- |
| `kRoundTrip` (default) | Uniform up to min(2^n, 8) observed round trips |
| `kNone` | None |
| `kExponential` | Uniform up to min(2^n, 128) ms |
| `kWaitForUnlock` | A read of the conflicting key, which returns when its lock is released |

## Measurements

`pairkv bench --backoff ...` with 6 nodes, 20,000 accounts (Zipf 0.6) and 8 clients, on one 32-vCPU
machine that other builds and tests shared (load average about 25). Runs of 2 s, alternating; every
run is shown. Identical runs differ by up to 2x, so only the conflict counts and the worst latencies
that repeat say anything. Goodput counts operations within 100 ms; the timeout is 2,500 ms.

| Workload | Policy | Goodput, k/s | Worst trade, ms | Conflicts, k |
| --- | --- | --- | --- | --- |
| 5% on 100 keys, versioned, 50,000 ops/s | round trip | 50 | 319 | 0.6 |
| | none | 50 | 416 | 1.3 |
| | exponential | 50 | 126 | 0.3 |
| | wait for unlock | 50 | 98 | 0.7 |
| 50% on 100 keys, guarded, 512 concurrent | round trip | 114; 197 | 846; 365 | 17; 25 |
| | none | 109; 157 | 468; 508 | 39; 78 |
| | exponential | 110; 172 | 1,711; 1,496 | 16; 23 |
| | wait for unlock | 103; 184 | 1,059; 763 | 21; 37 |
| 50% on 100 keys, versioned, 512 concurrent | round trip | 83; 67 | 2,086; 2,045 | 24; 22 |
| | none | 79; 71 | 2,186; 2,179 | 33; 27 |
| | exponential | 84; 71 | 2,104; 2,117 | 23; 24 |
| | wait for unlock | 76; 75 | 2,212; 1,999 | 22; 20 |
| One key in every guarded trade, 256 concurrent | round trip | 11; 20 | 2,500; 1,891 | 16; 19 |
| | none | 23; 10 | 2,217; 2,500 | 120; 108 |
| | exponential | 8; 14 | 2,255; 2,193 | 21; 22 |
| | wait for unlock | 10; 13 | 2,264; 2,500 | 23; 29 |

## Conclusion

Round-trip scaling stays the default. On guarded trades it has under half the conflicts of no
backoff, and at 50% hot traffic under half the worst latency of exponential backoff, whose long
delays fall on the oldest trades. It also needs no tuning between loopback and a real network.

Waiting for the unlock was expected to win, since it retries exactly when the key is free. It did
not; the likely reason is that it wakes all waiters at once.

**No policy prevents starvation.** In the last workload the worst trade takes 2 s under all four.
With uniform players and the default policy it takes 50 to 143 ms, so the cause is not the key in
every trade, which is at home, but the most popular players, which are participants and get more
trades than one lock can serve. With versioned trades the worst case is also 2 s under every policy;
there the retries after failed version checks, which this backoff does not govern, are the suspect.
A reservation for old retries would make the wait fair without adding capacity. It was built
later; see `reservations.md`.

## Repeated on an idle machine

`bench/run-experiments contention`: 1.2M accounts, 50% on 100 keys, 1,024 concurrent. One run each.

| Trades | Policy | Goodput, k/s | Trade p99, ms | Worst, ms | Conflicts, k |
| --- | --- | --- | --- | --- | --- |
| Guarded | round trip | 361 | 108 | 827 | 62 |
| | none | 263 | 145 | 1,059 | 300 |
| | exponential | 308 | 95 | 1,036 | 28 |
| | wait for unlock | 336 | 50 | 1,019 | 97 |
| Versioned | round trip, with reservations | 237 | 73 | 1,009 | 43 |
| | round trip, without | 97 | 504 | 1,903 | 5 |

Reservations gain 2.4x here. With 5% on those keys they change the goodput by less than the noise
(349k against 360k), and the worst trade from 127 to 56 ms.
