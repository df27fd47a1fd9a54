# A simulated model of the full-size run

## Problem

On 200 machines 5.6% of hot trades were late (p99 709 ms, p99.9 3.2 s), against 1.3% of ordinary
ones. One such run costs hundreds of core-hours, and on a shared machine runs differ by more than
most fixes gain.

## The model

`pairkv_latency_model` runs the real nodes, controllers and clients in the simulator, with the
benchmark's choice of keys and the loop of `Client::Update`. It has 20 nodes and 100 clients, each
with its full-size load. A hop takes 0.7-2.9 ms, and 2% of them up to 30 ms. Each host is stalled for
1.5% of the time, for 1-60 ms at once. The stalls, faults and operations depend only on the seed, so
two commits meet the same ones. CPU time is not modeled. Ten simulated seconds take about 25 s.

| p50, p99, p99.9 in ms | 200 machines | Model, `--slow-host-interval 0` |
| --- | --- | --- |
| Reads | 8.4, 39, 102 | 7.6, 42, 64 |
| Ordinary trades | 31, 110, 313 | 29, 82, 111 |

The model's far tail is too light, so it explains differences and predicts no late-trade ratio.

## Scenarios

All have `--only-trades --duration 12`. Every bank is in 60 trades per second. Since contended
buckets leave slow nodes, Slow and Saturated also have `--warm-up 12`.

| Name | Further options | Meaning |
| --- | --- | --- |
| Steady | `--banks 100 --slow-host-interval 0` | No fault and no slow host |
| Slow | `--banks 100` | One host in ten adds 3 ms to each hop |
| Saturated | `--banks 100 --slow-latency-ms 6` | Their banks get more trades than turns |
| Mild | `--nodes 40 --banks 20 --slow-host-interval 6 --slow-latency-ms 2 --warm-up 12` | Hosts that are too mildly slow for a drain. It is the closest to the full-size run |
| All slow | `--banks 100 --slow-host-interval 1 --slow-latency-ms 1` | Every hop takes 2 ms longer |
| Outages | `--banks 50 --slow-host-interval 0 --fault silent --config-latency-ms 100` | A node loses power every 4 s; outages last up to 1 s. Trades with a key in an outage are not counted |
| Popular players | `--banks 30 --slow-host-interval 0 --accounts 130000` | Ten times as many trades have a second busy key |

## Results

Late hot trades with seed 1. Each row includes the ones above it.

| Change | Steady | Slow | Saturated | Outages | Popular players |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1.46% | 6.7% | 67% | 2.27% | 1.25% |
| [A set-associative heat cache](home-selection.md#the-cache-must-be-associative) | **0.49%** | **4.7%** | 66% | 2.27% | 1.22% |
| [No probe in a reserved retry](reservations.md#a-retry-that-waited-for-itself) | 0.49% | 4.7% | **17%** | **1.52%** | 1.22% |
| [Turns only for attempts with all votes](reservations.md#the-order-of-turns) | 0.46% | 4.7% | 17% | **1.25%** | 1.32% |
| Newest first in a backlog | 0.48% | 4.2% | 17% | **0.76%** | 1.38% |
| [A participant's failure is reported first](reservations.md#a-hidden-failure-starved-trades) | 0.47% | 3.9%* | 9.4%* | 0.81% | **0.89%** |
| [Reads join the last batch](reservations.md#reads-of-a-hot-key) | 0.46% | 3.4%* | 10.6%* | 0.73% | 0.77% |

\* From here on the controller also drained slow nodes, so these gains have two causes.

| Median (range) of seeds 1-3 | 0.1.0 | All changes | Ordinary trades |
| --- | --- | --- | --- |
| Steady: late | 1.59% (1.46-1.60) | 0.42% (0.41-0.45) | About 0.2% with `--banks 0` |
| Steady: p99.9 | 737 ms (729-827) | 120 ms (120-123) | About 110 ms |
| Outages: late | 2.09% (1.81-2.27) | 0.68% (0.61-0.84) | 0.24% (0.19-0.26) |
| Popular players: late | 1.47% (1.25-1.52) | 0.93% (0.80-1.07) | 0.42% (0.35-0.43) |

Late hot trades before and after [hot-bucket placement](hot-bucket-placement.md), [provisional
reads and early turns](reservations.md#provisional-reads). Median (range) of seeds 1-3. The ordinary
trades of the last column commit in one round.

| Scenario | Before | `31976c7` | p99.9 before, after | Ordinary trades before, after |
| --- | --- | --- | --- | --- |
| Steady | 0.48% (0.36-0.50) | 0.25% (0.25-0.31) | 120, 113 ms | |
| Mild | 2.47% (2.42-2.51) | 0.67% (0.55-0.72) | 187, 131 ms | 0.48%, 0.087% |
| Slow | 2.10% (1.59-2.65) | 0.60% (0.42-0.78) | 192, 130 ms | |
| Saturated | 8.2% (7.6-11.5) | 3.0% (2.9-3.1) | 3,310, 174 ms | |
| Outages | 0.76% (0.73-0.76) | 0.54% (0.53-0.69) | 231, 173 ms | 0.22%, 0.089% |

With one host in six 2 ms slower, half of the late hot trades that remain come from those hosts'
clients. The model's keys start absent, so it lacks the gain of provisional reads for cold keys.

## Wrong guesses

- **The backlog after an outage.** It was the first suspect. At full size a given bank is in an
  outage for 0.05% of the time, so it cannot explain 5.6%. The main cause needed no fault, only 100
  banks. The model first had 10, as the smaller real runs had 20, and showed nothing.
- **Pauses as a model of a slow machine.** A host that is paused for 60% of the time still runs at
  full speed in between, and saturated no bank. Extra latency on each hop did.
- **Collateral damage of failovers.** Late ordinary trades outside the outages doubled at first. The
  model had not counted the planned moves after a node's return, which its slow etcd stretches.

## Ordinary trades

Their lateness is the network's. With 10^9 accounts, where no two trades meet, 0.30% and 0.38% were
late in two seeds; with the main job's rate of conflicts, 0.35% and 0.40%. So no backoff policy can
gain more than about a tenth. A trade has ten hops in sequence, on about seven hosts, and removing a hop
takes new messages. After an outage, the reads that waited finish within 11 ms of its end (median),
ordinary trades within 48 ms and hot ones within 61-66 ms.
