# Poll pacing

Removed after 0.2.1 in favor of [batching by backlog](backlog-batching.md).

## Problem

At the main job's 1,500 ops/s a node spent 250 us on an operation, and 30 us in a closed loop.
`bench/open_loop_costs.py --by-kind` counted why, at `34557e2`, with 17 nodes, one thread for each client and
an MTU of 1,500.

| Per operation | Packets on the wire | At the servers |
| --- | --- | --- |
| Requests, of which about 0.45 carry only an outcome | 2.38 | 2.38 |
| Replies | 1.91 | 1.91 |
| Batches | 1.30 | 2.60 |
| Their acknowledgements | 1.20 | 2.40 |
| Second packets of long values, TCP, votes and the rest | 0.4 | 0.8 |
| All | 7.2 | 10.1 |

An operation also took 3 wakeups, 4.4 polls, 0.8 syncs and about 11 system calls. Separate clients need
3.9 packets at the servers for their requests and replies. So half of today's packets leaves 0.5 for each
direction between nodes, and a link that sends every 2 ms needs `partners x 500 / rate`: at most 7 partners
at 7,500 ops/s, and one at 1,500.

## Options

| Option | Result |
| --- | --- |
| Hold only the output to peers | Not built. It saves the same packets as a poll interval, but no wakeup and no sync |
| A fixed poll interval, which 0.1.3 had as a switch | [42% less CPU time](event-loop.md#removed-in-020) at 2 ms. But even 150 us cost a closed loop 29% of its throughput |
| An interval from the round trip | Not built. It would be 0 on an ordinary network, where wakeups cost as much |
| An interval from the time between two requests of a connection | Not built. By arithmetic, sequential callers on many nodes look sparse, are slowed, and then look sparser |
| **A trial in each second, on all nodes at once** | It observes the one thing that matters, for any client. One node alone could not: it changes only its own share of a caller's latency |
| `IORING_SETUP_DEFER_TASKRUN`, so that a finished sync does not interrupt the sleep | The nodes did not start; not diagnosed and not committed. A profile bounds its gain at about 4% |

## One idle machine

32 cores, separate clients, an MTU of 1,500. Medians of three runs, or the range where the host starved some.

| Nodes, ops/s each | Version | Server CPU, us | Server packets | Trade p50; p99, ms |
| --- | --- | --- | --- | --- |
| 17, 1,500 | `34557e2` | 249 | 10.2 | 2.1; 3.9 |
| | `751c4a3`, 16 partners | 119 | 9.0 | 9.2; 15.7 |
| | 4 partners | 124 | 7.4 | 8.8; 14.7 |
| | 4 partners, 1 ms | 146 | 8.1 | 5.2; 8.7 |
| | `93f7fb4`, 8 partners | 112 | 8.2 | 9.2; 17.3 |
| 17, 1,500, TLS | `34557e2` | 308 | 12.6 | 2.4; 4.6 |
| | `93f7fb4`, with [datagrams](datagrams.md#in-the-simulator-and-with-tls) | 159-221 | 7.6-8.2 | 10-19; 19-40 |
| 17, 7,500 | `34557e2` | 83 | 7.5 | 23; 99 |
| | `751c4a3`, 16 partners | 75 | 6.7 | 14; 38 |
| | 4 partners | 72 | 5.9 | 14; 35 |
| 6, 1,500 | `34557e2` | 216-264 | 8.4-9.5 | 1.2-4.9; 2-20 |
| | `93f7fb4` | 108-154 | 6.7-7.0 | 9-12; 11-22 |
| | Valkey, synced; asynchronous | 169; 88 | 5.3; 4.4 | 3.7; 0.4 (p50) |
| 6, 7,500 | `34557e2`, two runs that were not starved | 103, 104 | 8.4 | 1.4; 2.8 |
| | `93f7fb4`, one such run | 59 | 5.5 | 9.9; 19.7 |
| | Valkey, synced; asynchronous | 65; 67 | 3.9; 4.2 | 13.5; 0.5 (p50) |

With 17 nodes at 7,500 ops/s, 425 client threads saturate the machine, so the old version batches by itself.
In the starved runs of 6 nodes at 7,500 both versions took 86-90 us, and in one the new version's p99
reached the timeout of 2.5 s; that was not diagnosed. A fifth of what remains is the wakeup of the clients,
which only loopback charges to the server.

## Forty machines

One short run each, at `5f1138a`, with intervals of 0, 1 and 2 ms.

| Ops/s per node | Server CPU, us | Server packets | Trade p50, ms | Late trades |
| --- | --- | --- | --- | --- |
| 1,500 | 245, 183, 148 | 9.9, 9.3, 8.7 | 10, 15, 18 | None |
| 7,500 | 69, 59, 55 | 5.8, 5.0, 4.65 | 33, 32, 34 | 0.26, 0.14, 0.23%, within the noise |

## The price

In the latency model, which charges nothing for packets or CPU time, 2 ms doubles the late trades: 0.14-0.15%
to 0.22-0.34% in three seeds, mostly on hot keys. The machines showed no such loss, and at the rate that
decides the number of machines the shorter queues repay the wait. So the default is 2 ms, but not in the 2 ms after
a failed version check, nor in the 100 ms after a failover starts. Neither exception was measured alone. An
operator with CPU time to spare gains 7 ms for each trade with `--poll-interval-us 0`.

The CPU time at 1,500 ops/s is halved on one machine and 40% lower on forty. The packets are only 12 to 35% fewer:
most of the rest are the clients' own.
