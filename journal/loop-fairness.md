# Bounding one loop iteration

## Problem

1,000 connections that each read 50 values of 64 KiB to 1 MiB got healthy nodes evicted. One iteration
read every ready socket, ran every request in that input, and sent every output. The bytes read from one
socket were bounded, but a request of 20 bytes causes copies of 1 MiB, and nothing bounded the number of
sockets. Heartbeats and batch acknowledgements waited for the end of the iteration.

Two other resources had no owner either. Accepted connections took the last descriptors, so the log could
not open its next segment. And every connection waited for its own name lookup, which takes 5 s if the
first name server does not answer, while a connection times out after 3 s.

## Why the checks missed them

| Check | Reason |
| --- | --- |
| Simulator | Time stands still in an iteration, and it has neither descriptors nor names |
| Benchmarks and chaos | A few connections, small values, numeric addresses |
| `AcceptResumesAfterDescriptorsWereExhausted` | It tests that accepting resumes, not who else needed a descriptor meanwhile |

## Choices

None of the rejected options was built.

| Question | Choice | Rejected |
| --- | --- | --- |
| What to count | Time, in slices of 1 ms and budgets of 4 ms | Bytes or frames, which say nothing about a request's work. The price is one clock read for each request |
| Where | Below `Connection`, so that RESP, TLS and in-process connections have it too | In the poller. All datagram connections share one descriptor |
| Who goes first | New input has its own budget, as new flows do in FQ-CoDel | One queue. A client with one small request would wait for 1,000 slices |
| Liveness | Peer and control channels are exempt; their work is proportional to their bytes | A heartbeat thread. It would vouch for a loop that serves nobody |
| Descriptors | The kernel returns the lowest free number, so a socket with one of the highest numbers is closed. That needs no count, and holds whoever else opens files | Deriving `--max-connections` from the limit, which must guess the needs of peers, RESP, HTTP and the log |
| Names | Look up each time, but wait only 20 ms if an earlier result exists | A cache with a lifetime. `getaddrinfo` reports none, and a moved node must be found at once |

The simulator's `ShouldYield` returns true at random, so every path that continues later runs in the seeds.

## Measurements

Four nodes on a shared machine at a load average of 60; one run each. The new release also has the RESP
front end's own limits on large replies, so the first row is not this change's gain alone.

| Load | 0.1.3 | 0.2.0 |
| --- | --- | --- |
| 1,000 connections each pipeline 50 reads of 64 KiB | 3 failovers; an unrelated write waits 1,044 ms | No failover; 41 ms |
| 1,100 connections to a node with 1,024 descriptors | Not run again | 361 are refused with an error; no failover; 22 ms |

While a node refuses clients, `pairkv status` cannot ask it either, and reports the cluster as degraded.
The name lookups are tested only against a lookup function that blocks, not against a real name server.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Fairness

| Resource | Rule in each loop iteration |
| --- | --- |
| Input | A connection gets slices of 1 ms. After 4 ms, further connections join a round-robin backlog, which gets 4 ms of its own. `input_postponements` counts that. While waiting connections hold 8 MiB in all, each reads only 4 KiB at a time. |
| Output | Every output of up to 32 KiB is sent. Larger ones take turns, with 512 KiB each and 2 MiB together. |
| Exempt | Connections between nodes and to the controller, so that a busy node is not taken for a failed one |

### File descriptors

A server raises its limit on open files to the hard limit, and divides it.

| Share | Used for |
| --- | --- |
| The first three quarters | Anything. Further clients are refused with an error. |
| The last quarter | Connections to and from other nodes, controllers and HTTP, and files |
| The last 64 | Only files, such as the log |

### Before authentication

A connection has 5 s for the native handshake, or 10 s for `AUTH`. Until then it is read 4 KiB at a time,
and these limits apply to the native and RESP ports of a process together.

| Unauthenticated | Limit | A further one |
| --- | --- | --- |
| Connections | 8,192. Once three quarters of the descriptors are in use, also a 32nd of the descriptors | Closes the oldest, once that is 100 ms old |
| TLS sessions | 256 | Waits, and closes the oldest once that is 4 s old |

The event `unauthenticated_connections_evicted` counts those closes. On every port, a ClientHello above
16 KiB closes its connection, and so do more than 16 TLS key updates in one read.

Each loop iteration starts TLS handshakes for about 1 ms, after its other input, and skips peers that have closed.

### Host names

Each new connection looks its name up. If no name server answers within 20 ms, or the lookup fails for
now, it uses the name's last addresses. A node looks up every other node's name when it joins, so a
later failover needs no name server.

### Reconnecting

When a node returns from a partition, it and its peers replace the connections that are still waiting
for a TCP retransmission. `stalled_peer_channels` counts those.
