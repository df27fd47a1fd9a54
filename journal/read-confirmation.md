# Confirming a read

## Problem
A replaced primary must not answer a read. By default it asks its backup to confirm the epoch, which
adds two hops. With `--read-lease-ms` it trusts a recent confirmation instead, and a view change
waits for the lease to end.

## Leases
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

Confirmed reads stay the default. A lease gives a stale answer if the primary's clock stops while
the others' run, and it delays every view change by 1.25 leases. Even with leases the cluster reaches
only about 1.3x synced Valkey at 128, so they would not meet the CPU target either. One short run
with a lease and a kill passed the benchmark's checks; clock faults were not tested here.

## Parallel confirmation
The gain of leases comes from the two hops, and the hops do not need a clock. The client can send the
read to the primary and the question to the backup at the same time.

Every later epoch starts only after the primary or the backup has fenced this one. If both answer in
this epoch, none had started when the client sent the read. The primary returns only committed values,
so the value is the latest one at some instant of the call.

That argument covers one key. My first design also covered several keys of a bucket, and is wrong.
Transaction T has prepared key a. The backup confirms, and then fences. In the new epoch U writes key
b, and V, which starts after U has returned, writes T's home key. T commits after V, and its decision
reaches the old primary, which only now evaluates the read. The reader sees T's a and the b from
before U, although U precedes T. With the primary's own confirmation, which follows the evaluation,
this cannot happen.

`9e8cc34` against its parent: 6 nodes, 100 B values, an idle machine. Thousands of operations per
server CPU-second; median (range) of four alternating 2 s runs.

| Concurrency, client instances | Primary confirms | In parallel | Read p50, ms |
| --- | --- | --- | --- |
| 128, 4 | 17.1 (16.7-19.3) | 23.8 (21.3-23.9) | 0.9 to 0.2 |
| 128, 8 | 16.2 (16.0-16.4) | 19.4 (18.1-20.4) | 1.0 to 0.3 |
| 128, 32 (below the threshold) | 13.6 (12.8-16.1) | 15.8 (13.1-17.4) | 1.1, unchanged |
| 2,048, 4 | 93 (85-98) | 105 (97-113) | 2.6 to 1.0 |

I expected 12%, because the number of messages stays the same and the segments only fall from 3.76
to 3.57. The rest probably comes from reads that no longer wait behind a sync, and that need no
saved reply in the primary. It equals the gain of leases, which leaves them little purpose.

A client uses it only with two requests in flight for each node. Below that, the question and its
answer need packets of their own, whereas a primary combines the confirmations of all its clients.
So the 1,000 clients of the 200-node job do not use it. The threshold is from this reasoning; other
values were not measured.

If the backup refuses or is silent for four round trips (20 to 40 ms), the read is sent again in the
usual form, and that backup is not asked for 1 s. A 0.1.0 node refuses the unknown request as a wrong
route, so a rolling upgrade needs no negotiation.

A backup that confirmed every epoch passed 3,000 random seeds: the client learns the new route from
the first reply, so at most one read is exposed. A scripted scenario catches that mutation. Its first
version did not, because the writer also reached the old primary, whose uncommitted entry then
blocked the read.

## Leases are removed
They were the only setting with which an answer depended on a clock, no test or simulation set it, and
parallel confirmation gains as much (39% against 30%). The cost of the removal is the first table: a
reader with few requests in flight waits for two more hops. The field that carried the backup's route
version in a batch acknowledgement stays on the wire, unused.
