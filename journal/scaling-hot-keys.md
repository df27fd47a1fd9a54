# Bottleneck: versioned trades on a guild bank

## Problem

At full size each bank is in 60 trades per second, one every 16.7 ms. Versioned trades on one key
form a chain: each must learn the previous one's value before it can commit. On one machine a link
of that chain, a *turn*, is short. With 2 ms hops it was 19 ms, so every bank's queue grew until its
trades timed out, with no fault at all.

## Steps

40 nodes on four-core machines, 60,000 ops/s, 20 banks (60 trades/s each), one kill and one pause
in 23-28 s. One run each.

| Version | Hops in a turn | Hot trade p50 | Late hot trades | Late trades |
| --- | --- | --- | --- | --- |
| Reservations | 8, and 2 syncs | 2,146 ms | 99.8% | 10.7% |
| Votes are kept while no request waits for their locks | 8, and 2 syncs | 2,114 ms | 99.9% | 10.9% |
| The benchmark's retry also repeats its other values | 4, and 1 sync | 58 ms | 31% | 3.8% |

The counters showed that 5 of 24,272 retries reused their votes. I blamed the participants' 40 ms
query, which released the locks of every queued attempt. That was one cause, but fixing it alone
changed nothing: the benchmark drew new padding for every value in a retry, so no retry matched its
votes. A three-second run on one machine would have shown that.

## Provisional versions

A turn of 10 ms still keeps a bank 60% busy, and the banks on slower machines fell behind for good.
Half of the turn was the wait for the previous write to commit, before its value could be revealed.

The home now answers a failed optimistic check at once. The value may be uncommitted, and a failover
may drop it and give its log index to another write. So the version in that reply includes the
epoch, and only that epoch's primary accepts it. There the retry follows the write in one log, and
commits only if the write does. Anywhere else the check fails, and the caller gets a newer value.

| Option | Verdict |
| --- | --- |
| The plain version, unconfirmed | Wrong: after a failover the check could pass against another value |
| The backup answers the client | 3 hops and a sync, and clients would need to match replies across connections |
| A ticket that the home remembers | Needs state that outlives the reservation |
| **The epoch inside the version** | 2 hops, no state, and it fails safely wherever it is not understood |

With it, and with unconfirmed trade reads, 13% of hot trades were late on 100 nodes although a read
took 11 ms there, against 31% on 40 nodes with 8.7 ms reads. It was not measured by itself.

The price is that the function passed to `Client::Update` may see a value that never commits. It
could already see values that are inconsistent with each other. Plain commits and RESP never get a
provisional version. The history checker does not count such a value as a read, and checks a
committed retry against the real version.
