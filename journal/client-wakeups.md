# The kernel's share of a node: wakeups, offload and cache misses

## Problem

The [reference run](reference-run.md) saturated near 200,000 ops/s. At 190,000, a node spent 17% of its core on waking clients,
15% on the rest of `sendmmsg`, 5.5% on `recvmmsg` and 5% on TCP. Another 10% were first accesses to the objects of a connection.

Datagrams between clients and nodes for each operation, calculated from the mix. A trade's keys are on 2.6 of the eight nodes,
and a tenth of the trades are hot.

| | To nodes | From nodes |
| --- | --- | --- |
| Reads and writes | 0.80 | 0.80 |
| A trade's reads | 0.52 | 0.52 |
| Prepares and votes, or a hot trade's request and reply | 0.49 | 0.49 |
| Outcomes | 0.47 | |
| Sum | 2.28 | 1.81 |
| If one node forwarded a trade's reads and its commit | 1.2 | 1.2 |

The run had 3.2 datagrams and 0.23 TCP packets for each operation, including those between nodes. That is less than the sum, since
the ten clients of a thread share a socket. So there was no surplus to remove, and the work went into the cost of each packet.

## Changes

Four pinned nodes on a shared machine, logs on tmpfs, 500 clients on 50 threads, a closed loop of 600. Each row lacks only one change.
Three alternating runs of 2 s.

| Build | Thousand ops/s for each node | Gain of the change, by the medians |
| --- | --- | --- |
| All changes | 54.1, 55.9, 58.3 | |
| Each reply wakes its client | 39.6, 41.9, 50.7 | 33% |
| No prefetch across connections | 36.1, 48.2, 49.5 | 16% |
| No segmentation offload | 48.5, 49.9, 52.8 | 12% |
| UDP sockets in the epoll set | 53.8, 55.2, 57.6 | Within the noise |

Eight nodes on a machine of their own, 200,000 ops/s for 4 s, three runs. The last row followed the second in the same cluster.

| Build | Trade p50, ms | Trade p99, ms | Waking clients, % of a node |
| --- | --- | --- | --- |
| `5b19b2a` | 175, 21, 18 | 1,130, 43, 34 | 11-14 |
| With the prefetch | 23, 22, 16 | 46, 58, 43 | 14-16 |
| And a poll interval of up to 0.4 ms | 11, 9, 12 | 22, 20, 55 | 2 |

### A busy client polls

On loopback the sender runs the receiver's wakeup, and on a virtual machine that costs more than the packet. A loop with five
requests in flight now sleeps on a timer instead of on its sockets, for a fifth of the round trip. **Across a real network the node never paid
for that wakeup, so there only the client gains.** A client of the full-size job, with 300 ops/s on its own loop, never polls.

Four clients with a thread each, the same four nodes, three alternating runs; without and with the interval:

| Calls in flight for each client | Thousand ops/s for each node | Client CPU, us/op |
| --- | --- | --- |
| 8 | 25.3-25.9; **23.1-26.2**, and a read's median rises from 0.16 to 0.20 ms | 25.4-25.7; 19.7-21.0 |
| 32 | 51.6-54.7; 51.0-56.9 | 12.9-13.3; 11.2-12.4 |
| 512 | 83.4-85.0; 84.4-93.7 | 9.4-9.7; 9.0-9.5 |

My first limit, 0.4 ms, needed 2,500 replies per second. On eight nodes a closed loop of 1,000 then had two stable states: 115,000-142,000
ops/s just below that rate, and 191,000-224,000 above it. The limit is now 1 ms.
It also slowed one client's reads of 100 KB by a tenth (11,000-11,700 for each node, against 12,500-13,500), since a poll reads one buffer.
No interval now follows an event of a TCP socket (12,800-13,200).

### Prefetch across connections

With 1,000 clients a datagram holds one request, so the [prefetcher](cache-misses.md) ran on batches of one. Now each step runs for all
segments of a `recvmmsg` batch: the path, then the connection, channel and session, then the prefetcher's own steps. The preview has no
side effects, so it needs no copy and no second queue. For the same reason it cannot see through TLS.

### Segmentation offload

[An earlier estimate](backlog-batching.md#changes) bounded its gain by TCP's 5%. That share rose to 8-10% once the iterations shortened, and one long write kept all later
ones on TCP until its acknowledgement. A write's full datagrams are now one buffer, without padding or a change of the format. The limit of 16 KiB without an
acknowledgement stays, and so does TCP for long writes under congestion. Replies that do not fill their datagrams are not joined.
Values of 8 KB from two clients were as fast as over TCP (medians of -5% and +2% at 2 and 32 calls). All runs were on loopback, so none reached the fallback for a device without checksum offload.

### `ppoll`

epoll's callback ran for each datagram received and each one freed. Without it, `sock_def_readable` fell from 1.1% to 0.2% of a client's core in
one profile. The throughput did not show that. `ppoll` fails when the descriptor limit is below its count, which an existing test found.

## What failed, or was not built

| Idea | Result |
| --- | --- |
| Timers wait for the next poll too (`4df3bd8`) | 1-5% less client CPU time, and no better latency |
| A third of the round trip; an interval from 2.5 requests in flight; 8 or 96 datagrams for each iteration instead of 24 | All within the noise, which was 25% |
| Huge pages, glibc's allocator or the node's block cache in the load generator | At most 8%, in single runs. They would not change the product |
| Outcomes only to the home, which forwards them | Not built. By the profile it saves about 1.5% of a node here, and adds packets between the nodes of a large cluster |
| One node forwards a trade | Not built. It saves an estimated 13% of a node, and adds six hops to the trade whose p99 is the limit |
| Connected sockets | Not built. The route lookup is 1.2%, and each destination would need a system call |

## What stands in the way

- **Datagrams.** At 250,000 ops/s, `sendmmsg` still takes 20-26% of a node and `recvmmsg` 9-10%, about 10 us for each operation. No kernel
  function has more than 1.6% outside the wakeups. Only fewer client datagrams or AF_XDP would change that.
- **The load.** It takes 17-18 of its 22 cores at 250,000 ops/s. Its profile is flat, and mostly cache misses after each sleep.
- **Code layout.** At `fc4041f`, 250,000 ops/s were sustained in one run of three, with a trade p99 of 35 ms. A build with `-flto -fprofile-use`
  sustained them in all three, at 18, 49 and 18 ms, though after less load on the same cluster. Its clients took 16.7 cores instead of 17.5.
  The recipe: build with `-fprofile-generate`; run `pairkv bench --accounts 100000 --rate 30000 --duration 10 --threads 4 --clients 100` on four nodes and stop
  them; rebuild in the same directory with `-flto=auto -fprofile-use -fprofile-correction -fprofile-partial-training -fuse-ld=bfd`. It is not adopted, since
  it doubles the build and makes it need etcd.
- **TLS.** With 375 clients, three nodes each carry 31,000-35,000 ops/s with it and 42,000-55,000 without. OpenSSL takes a quarter of a node's busy time, in
  dependent cache misses on objects whose addresses it hides. Saving two of its calls for each record gained nothing measurable. Next: decrypt a whole batch
  before its preview. The target of 10% probably needs a record layer with its keys beside the connection.
