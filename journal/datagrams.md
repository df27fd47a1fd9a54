# Datagrams

## Problem

At 128 concurrent operations a node spent 80% of its time in the kernel, and [holding
output](rounds.md) had not helped. On real machines the limit was the [packet
rate](scaling-packets.md), and 27% of the packets were bare TCP acknowledgements.

## The floor

Ten processes passed 128-byte messages to random peers, with 2 us of work for each. CPU time per
packet for both ends, without that work; two 2 s runs.

| Messages in flight | TCP, one socket per peer | One UDP socket, `sendmmsg` and `recvmmsg` |
| --- | --- | --- |
| 10, so nearly every packet is a wakeup | 30, 41 us | 31, 28 us |
| 60 | 12.8, 13.3 us | 8.8, 8.6 us |
| 130 | 10.1, 10.5 us | 7.8, 7.6 us |

That promised a quarter to a third, as long as the processes rarely sleep.

## Design

[The protocol](../docs/datagrams.md) is under the `Connection` interface, so the simulator does not
run it. A seeded test of the stream logic does; it caught each of five planted bugs.

| Question | Choice |
| --- | --- |
| Retransmission and congestion control | TCP's. Any loss moves the connection to TCP for a while, and datagrams are limited to about TCP's initial window |
| How does a reply need no acknowledgement? | It carries the acknowledgement of the request, so the requester's timer covers both. The transport needs no knowledge of requests |
| Reordering between the protocols | No datagram follows an unacknowledged record, and a record repeats the unacknowledged datagrams. The receiver needs no buffer |
| Fall back for good after a loss? | No. A stalled process looks like a loss, so long-lived connections would all end on TCP |
| Negotiation | A field of the acceptor's `Hello` that released dialers ignore. A probe over UDP alone could not prove who owns a TCP connection |

## One machine

Six nodes in each of two clusters that ran side by side on a loaded machine, with and without
`--datagrams=false`; 3 s runs. The change in operations per server CPU-second, median (range).

| Concurrency, values | MTU | Pairs | Change | Packets per operation, TCP and then UDP |
| --- | --- | --- | --- | --- |
| 128, 100 B | 65,536 | 6 | +12% (+7 to +15) | 2.8, 2.4 |
| 128, the main job's | 1,500 | 3 | +6% (-2 to +7) | 3.5, 3.1 |
| 2,048, 100 B | 65,536 | 3 | +3% (-11 to +3) | 0.61, 0.59 |
| 2,048, 100 B | 1,500 | 6 | -3% (-8 to -1) | 0.90, 0.90 |

The wrong guess was that the floor's gain would carry over. In a profile with datagrams, 13% of a
node's time went to waking receivers, 5% to submitting log writes and 25% to user space, none of
which changes. When the host starved the virtual CPUs, wakeups took 40%, and three pairs at 128 gave -12% to
+2%. Sequential runs on an otherwise idle machine varied fivefold for the same reason, and are not
reported.

The last row alternates between the protocols. Records alone, with UDP blocked, cost 3%, because
they are copied once more. Borrowing their buffers instead of allocating them moved that row from
about -5%, which is within the noise.

## Real machines

48 four-core nodes and 24 load machines with an MTU of 60,000, at `8c1409c`, in the order TCP, UDP,
TCP, UDP. Each run had steps of 1,500, 2,290 and 3,020 ops/s per node, for 12, 6 and 6 s.

| | TCP | UDP |
| --- | --- | --- |
| Packets per second out of a node, by step | 10,300; 15,600; 20,400 | 8,400; 12,900; 16,000 |
| Into a node | 11,400; 17,100; 22,400 | 8,500; 13,000; 16,400 |
| Cores of the machine | 1.75; 1.98; 1.99 | 1.55; 1.78; 1.84 |
| Cores of the node process, first step | 0.34-0.37 | 0.40-0.41 |
| Trade p50; p99, ms | 22.9, 23.7; 82, 87 | 16.5, 17.5; 73, 54 |
| Late trades by step, % | 0.01, 0.00; 0.05, 0.05; 1.09, 1.26 | 0.04, 0.00; 0.35, 0.01; 0.57, 0.03 |

This decided the default. The node process itself used more CPU time, which was not diagnosed.

## Packets that should not have existed

| Finding | Change | Its own gain |
| --- | --- | --- |
| A tenth of the traffic stayed on TCP. Nodes that dialed each other at once, as 20 or 21 of 28 pairs did at a start, each kept sending on their own connection, where nothing carries an acknowledgement | The higher ID moves to the other's connection after one round trip | Over TCP, 0.6 instead of 0.8 bare acknowledgements per operation, and +2% and +4% in two pairs |
| A client's one-way `kFinish` drew a bare acknowledgement | It requests one only after 4 s (`f81385e`) | With 500 clients, from 0.44 per operation, 7% of the packets, to under 0.01 |
| A read on a silent channel came with a map request | The read's reply refreshes the channel | One packet for each such read; not measured |
| The TCP socket of a connection on UDP looks idle, and sent keepalives. Under `TCP_USER_TIMEOUT`, losing one resets the connection | One record every 30 s (`022a825`) | 164 instead of 458 keepalives in a minute, against 162 without datagrams |

A connection that was really idle could still be reset by one lost keepalive, because
`TCP_USER_TIMEOUT` counts from the last input and overrides the number of probes. A longer timeout
would also delay the detection of unacknowledged data. So the option is now set only while a
connection sends, which costs three system calls for each burst after an idle period.

## Loss

Four nodes and 50 clients at 1,500 ops/s for 70 s, with random loss of both protocols toward the
nodes. One run each, all at the same time.

| Loss | Late trades, TCP | With datagrams |
| --- | --- | --- |
| 0.1% | 0.36% | 0.27% |
| 1% | 3.4% | 3.1% |

## What failed

| Attempt | Result, side by side |
| --- | --- |
| Poll for 8, 20 or 60 us before sleeping, to save the sender's wakeup (`aae26fd`) | -4% to -8%; -8% to -13%; -23% to -25% |
| `--poll-interval-us` 100 or 200, once it counted datagrams as events | -6% to +9% |
| Stay on TCP while a fifth of the writes exceed one datagram (`7c439a3`) | -6% (-9 to -1) in the table's last row, against -3% without it |

[Segmentation offload](client-wakeups.md#segmentation-offload) came later.

## In the simulator, and with TLS

The transport was on by default, but only a test of two streams ran its logic, and none ran the code
between that logic and a socket: the upgrade, pauses, and the last output before a close. That code is now
`HybridConnection`, over a stream and a `DatagramSocket` that both TCP and the simulator provide.

| Option | Verdict |
| --- | --- |
| Repeat the glue in the simulator's own connection | Not built. It would test a copy |
| Put every simulated connection on the product's classes | Not built. Scenarios hold single frames, which needs exact stream offsets |
| **Wrap the simulated TCP connection in 75% of the seeds** | A held or dropped frame first moves its connection to TCP, so the frame triggers keep working |

300 seeds send 2.4 million datagrams, with 4,585 repairs and 1,489 spaced flushes. The first 1,500 seeds
found no bug in the transport. One later seed found one in the new fault, whose delay bound could fall
below the ordinary latency.

The transport is an ordered byte stream, so TLS can run over it unchanged; DTLS is not needed. The one
difficulty is the switch, because the upgrade frame is encrypted and the transport cannot see it. The first
byte after it is 0, which is no TLS content type, so the TLS layer stops there and hands the rest back. My
first version lost the bytes that the transport had queued while the handler was paused. A test written
for that case found it.
