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

A client whose polls bring no news for 200 ms sends `StallReport` to the bucket's backup. See
[bugs-simulator.md](bugs/bugs-simulator.md).

## The cost of an update

With 1,000 clients, commits on healthy pairs stopped during a failover. The first guess was the size
of the delta. The counters showed more: one pause caused 23,000 to 32,000 long polls. Each batch of
activations is a new map version and ended every poll, and a client that saw a new version assumed
that it had no poll open and started another. Each reply was built and encoded separately.

- A poll ends only for a new epoch or node record. An activation changes no destination, since
  requests wait at the inactive primary.
- A client tracks which of its polls are open, instead of inferring that from the version.
- A node encodes each delta once. Routes share their placement, which makes the full map 98 KB
  instead of 392 KB. A client does not unpack a delta that it has.
- A node sends at most 256 KiB of map replies in one loop iteration.

The changes were measured only together: 6 nodes, 50,000 accounts, 5,000 ops/s for 3 s, 1,000
clients on 4 threads and one paused node, in alternating runs at a load average of 21 to 25. The
clients of a thread share a map, so they send fewer pulls than 1,000 processes would.

| | Before | After |
| --- | --- | --- |
| Outage, ms | 763; 701 | 289; 245 |
| Late trades | 625; 563 | 131; 94 |
| Long polls | 23,471; 31,920 | 2,237; 1,952 |
| 4,000 open connections fetch the full map from one node: its CPU time, ms | 5,380 | 270 |
| The slowest `PING` of that node meanwhile, ms | 4,241 | 6 |

## Flow control

The first design had one window for each node. A paused *backup* defeats it: requests for its
buckets fill the windows of all its partners, and their other buckets stall. The window is
therefore for each (primary, backup) pair.

The window of a *hot key's* pair had the same weakness. Trades that waited for a paused participant
filled it, and the key's rate fell to 5% for 100 ms. The client cannot suspect that participant,
because all of its requests go to the home. So a two-phase commit leaves the window once a later one
to the same pair has committed, 10 to 20 ms after it was sent. Two counters for two periods implement
that without a list.

The first version (9128725) let any reply overtake any request. Under overload reads overtake
commits all the time, so nothing bounded the commits. Their votes timed out, and 3 nodes committed
about 20,000 ops/s for 2 s, against a capacity near 290,000.

With 20,000 guarded trades per second on one key, 16 nodes and one pause, 23% of the trades have a key
on the paused node. In three runs on an idle machine, the worst 100 ms had 5%, 5% and 15% of the rate
before, and 60%, 60% and 70% after. The rest of the dip coincides with the copies. It stayed with the
data on a memory file system, and was absent with 5,000 accounts per node (one run).

A queue is a reason to refuse only if the pair is answering. Calls to a silent pair keep queueing,
because a failover serves them well within the timeout. If they fill the call table, the oldest
unsent ones are failed to make room.

A fixed window does not bound the load of 1,000 clients, so it halves on `kOverloaded` or on a round
trip above twice `max_queue_delay`.

Measured with 3 nodes and 8 clients, in alternating runs of 2 s, on a shared machine whose load
average rose from 30 to 95 meanwhile. Each cell is thousands of operations a second: committed /
committed within 100 ms. The offered load was 3 to 9 times the closed-loop rate.

| Closed loop, 2,048 | Offered | `max_queue_delay` 250 ms | `max_queue_delay` 10 ms |
| --- | --- | --- | --- |
| 151 / 150 | 500 | 210 / 0 | not run |
| 70 / 69 | 600 | 119 / 0 | 141 / 78 |
| 82 / 81 | 600 | 152 / 0 | 92 / 4 |
| 34 / 29 | 300 | 79 / 0 | 31 / 18 |
| 42 / 38 | 300 | 87 / 0 | 38 / 14 |

With the default, throughput does not collapse, but every call waits in a queue. With 10 ms some
calls are fast, yet 98% of trades or more are still late or refused: a versioned trade needs several
calls, and each can be refused. A low value also refuses bulk
loads and shrinks the window on a slow disk. Admission is now decided for the whole client, as
[overload.md](overload.md) describes, and this queue limit remains at 1 s for a single slow pair.

A channel that has been silent for 4 s needs a round trip before a write, for a recent node time.
The first read now accompanies that refresh instead of waiting for it. At full size a client's
channels are rarely that silent, and the gain was not measured.

## Timers

A healthy call starts no timer. One timer tracks the earliest deadline and scans the calls when it
fires, once per timeout. Another looks at the oldest request every 10 ms while any is outstanding.

Against fake nodes that answer at once (8 nodes, 2,048 calls in flight, one client thread, mimalloc,
a busy shared machine), three runs took 0.8 to 1.4 us of client CPU for a read and 2.2 to 4.1 us for
a three-key write, including the caller's own work. The largest item, 16% of the profile, is the
first access to a route in the 1 MB map. See [client-cpu.md](client-cpu.md).

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### The client in a failover

| Situation | What the client does |
| --- | --- |
| A connection closes, or a request is older than 4 round trips (10 to 40 ms) | Long-polls two nodes outside the pair for a new route; one, while it answers, if a node has over 112 primaries |
| A pair answers nothing for 8 round trips (at least 50 ms) | Pings the primary. If that stays unanswered too, it keeps new requests to that node in the client, and reports the node to the backup every 200 ms. A node that several clients report gives up its primaries |
| That lasts 150 ms (or 24 round trips), and the primary is up | Asks another node to *relay* its channel to the primary. It tries the direct path again every second |
| A route changes | Resends reads at once, and asks the new primary for the outcome of writes |
| A process answers that the map does not name | It may belong to a copy of the cluster. Asks the known processes for the map, and accepts the new one's only if it names every connected process as current or replaced, or if the known ones all fail or stay silent for 1 s. A process that missed a restart of the whole cluster is never named as replaced, so stop it |
| All connections have closed, or only new ones answer | The cluster may have been restored from a copy. Fetches the whole map again, and a running `Update` reads its keys again. Versions that your program keeps may repeat after a restore |
| A participant bucket is failing over | Waits for it with a read, holding no locks |
| A write meets a lock whose owner's home does not answer | The owner may have returned, so this is no conflict. It waits for the outcome with a read, also in `TryCommit` |
| `Update` without a token first meets a lock on a cold key | Reads that key, which waits for the lock, and repeats with the new value |
| `TryCommit` meets a lock from the home of one of its own aborted attempts | The lock may be that attempt's, so it retries instead of reporting a conflict |

### Classes

`ClientCore` (`src/client/client_core.h`) is the same logic without a thread. The RESP front end,
the benchmark and the simulator use it.

| Class | Job |
| --- | --- |
| `CallTable`, `CreditQueue` | Deadlines and delivery of results; admission |
| `WriteCall`, `TokenCall` | The attempts of a write, and its token record |
| `CoordinatedCommit` | The home and the request of an attempt in which the home decides last |
| `WriteRequest` | One transmission of a write, and its outcome after a lost reply |
| `OneRoundAttempt` | A commit in one round: for at most 8 buckets and 256 KiB of values, while the client has fewer than 16 requests in flight for each node and its replies take under 45 ms |
| `ReadCall`, `ReadBatch` | Atomic reads, and from two requests in flight for each node, their confirmation at the backups |
| `UpdateLoop`, `OptimisticUpdate` | The steps of `Update` |
| `HomeSelector` | Choice of the coordinating bucket |
| `Dispatcher` | Routing and resending |
| `LargeRequestQueue`, `LargeReplyLimiter` | Flow control for large requests and replies |
| `RequestMonitor`, `PathSelector` | The round trip, overdue requests, pings and reports; relays |
| `RouteTracker` | Map pulls and long polls |
| `LinkPool`, `NodeLink` | Connections |

Its policy constants are in `src/policy/client_tuning.h`.
