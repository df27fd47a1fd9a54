# Fewer datagrams between clients and nodes

## Problem

The [reference run](reference-run.md) allows a node 27 us for an operation, and client datagrams took about 10 of them. The aim was to cut
the kernel's part by 40%, and to halve the load generator's CPU time. **Both were missed.**

Four pinned nodes at 27,500 ops/s each, on a shared machine, with logs on tmpfs. Percent of a node's core, of which the kernel had 59:

| `sendmmsg`: 35 | | The rest | |
| --- | --- | --- | --- |
| Waking the receiver | 7.8 | `recvmmsg` | 7.7 |
| The receiver's IP and UDP code, and the softirq | 12 | Writing the log to tmpfs | 4.6 |
| Building the buffer | 5.1 | `ppoll` | 1.1 |
| The route | 2.4 | TCP | 1.6 |

So a send costs about 5 us and a receive 1.2 us, spread over a hundred functions. The system calls themselves are under 1%, which leaves nothing for io_uring.

| Messages to; from nodes, calculated for eight | Today | With a home that coordinates | The least |
| --- | --- | --- | --- |
| A read or a write | 1; 1 | | 1; 1 |
| A trade's reads | 2.6; 2.6 | | 1; 1 |
| Prepares; votes | 2.6; 2.6 | 1; 1 | 1; 1 |
| Outcomes | 2.6; 0 | 0; 0 | 0; 0 |

No datagram only acknowledges: a node sent 4 such among 364,000. **My wrong guess was that messages are packets.** A busy node's replies to one thread
already share them. At 240,000 ops/s a node made 1.0-1.6 sends for each operation, those to other nodes included, and 0.6-0.7 when saturated.
There the kernel had only 24-29% of the core.

## Changes

`f4adc5cd` switches each variant in one running cluster. Eight nodes on a machine of their own, 240,000 ops/s for 2.5 s after a warm-up of 1.5 s, three runs.
That warm-up was too short: most phases started a credit limit, so their tails say nothing, and the costs, which are divided by the goodput, vary with it.

| Variant | Goodput, thousands | UDP sends of both sides for each operation | Generator, user + kernel us |
| --- | --- | --- | --- |
| None of the first three changes below | 169, 210, 238 | 3.07, 3.23, 3.81 | 66+31, 54+34, 42+32 |
| All three | 199, 220, 235 | 2.17, 2.81, 3.62 | 54+24, 52+31, 45+30 |
| The same, later in each run | 217, 223, 238 | 2.64, 3.26, 3.68 | 50+28, 49+32, 42+33 |
| Without splitting | 207, 217, 233 | 2.47, 2.66, 3.39 | 50+25, 52+28, 45+32 |
| Without waiting outcomes | 212, 239, 223 | 2.63, 3.32, 3.32 | 50+28, 42+30, 49+32 |
| Three other runs: all three | 228, 229, 222 | | 47+30, 47+32, 51+32 |
| With one core for each thread | 227, 236, 237 | | 44+30, 37+30, 34+32 |
| With huge pages | 229, 240, 239 | | 46+29, 43+30, 40+32 |
| With timers that wait for the poll (not kept) | 222, 227, 237 | | 49+25, 47+25, 40+27 |

| Change | Its own gain |
| --- | --- |
| The segments to one process are split to fill one offloaded buffer, and joined on arrival. An urgent reply no longer flushes the backlog to all other clients | Within the noise |
| A busy client's outcome waits up to 3 ms for another datagram to its node. It was [100 ms](commit-packets.md#outcomes-that-wait) in an earlier attempt | With the first change, 4.76 instead of 5.16 sends in one run on a shared machine; by the profile, 2% of a node |
| A busy client sleeps and polls with one system call instead of two | Within the noise |
| The generator keeps each thread on two cores, and has the servers' block cache and huge pages | On a shared machine with 16 threads on 4 cores, user time of 26, 25 and 26 us against 31, 32 and 29; at first 34, 34 and 31. On eight nodes at 250,000 ops/s, 40, 40 and 52 us with the pairs of cores and 49, 46 and 47 without. **It is no gain of the product** |

## The home coordinates while its node is busy

That is the existing commit with one datagram each way. Thousands of ops/s, alternately:

| Load | One round | The home coordinates |
| --- | --- | --- |
| Eight nodes, 290,000 offered, before the [dip](reference-run.md#just-above-the-capacity) was repaired | 212, 208, 215 | 288, 284, 265 |
| The same, 240,000 offered | 217, 223, 238 | 228, 236, 234 |
| Four nodes on a shared machine, a closed loop of 1,000 | 185, 194, 148 | 176, 158, 176 |
| The same, of 500 | 160, 155, 160 | 153, 171, 168 |
| Eight nodes after that repair, on a busy host, with the switch below: 250,000 offered | 245, 249, 216 | 219, 250, 246 |
| The same, 300,000 offered | 239, 254, 274 | 275, 271, 240 |
| The same, a closed loop of 2,000 | 226, 251, 269 | 185, 243, 277 |

I took the first row for a higher capacity, and built `d432871e`: a node whose mean queue delay exceeds 1 ms says so in its credit, and the clients of a cluster of up to 17 nodes then
leave their commits to the home. The other rows show about the same number of packets and no clear gain, so it is reverted. It would also need a new calibration of the simulator's overload scenarios,
whose capacity it raises.

## TLS

TLS does not lose the datagram path. It hid the requests from the [prefetcher](client-wakeups.md#prefetch-across-connections), and OpenSSL's state for a session is a dozen allocations, each a cache miss.

| Option | Result |
| --- | --- |
| **Call `SSL_read` for a whole batch of datagrams, before the prefetcher** | Kept. Its own gain is unknown. With the changes above, 51,000 against 47,000 ops/s in one run of 100 clients on a shared machine |
| A record layer of our own after the handshake, with OpenSSL's ciphers and the keys beside the connection (`59d5efac`) | Two nodes on a shared machine, a closed loop: 14.5 and 12.4 us of user time against 18.9 and 18.8, and 8.1 and 7.2 without TLS. Reverted: it is a security protocol written here, beside OpenSSL's |
| Another library's AES-256-GCM | For 60, 500 and 4,000 bytes in a hot loop, OpenSSL takes 341, 486 and 1,184 ns, libgcrypt 161, 266 and 886, and Nettle 90, 304 and 2,066. Using one needs that record layer too |

Even with that layer, libcrypto and its parameter lookups took 11% of a node's busy time, so the target of 10% is out of reach with OpenSSL 3.0.

**The reference run with TLS did not start.** With 1,000 new clients, every variant had a goodput near 0 in the first 5 s. `dc16175` did the same with 1,000 new connections to one core,
and a later build had not recovered after 15 s. Handshakes took 88% of that core: the test machine's OpenSSL configuration selects P-384, which 3.0 computes with generic code.
[The cause and the fix](bugs/bug-tls-handshake-storm.md) have their own entry.

## Rejected

| Idea | Why |
| --- | --- |
| One node forwards a trade's reads | It would save about 1.5 us, of which forwarding takes back an estimated half, and add two hops |
| A client sends everything through one node, which relays the segments | An estimated 2 us better than the backlog at equal latency. But that node's pause would stop all of the client's calls |
| At most 32 datagrams of input for each iteration | Tried: at 250,000 ops/s the goodput fell to 104,000-114,000 |
| Reading from backups, so that a trade touches fewer nodes | 2.0 nodes instead of 2.6, or 0.7 us, and nothing in a large cluster |

## What stands in the way

- **A node.** Fewer packets cost latency, by waiting or by hops, and the backlog already trades one for the other. What remains is the cost of one send, which only AF_XDP would lower.
- **A client.** An operation takes 5.6 us on one busy thread, and 55-80 us on a thread with 3,000 ops/s, which wakes for nearly each one with cold caches. In the library's profile no function exceeds 1.5%.
