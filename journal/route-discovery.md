# Route discovery and flow control in the client

## Problem

The late-trade ratio is roughly the share of trades that touch a failed pair, times the outage. Time
that a client spends on a dead route after the new one exists adds to that outage. A paused or
partitioned node closes no connection, so nothing tells the client to look.

## Learning a route

These options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Request timeout, then fetch the map | Adds the timeout to every outage |
| Controllers push to clients | Thousands of connections to one process, and clients need its address |
| Nodes push to every client | 200 copies of each delta for each of 1,000 clients |
| One permanent long poll | Blind when the polled node is the one that fails |
| **Version in every reply, plus long polls while stalled** | Chosen: no traffic while healthy |

- A reply with a newer version schedules a pull, with 20 ms of jitter and at most one in 50 ms. Most
  clients learn a route this way before they need it.
- A request older than 4 round trips (10 to 40 ms), a closed connection, or a rejection without a
  newer route starts long polls on the bucket's backup and on a node outside the pair. The backup
  alone is not enough: a request also stalls when the backup is the paused node. A poll on a paused
  node looks like a poll without news, so another node is added every 200 ms. After 8 rounds without
  any answer the seeds are polled too, in case every address has changed.
- A new epoch re-drives the requests of the old one in the same loop iteration. They go to the
  primary of the inactive route, which parks them and copies their buckets first.

A transaction whose participant is failing over would lock its other keys until the vote timeout, on
every retry, and so spread the outage to healthy keys. It first reads one key of that bucket, which
both waits and asks for an early copy. A participant is suspect if its route is inactive, its
connection failed, its pair has been silent for 50 ms, or it did not vote in the last attempt.

Connections open on first use. `connect_eagerly` saves two round trips on the first request to each
node, and costs each node a socket for each client. Clients on one event loop may share one map.

## Flow control

The first design had one window for each node. A paused *backup* defeats it: requests for its
buckets fill the windows of all its partners, and their other buckets stall. The window is
therefore for each (primary, backup) pair.

A queue is a reason to refuse only if the pair is answering. Calls to a silent pair keep queueing,
because a failover serves them well within the timeout. If they fill the call table, the oldest
unsent ones are failed to make room.

A fixed window does not bound the load of 1,000 clients, so it halves on `kOverloaded` or on a round
trip above 500 ms. A lower threshold would also shrink it on a slow disk, where group commit needs
many requests in flight.

## Timers

A healthy call starts no timer. One timer tracks the earliest deadline and scans the calls when it
fires, once per timeout. Another looks at the oldest request every 10 ms while any is outstanding.

Against fake nodes that answer at once (8 nodes, 2,048 calls in flight, one client thread, mimalloc,
a busy shared machine), three runs took 0.8 to 1.4 us of client CPU for a read and 2.2 to 4.1 us for
a three-key write, including the caller's own work. The largest item, 16% of the profile, is the
first access to a route in the 1 MB map. A compact route table would shrink that; it was not built.
