# Coalescing under congestion

## Problem

200 nodes [saturated at their machines' packet rate](scaling-packets.md#saturation), near 570,000
ops/s, while a node process used half a core. A node has about 1,200 connections there, and none is
busy enough to batch. The queue forms in the network, where messages cannot merge.

## Design

[The rules](#congestion) move that queue into the process: under congestion, the
packets to one remote process are a *spacing* apart.

| Question | Choice |
| --- | --- |
| A spacing, or a limit on the process's packet rate? | A spacing. By arithmetic both save the same packets for the same mean delay, but a rate limit also delays the sparse connections, which gain nothing |
| One unacknowledged packet for each connection? | Not built. It adds a round trip of waiting without any congestion, and bounds nothing with 1,000 clients |
| The signal | The median round trip above its base. Headers say how long an acknowledgement waited, so every reply is a sample and no probe is needed. The median measures the process's own machine |
| Who waits? | Both ends. A congested node receives as many packets as it sends, and its clients see only one slow node among hundreds |
| Several clients in one process | Their segments share datagrams below the `Connection` interface. One shared channel would also have to multiplex client IDs, generations and fencing |
| Fewer partners | Not built. Clients are most of a node's destinations, and [failovers would take longer](partner-count.md) |
| Loopback | Never spaced: [holding output there](rounds.md) gains nothing |

## Forty machines

40 four-core nodes, 20 three-core load machines with 10 clients on one thread each, 4M accounts, 200
guild banks and versioned trades. Each run had steps of 4 s, of which the first second is left out. A
temporary patch made the constants parameters. A row is one run, all on one cluster. At the end the
audit passed, and all copies were equal. [The machines' speed varies](scaling-0.1.3.md#machines).

| Late trades, % | 60,000 ops/s | 160,000 | 400,000 | 600,000 | Committed of 900,000 |
| --- | --- | --- | --- | --- | --- |
| Neither mechanism | 0.01 | 1.3 | 19 | 61 | 731,000 |
| Shared datagrams only | 0.01, 0.00 | 0.03, 0.03 | 4.9, 5.3 | 24, 28 | 850,000, 806,000 |
| **And twice the delay above 8 ms** | 0.01, 0.00 | 0.05, 0.02 | 3.5, 2.1 | 18, 15 | 862,000, 849,000 |
| Twice the delay above 5 ms | 0.00 | 0.04 | 2.1 | 12 | 865,000 |
| Integral law, toward a delay of 5 ms | 0.00 | 0.24 | 8.1 | 20 | 842,000 |
| A fixed 15 ms | | | 15 | 22 | 845,000 |

| Packets per second of the median node, out and in | 60,000 ops/s | 160,000 | 400,000 | 600,000 | 900,000 |
| --- | --- | --- | --- | --- | --- |
| Neither mechanism | 7,700, 8,500 | 16,900, 19,100 | 31,300, 35,600 | 36,000, 39,200 | 33,600, 27,900 |
| Shared datagrams only | 7,100, 7,900 | 15,100, 17,400 | 18,000, 27,600 | 19,900, 30,900 | 20,600, 25,200 |
| **The default** | 7,200, 8,100 | 15,700, 17,700 | 18,500, 25,100 | 16,600, 22,900 | 14,200, 17,600 |
| A fixed 15 ms | | | 4,300, 4,500 | 5,800, 6,100 | 7,200, 8,400 |

- At 900,000 ops/s the limit is the CPU time of the node and load processes.
- This size is too small to collapse. With only 59 destinations, the machines' tunnel batches by itself
  and passed 36,000 packets per second.
- The integral law was my first. It drove the starved machines to the maximum spacing, which did not
  lower their delay. On an earlier cluster it raised the late trades at 280,000 ops/s from 3.6% to 12%.
- 5 ms may be better near saturation. 8 ms leaves the slow machines of the main job alone.
- Allowing one-round commits at round trips above 45 ms changed nothing at a fixed 15 ms: 21% against
  22% late at 600,000 ops/s.

A node received these frames per second at 600,000 ops/s, with neither mechanism: 50,700 requests,
4,800 batches and as many acknowledgements, 2,900 prepares and as many votes, 8,500 decisions, 6,100 of
their acknowledgements and 1,400 queries. Bare acknowledgements and retransmissions were negligible. So
requests and replies are most of the packets, and removing any other message would gain little.

## The fan-out of 200 nodes, emulated

16 nodes in network namespaces and 48 load threads with 7 clients each. A `tbf` queue of 90 ms lets
each node send and receive 4,100 packets per second. For each destination, that and 45,000 ops/s
equal 22,000 packets per second and 3,000,000 ops/s on 200 nodes with 140 load machines. The machine was
shared with other jobs. One run each; every check held.

| Offered ops/s | 0.1.2: committed, late operations | `b061961`: committed, late operations |
| --- | --- | --- |
| 6,000 | 5,900, 0% | 5,900, 0% |
| 15,000 | 5,400-8,900, 100% | 15,000, 1% |
| 25,000 | 6,200-11,200, 100% | 25,000, 9% |
| 45,000 | 8,300-12,200, 100% | 45,000, 30% |

It reproduces the collapse, and shows its cause: the full queue loses datagrams, every connection
returns to TCP, and TCP's acknowledgements and retransmissions keep the queue full. Datagrams fell to
3% of the packets. The first version (`622fdde`) survived those steps, but fell into the same state
after a jump from 6,000 to 45,000 ops/s. These runs had no admission control:

| Variant | Committed after the jump | Late operations |
| --- | --- | --- |
| `622fdde` | 29,000-37,000 | 92-95% |
| `b061961`, which adds the next three | 45,000 | 27-40% |
| Without the doubling step of the spacing | 33,000-39,000 | 100% |
| Without keeping datagrams after a loss | 45,000 | 29-40% |
| Without the longer spacing of records | 45,000 | 26-46% |
| Without the longer acknowledgement timers | 36,000-39,000 | 80-83%, with 30 times the bare acknowledgements |
| Without the doubling step, but with a limit of 50 ms instead of 25 | 45,000 | 26-35%, after 2 s |

So the doubling step avoids the losses, and a higher limit ends them. That limit now applies only after
a loss. A second test started at 20,000 ops/s on new connections, and cut the packet rate to a quarter
for 1.5 s. The machine was overloaded too, so it only ranks the variants:

| Variant | Committed in the last 5 s | Late operations in the last second |
| --- | --- | --- |
| The default | 46,000-52,000 | 55% |
| A limit of 25 ms | 39,000-42,000 | 74% |
| Without keeping datagrams after a loss | 40,000-49,000 | 99% |
| Without the longer spacing of records | 16,000-26,000 | 100% |

In a model with one queue (`packet_pacer_test.cc`) the law oscillates: the delay peaks at 30-50 ms, and
the link is 93-99% busy.

## 200 machines

One run at `c665853`, which predates the higher limit after a loss: 1,000 clients on 150 load machines,
1,000 guild banks, versioned trades and steps of 4-6 s. The other columns are medians over the nodes.
[scaling-0.1.3.md](scaling-0.1.3.md#saturation) has the figures.

| Offered ops/s | Committed | Late trades | Packets per second, out and in | Spacing, ms | Cores of the process |
| --- | --- | --- | --- | --- | --- |
| 300,000 | 300,000 | 0.45% | 8,400, 9,300 | 0 | 0.39 |
| 600,000 | 597,000 | 3.9% | 15,300, 17,100 | 0 | 0.45 |
| 1,000,000 | 991,000 | 29% | 17,600, 20,300 | 4.4 | 0.48 |
| 1,500,000 | 1,477,000 | 72% | 17,600, 19,000 | 8.9 | 0.54 |
| 2,000,000 | 1,719,000 | 91% | 18,300, 18,100 | 12 | 0.59 |
| 3,000,000 | 1,678,000 | 94% | 18,000, 17,000 | 12 | 0.58 |

The packet rate stays flat while the throughput triples, the median node lost no datagram, and latency
recovered within a second. But spacing buys that throughput with latency, so most trades are late.

The plateau is not the transport's limit. I had overlooked `--max-pending`: the load generator keeps at
most 200,000 operations unfinished, and did not send 14.2M of the 14.3M that were refused. With that
limit scaled down, the emulation also stops early, at 35,000 of 45,000 ops/s. What 200 machines carry
without it is not known from this run.

## Bugs

| Symptom | Cause | Fix |
| --- | --- | --- |
| After some overloaded runs, 12% of an almost idle cluster's samples were 10 ms above their base | Input was timed with the loop's cached clock. A stall before the read shortened a round trip, which became the base | Read the clock (`622fdde`); 0% |
| With UDP blocked during congestion, a tenth of the trades stayed late for good | A busy stream reached its 16 KiB of unacknowledged bytes before its timeout, and the record that followed repaired the loss without counting it. My first fix, counting timeouts, changed nothing | Count those records too; no late trade after 2 s |

## New connections

A connection took 7 TCP segments before its first request. Delaying the first acknowledgements makes
that 5, or 4 if a request follows at once. Dials are not paced, because each one has a request waiting.
New connections use TCP without spacing until their ninth reply, so new clients that start above the
packet rate of an unspaced cluster still overload it for seconds.

## Loopback

Six nodes with the old and the new `src/runtime`, side by side on a loaded machine; four 3 s pairs. The
operations per server CPU-second changed by -1% (-5 to +1) at 128 concurrent operations, and by -3% (-7
to +2) at 2,048. A profile put 1% in the clock reads and samples, which loopback has skipped since.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Congestion

Each event loop measures by how much its round trips exceed the least one to the same process. If the
median exceeds 8 ms, the loop keeps a *spacing* of about twice the excess between its packets to each
process, and asks those processes to do the same. The packet rate is then bounded by the number of
remote processes divided by the spacing, whatever the load.

| Topic | Behavior |
| --- | --- |
| Limit | 25 ms, and 50 ms for 0.5 s after a loss. `pairkv node --max-packet-spacing-ms` sets the latter; 0 turns it off for what that node sends. |
| Never waits | The first packet after a pause, a full packet, a retransmission, the commit of a versioned trade on a hot key and the reply to a failed check, and packets within one host. Neither does anything that never uses UDP, such as heartbeats, or a connection whose UDP is blocked. |
| Few packets | A loop that sends fewer than 2,000 packets per second keeps no spacing of its own. |
| Several clients | Connections from one event loop to one node share datagrams, also without congestion. Each `pairkv::Client` has its own loop, so let the threads of a process share one. |
| A loss | Is repaired over TCP, but the connection keeps using datagrams, until three losses pass without a delivered one. Detecting it takes up to 12 times the spacing longer. |
| New connections | Are not spaced before their ninth reply. Raise the load of new clients over some seconds if it needs spacing. |
| A longer route | Counts as congestion for 30 to 60 s. |
