# Large and unread RESP replies

## Problem

Two loads of one client stopped a healthy cluster, or the client itself.

- 1,000 connections that each read 50 large values. Each pipeline became one merged read, so the front
  end asked for gigabytes at once. Nodes missed their probes and were evicted.
- 400,000 `GET`s of 1 KiB, sent before any read. At 128 MiB of unsent replies the server stopped reading, the
  client blocked in `send`, and both waited for ever.

**Why no check found them.** Every limit was on bytes that had arrived, and a read is small until its reply
arrives. The largest tested read load had four connections. The deepest tested pipeline had small replies.

## Bounding bytes of unknown size

| Option | Verdict |
| --- | --- |
| Limit the calls in flight | A limit that is safe for 4 MiB values starves small ones |
| A size limit in each request | Exact, but a wire change, and it bounds no sum |
| Remember the large keys | Learns only after the burst |
| **Predict from the connection's last reply, and queue by bytes** | Chosen |

A server charges each call its predicted bytes against 4 MiB. While that is used up, a read predicted above
64 KiB waits in a fair queue, and smaller reads and writes pass. At first a new connection was taken to read 64 KiB values.

A wrong guess: I thought that this start value was enough. With 1 MiB values each new connection was
undercharged 16 times, and nodes were still evicted. It took three steps, on 1,000 connections that never read:

| A new connection's prediction | Longest stall of a node, or of a write | Runs with an eviction |
| --- | --- | --- |
| Like the previous new ones; its queue position stays that of 64 KiB | 0.35-0.52 s for a write | 3 of 4 |
| And a charge of 512 KiB for each value, so 16 MiB in the first burst | 89-125 ms for a `PING` | 3 of 3, under a 40 ms failure detector |
| **Slow start: 1 MiB, halved by each small first reply** | Under 60 ms for a `PING` | 0 of 3, under that detector but at half the machine's load |

The price is that the first read of a new connection is not merged.

The prediction fails once when a connection changes from small to large values. The nodes' own limits and
the event loop's time slices have to carry that case, and a single `MGET` of 32 MiB too.

Four nodes, single runs, on a shared 32-core machine with a load average of 60 to 80. The pause is the longest
time without a commit of an unrelated `SET`. The rows for 1 MiB were taken at 5d51353, so they
include the event loop's fair queue.

| 1,000 connections x 50 reads | 34557e2 | With the budget |
| --- | --- | --- |
| 64 KiB, read at once | Ends in `-TRYAGAIN`; 2 evictions; pause 1.2 s | 11,600 reads/s; no eviction; 0.06 s |
| 1 MiB, read at once | Not run | 800 reads/s; no eviction; 0.03 s |
| 1 MiB, never read | 4 evictions; 3.7 s | No eviction; 0.05 s; 611 MiB of memory |

## Unread replies

Redis buffers every reply. I buffer the commands instead, which are smaller where it matters: at 16 MiB of unsent
replies a connection stops executing but keeps reading. A limit of 256 KiB would have saved memory, but a bulk
load with `+OK` replies would then have had to fit into the input buffer. So the low limit applies only while the
server's buffers are a quarter full. At 64 MiB of waiting commands the server stops reading, and closes the
connection if the client reads nothing either.
