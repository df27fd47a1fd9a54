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

[The protocol](#protocol) is under the `Connection` interface, so the simulator does not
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

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Operation

| Topic | Behavior |
| --- | --- |
| Ports | A node receives datagrams on the address and number of its native port. A client uses one ephemeral UDP port for each event loop. |
| Firewalls and NAT | Allow UDP to the native port, and its replies. Without that, everything uses TCP, and a busy connection sends one probe every 16 s. A rule that isolates a node must cover both protocols. |
| Turning it off | `pairkv node --datagrams=false`. |
| Never uses UDP | RESP, bucket copies, controller connections, and a round trip above 50 ms |
| TLS | Datagrams carry the same TLS records as TCP does. Their headers are not encrypted. |
| Offload | The queued datagrams to one process pass the kernel as one buffer (`UDP_SEGMENT`, `UDP_GRO`), if it and the device allow that. Segments are split to fill them. |
| Socket buffers | A socket asks for 4 MiB. Raise `net.core.rmem_max` to that if `nstat UdpRcvbufErrors` grows. |
| A loss | Delays the connection by one round trip if another datagram follows, and otherwise by 5 ms and three round trips. That timer runs only for 10 s after either process has missed a datagram. After 130 ms without progress the connection uses TCP for 0.5 s, or up to 16 s if that repeats. |

| Event in `events_total` | Meaning |
| --- | --- |
| `datagrams_sent`, `datagrams_received` | Includes probes and acknowledgements |
| `datagram_runs_sent` | The buffers in which those passed the kernel |
| `datagram_acks_sent` | Datagrams that carried only an acknowledgement |
| `datagram_segments_shared` | Writes that were added to another datagram, and so needed no packet |
| `datagrams_missed`, `datagrams_resent` | The network lost or reordered a datagram to this node; the node repaired a possible loss |
| `datagram_fallbacks` | A connection retransmitted over TCP after a loss, or after a stall of the remote process |
| `datagram_socket_failures` | The UDP port could not be bound, so a connection stayed on TCP |
| `packet_spacing_integral` | Its rate per second is the node's spacing in microseconds. Above 0, its network is congested or it lacks CPU time |
| `held_flushes` | A connection had output, and waited because of its own or the remote spacing |

### Protocol

1. The acceptor sets bit 0 of `features` in its `HelloReply`.
2. After receiving 8 frames, the dialer sends a `DatagramUpgrade` frame with a random 64-bit token.
   The acceptor answers with its own. After that frame, each direction of the TCP connection is a
   sequence of *records*, and stream offsets count from 0.
3. Each end sends a probe over UDP, the dialer first. It uses datagrams once the reply has arrived
   within 50 ms. `ProbeHeader` has the layout of both.

A record is the header below and its payload. A datagram is a sequence of segments, each the
receiver's token, the same header and its payload. All integers are little-endian, and times count
units of 250 us.

| Field | Bytes | Content |
| --- | --- | --- |
| `offset` | 8 | Of the payload in the sender's stream |
| `ack_offset` | 8 | The number of bytes that the sender has received |
| `payload_bytes` | 4 | |
| `flags` | 1 | 1: acknowledgement request. 2: repair request. 4: probe. 8: probe reply. 16: resent. 32: the sender has missed a datagram within 10 s |
| `process_spacing` | 1 | The spacing of the sender's event loop |
| `path_spacing` | 1 | The greater of both ends' spacings, which the sender applies |
| `ack_age` | 1 | 1 plus the time since the sender last received a byte, or 0 if that does not fit. It is subtracted from a round trip |

- A write uses UDP if every record is acknowledged, and at most 16 KiB would be unacknowledged. With a spacing, or
  without offload, it must also fit two datagrams, each at most TCP's segment size and 8 KiB. Otherwise it is a record,
  which first repeats the unacknowledged bytes. The receiver skips what it has. Reaching the 16 KiB
  three times without a delivered datagram counts as a loss.
- After 30 s without a record, the next write is a record. TCP keepalives start after 45 s,
  and three lost ones reset the connection.
- A datagram requests an acknowledgement, unless it is the first to carry a requested one. The
  receiver adds it to its next write, or sends it alone after 40 ms. So a request and its reply are
  two packets: if either is lost, the requester's timer expires.
- A client's one-way requests, whose loss a node recovers from, request their acknowledgement only if
  nothing follows within 4 s.
- On a gap in the offsets, an end resends its unacknowledged bytes as datagrams with a repair request,
  and the other end answers with its own. A gap, or resent bytes that are new, count as a miss. While either
  process has a recent miss, an end also does that when an acknowledgement is late, with backoff; one-way
  requests wait for no 4 s; and writes of up to 16 KiB use UDP. None of this applies with a spacing, or without bit 1 of the probe's `features`.
- After 130 ms without a requested acknowledgement, or on any other gap, an end sends a record
  with a repair request. The other end answers with a record, and both return to step 3 after the
  delay given above.
- With a spacing, the 40 and 50 ms above grow by 6 times the spacing, and the 130 ms by 12 times. A
  record shares no packet, so a connection spaces its records by the spacing times the number of
  connections to that process, at most 6.

`src/runtime/hybrid_stream.h` and `packet_pacer.h` implement these rules. The journal has the measurements of
the protocol and of the spacing.
