# What a trade does after a failover

## Problem

On real machines, trades that had waited for a failover took another 48-66 ms after it, against about
15 ms for a whole trade. I expected the client to learn the route late, or to back off, and planned to
park a copy of each overdue request at the survivor.

## Finding

`pairkv_latency_model` now prints the time from the end of a trade's outage to its result. A temporary
trace of the requests of each such trade showed that neither guess mattered. The long polls bring the
new epoch before it serves, so the requests already wait at the survivor, and their replies come 4 ms
(two hops) after the controller activates it. The commonest sequence was:

| Time after the activation | Event |
| --- | --- |
| 4 ms | The waiting read returns |
| 11 ms | The client's map still has the route as inactive, so the commit first waits for the bucket with another read |
| 31 ms | For the same reason, the commit takes two rounds instead of one |

An activation deliberately ends no long poll ([route-discovery.md](route-discovery.md#the-cost-of-an-update)),
so the map stays stale for up to 120 ms. But the read's reply already proves that the epoch serves.

## Changes

`--only-trades --fault-interval 2 --duration 16 --stalled-share 0 --slow-host-interval 0
--poll-interval-us 0`: 20 nodes, hops of 2 ms, 8 faults in each run, seeds 1 and 2. A trade without a
fault takes 16 ms.

| Change | After the outage: p50, p90, ms | Late trades, kill | Late trades, silent |
| --- | --- | --- | --- |
| Before | 28, 48 | 14; 14 | 302; 382 |
| A reply of the new primary counts as its activation | 17, 37 | 6; 16 | 270; 210 |
| With early epochs in the nodes (not a change of the client) | 15, 35 | 5; 4 | 77; 66 |
| A later commit, as the base of the next row | 15, 34 | 5; 8 | 86; 100 |
| A one-round attempt that a failover has ended is repeated in one round, once | 15, 32 | 3; 2 | 82; 72 |

Three changes came with the client's rewrite, and were not measured by themselves. The first retry
after a failure has no backoff. Every pair with an overdue request is watched, not only the oldest. A
node that answers no ping gets no further requests, which then need no resolve.

A stopping node used to answer `kOverloaded`, to which a client now waits 200 ms. It answers `kWrongRoute`
instead, so the client watches for the next route.

Parking copies was not built. It could save one round trip only where the client learns the new epoch
after it serves, about 4% of the traced trades, and would cost two packets for every slow request.

`ResumeScenario` fails each of the six nodes of a prepared trade on three buckets. With hops of about
0.1 ms, another client has written all three keys 6-16 ms after a kill and 44-74 ms after a pause.

## Fewer packets for the outcome

With 1,000 separate clients, a client sends each node a request about every 70 ms, so the `kFinish` of a
one-round commit is almost always a packet of its own: 0.45 of the 2.4 packets that a client sends for
each operation. The rest are the requests themselves, and about 1% map polls and pulls.

Sending it only to the home, whose lazy decisions then unlock the others, would save about 3% of all
packets. In the model (defaults, 6 s, seeds 1 and 2) it raised the late ordinary trades from 0.29% and
0.19% to 0.43% and 0.39%, the outcome queries from 586-1,017 to 2,960, and the reads that waited for a
lock by 80%. It was one changed condition in `OneRoundAttempt::SendOutcome`, and was not kept.
