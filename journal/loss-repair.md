# Repairing a lost datagram

## Problem

With 1% packet loss, [3% of the trades were late](datagrams.md#loss). A request or reply is usually the last packet on its
connection, so only the timer of 130 ms found its loss. The connection then stayed on TCP for at least 0.5 s, where the next
loss of a last packet costs Linux's minimum timeout of 200 ms. With many connections the fallbacks compound: in the first
run below, 96% of the packets were TCP.

## Options

| Option | Verdict |
| --- | --- |
| A shorter timer before the TCP record | Not built. The record is lost as often, and its repair takes 200 ms |
| A short timer on every connection, always | Not built. A write without a reply is acknowledged after 40 ms, so it would take four packets instead of two, on networks that lose nothing |
| A short timer on a path that has had a loss | Not built. One client sends one node about three packets per second, so nearly every loss would be a path's first |
| Count timeouts as losses | Not built. A stall causes timeouts, and an overload would add packets |
| **A short timer while either process has missed a datagram within 10 s** | A node sees enough packets to notice 1% within a second, and tells its peers in a header flag |

Resending is go-back-N over at most 16 KiB, so the receiver still needs no buffer. The timeout is 5 ms plus twice an estimate of
the round trip that falls at once and rises slowly: an acknowledgement that waited for a write raises it little, and an
overload raises it until resends stop. A congested path, which has a spacing, keeps the repair over TCP. One lossy client
puts all connections of its nodes into this mode, at the cost in packets shown below.

## Measurements

Four nodes on two cores, 30 clients, 4,000 ops/s for 12 s, 1% loss of all packets, no poll pacing; a shared machine, one run each.

| Version | Late trades | Trade p99, ms | Packets per operation, UDP; TCP |
| --- | --- | --- | --- |
| Before | 2.5% | 166 | 0.4; 7.9 |
| Resends by timer and on a gap | 1.1% | 111 | 5.8; 0.9 |
| In that mode also: one-way requests ask for an acknowledgement at once, and writes of up to 16 KiB use UDP | 0 of 9,751 | 14 | 6.3; 0.2 |

I expected the first step to suffice. The last two changes were not measured separately. Resends and their answers are 0.5 of
a node's 4.0 datagrams per operation, and most repair nothing.

With one event loop for each client, alternately, two runs of 10 s each: 6.7% and 6.1% late before, and 0.38% and none after.
The 0.38% was not diagnosed; other work on the machine had tripled that run's median.

The first version also counted a repair record with new bytes as a miss. On a starved host, one overloaded run without packet loss then resent
107,000 datagrams in 2 s. I suspect that rule, because a record can overtake a queued datagram, and removed it.

## What remains on TCP

A connection's first eight replies, one write in 30 s, writes above 16 KiB, and heartbeats. A lost one still costs 200 ms if no other follows.
