# Fewer hops for a retry, and slow callers on a hot key

## Problem

Retried trades were a third of the late trades on 40 and on 200 machines. In one run at 300,000 ops/s,
three starved load machines made a third of all guild-bank trades late, on the healthy machines too.

The figures below are from the [latency model](latency-model.md) with `--only-trades --duration 8 --warm-up 1
--stalled-share 0.005`, one run of seed 1 each. Temporary patches added the variants, slow clients and traces.

| Setting | Further options | Ordinary; hot trade p50, ms | Real machines |
| --- | --- | --- | --- |
| 200 machines | `--slow-host-interval 0` | 21; 32 | 18; 26 |
| 40 machines, the default below | `--slow-host-interval 1 --slow-latency-ms 1` | 35; 52 | 34; 46 |

## Ordinary trades

| Hops between the reads and the commit that succeeds | Before | Now |
| --- | --- | --- |
| A version check fails | 4: the backup confirms the failure, and the client awaits every vote | 2: the value is provisional |
| A key is locked | 2 or more, a backoff, and then 8 for a two-round attempt whose check had to fail | 2 or more, and a read of 2 that waits for the lock |

| Change | Mean of the about 108 retried ordinary trades | Late ordinary trades |
| --- | --- | --- |
| Neither | 81 ms | 0.088% |
| The read after a conflict | 76 ms | 0.058% |
| The provisional failure | 69 ms | 0.061% |
| **Both** | 67 ms | 0.056% |
| Both, with the read also for hot keys | | 0.061% |

These ratios rest on 24 to 38 trades, so the means say more. With the last row, the mean for 200 machines
fell from 51 to 45 ms. An update with a token gains nothing, because it commits in two rounds.

The first version reported the read's plain version. That read is not confirmed, but a failed check with a
plain version promises the latest value. One seed in 2,000 found the cycle. The version is now always provisional.

A guarded trade now repeats its one-round attempt after a first conflict on a cold key. With
`--guarded --slow-latency-ms 2`, 0.093% of the ordinary trades were late instead of 0.128%.

## Slow callers

A client whose round trip exceeds `grant_timeout` never uses its reservation, but each of its retries stopped
the key for that timeout. The node now remembers such a client, and tells it the version without a reservation
until one of its requests follows within the timeout.

One client in 16 is slow. A cell has the late hot trades of the *other* clients, and the hot trades of the slow
ones that timed out.

| Grant timeout | Remembers | 25 ms more for each hop | 60 ms more |
| --- | --- | --- | --- |
| 50 ms | No | 68%; 13% | 79%; 82% |
| **50 ms** | **Yes** | 45%; 14% | 23%; 75% |
| 100 ms | No | 27%; 0% | 80%; 74% |
| 100 ms | Yes | 23%; 0% | 63%; 66% |

The other clients' timeouts fell from 0.7% and 5.3% to none. A longer timeout only moves the collapse to slower
callers, and doubles the stall behind a dead one. The harm is reduced, not removed: a trade needs the key
unchanged for its caller's round trip, so either that caller starves or the others wait. Each node also learns
of a slow client separately, and one fast retry clears the record.

## What did not help

Without slow callers, 1.1% of the hot trades are late, before and after; equivalent variants gave 0.9-1.4%.
The commonest late one has its reads after 10 ms, gets its last grant after 70-100 ms, and commits 20-30 ms
later. It waits in the queue: 60 trades a second with a round trip of 10 ms keep a bank busy for 60% of the time.

| Variant | Late hot trades |
| --- | --- |
| A grant timeout of 20 ms | 1.2% |
| Waiters older than 80 ms go last in the lookahead too | 1.0% |

To model a cold start, every client's hops took 15 or 30 ms longer for one second. In the next second 21% and
31% of the hot trades were late, against 19% and 24% without the record of slow clients, and afterwards at most 3%.
So the model does not explain the backlog of 7 s on real machines.

A retry that writes other bytes to every key raises the hot trades' median from 52 to 60 ms, and their late
share from 1.1% to 3.6%.

## Half of the traffic on hot keys

Four nodes on a shared machine, 512 concurrent operations, three alternating pairs of 2 s. `d39bf17` kept 82%, 75%
and 90% of its goodput, and these changes 98%, 87% and 32%. Four more pairs gave 51-149%, while the
goodput without hot keys varied threefold. The machine was too noisy to decide on the target of 80%.
