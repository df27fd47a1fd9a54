# Placing contended buckets

## Problem

At full size 2.8% of hot trades were late, against 0.69% of ordinary ones, and their p99.9 was
1,073 ms. That figure is the queue's timeout, so I expected saturated banks and slow callers that
stall a bank. The run's log of slow operations showed something else. Of 41,950 late hot trades that
met no route change:

| Property | Share |
| --- | --- |
| Finished within 200 ms | 85% |
| Took more than 1 s | 1.3% |
| Had exactly one retry, like most hot trades | 95% |
| Shared a pair and a period of 2 s with at least 9 others; with at least 2 | 65%; 87% |

The primaries of the 15 worst pairs answered reads and writes in 11.5-16.4 ms on average, and the
median node in 10 ms. They stayed that slow for minutes, but were below the threshold for a drain or
waited for its limit of 24 nodes. An ordinary trade has a few hops through such a node. A trade on
its bank has ten, and queues behind other trades that have them too.

The [model](latency-model.md#scenarios)'s scenario Mild reproduces this: 2.5% and 0.48% late.

## Options

| Option | Verdict |
| --- | --- |
| Drain more nodes | Each drain moves 164 copies and loads the others; the limit exists to stop that feedback |
| Another order or timeout for the turns | Within 10% of each other; see [reservations.md](reservations.md#overdue-turns) |
| Fewer hops | Built too, and worth about a third in the steady model |
| **Move only the contended bucket** | Chosen. There are 100 such buckets among 16,384 |

A primary reports each bucket that had 15 turns in a second. The controller already samples every
node's heartbeat delay, and now also averages its excess over the median for about 8 s. Above
1.5 ms, it replaces that member of the bucket with a partner that is about as fast as the median.

The primary could measure the turns themselves, with far more samples. But only the controller can
compare the nodes, and it needs that comparison to choose the target.

## Result

Late hot trades with seed 1, for this change alone (`c9edc95`).

| Scenario | Before | After | p99.9 before, after | Moves in 24 s |
| --- | --- | --- | --- | --- |
| Mild | 2.42% | 0.74% | 206, 138 ms | 18 |
| Slow | 2.10% | 0.80% | 192, 135 ms | 49 |
| Saturated | 11.5% | 3.1% | 3,326, 166 ms | 37 |

The warm-up is 12 s, because a bank leaves only after several seconds. With no slow host, the noise
of the average still caused 16-23 moves of 100 banks in 14 s, and up to 6 late trades among 72,000.
The interval between moves of one bucket doubles, so a key whose own load slows its node down
moves ever more rarely.

## Spreading the primaries gained nothing

With 50% of the traffic on 100 keys, the busiest of eight nodes gets 0.265 requests per operation,
against 0.203 without hot keys. That matches the loss of throughput so well that I took it for the
cause. `31976c7` swapped the roles of contended buckets until their primaries were even, which
brought the busiest node down to 0.243. The ratio of the throughputs did not change; see
[reservations.md](reservations.md#half-of-the-traffic-on-hot-keys). `91bcd3f` removed the swaps.

One part stayed. The rebalancer undid the swaps, since it takes the first bucket of a pair, and
could likewise move a bucket back to a slow node. It now skips contended buckets except in a drain.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Contended buckets

Versioned trades on one key run one at a time, so even a mildly slow node makes many of them late. A
primary reports each bucket that grants 15 or more reservations per second. If a member's delay has
exceeded the median by 1.5 ms over about 8 s, a partner that is about as fast as the median replaces it.

At most five such moves start per second, and the interval between the moves of one bucket doubles
from 1 s to 256 s. Other planned moves leave these buckets alone, except in a drain. The counter is
`controller_hot_bucket_moves`, and `--drain-slow-nodes false` turns this off too.
