# How the benchmark measures

The benchmark has to be harder to fool than the system is to speed up. Each section is one way in
which a simpler design would have given a flattering or a meaningless figure. Figures are from a
32-core machine that was also compiling and testing, so they show orders of magnitude only.

## Plain writes against the audit
20% of operations are blind overwrites, and the audit needs coins and items to be conserved. A blind
write to a traded key destroys whatever the trades put there. Options, compared on paper:

| Option | Why not |
| --- | --- |
| A third key per account for plain writes | Changes the data size and the key count of the main job |
| Writes return the previous value, and the client books the difference | The reply and the replicated result grow by a whole value, and one unknown outcome leaves the books open |
| Writes become read-modify-write | They would be one-key trades, at twice the cost |
| **Every fourth account gets the plain writes and never trades** | Chosen |

A trade writes three keys on average, so a 3:1 split gives both kinds of account the same write
rate per key, with the same sizes. What it leaves out: a plain write never meets a trade's lock.
`pairkv chaos` covers that case for correctness.

Guild banks have the same problem. Dropping their plain writes would cut their write rate from 60 to
30 a second at full size, so trades take over that share: 10% of trades are hot, not 5%. That is
stricter than the job's description, because a hot trade can be late and a hot write is not counted.

## Skew
"Players are chosen unevenly" leaves the exponent open, and it decides the result. At 40M accounts
and 300,000 ops/s, a guild bank sees 150 operations a second. The busiest player, by calculation:

| Exponent | Operations a second |
| --- | --- |
| 0.5 | about 20 |
| 0.6 | about 100 |
| 0.7 | about 400 |
| 0.99 (YCSB's) | about 10,000 |

At 0.99 the job would measure one account, not the banks. 0.6 is the largest tenth that keeps the
banks hottest, and a unit test holds it there. The distribution is the inverse CDF of a continuous
power law: one `pow`, no table of 40M entries.

This does not scale down. With 500,000 accounts and 2,048 concurrent operations against asynchronous
Valkey, ordinary trades had a p50 of 3.6 ms but a p99.9 of 1,400 ms, and 88 of 225,551 trades ran
out of time on version checks. The likely cause is that the top players are asked for more trades a
second than one read and one commit in sequence allow. Both systems get the same workload; `--skew 0`
removes the effect.

## What a failure costs
An operation refused in 10 us would improve every percentile. So an operation that did not commit
is recorded as taking at least the timeout, and one that the generator could not send is late too.
Throughput counts by completion time: by intended time, a backlog that drains after the run would
be credited to it. The generator reads the real clock, since the event loop's cached time would hide
its own lag.

## A fault's outage
The first definition was the worst latency of any operation between one fault and the next. The
first full run showed it to be wrong: it gave 2,565 ms for a kill after which the controller had
every bucket serving in 834 ms, and no read or write of the whole run took more than 946 ms. The
rest was one versioned trade losing its version checks until its timeout. The outage now counts reads
and plain writes only.

## What the audit cannot see
Conservation misses a trade that is lost or applied twice as a whole. Each versioned record
therefore counts its trades, and the sum must lie between the committed writes and those plus the
unknown ones. The unit tests run the whole benchmark against an in-memory store with six planted
defects; for "acknowledge and drop every trade", the totals are conserved and this count fails.
Guarded trades have no such counter, so they rely on the version checks and the sampled history.

Guarded balances must be plain integers, with no room for a checksum. Their low 16 bits are a tag
from the key, and increments are multiples of 65,536. Making inventories plain integers as well
would have removed most of the data and shortened every failover copy, so they are hashes.

## A fair Valkey
`WAITAOF` blocks its connection. Appending it to every event-loop iteration's commands would queue
many small batches, each with its own sync, so the client keeps one batch in flight and lets the
next one grow. Whether reads should share that connection was not obvious, so both are measured.
Valkey 9.1, 200,000 accounts, 100 B values, 4 threads, one 3 s run each:

| Mode | 128: ops/s | per server CPU-second | 2,048: ops/s | per server CPU-second |
| --- | --- | --- | --- | --- |
| `synced` | 23,317 | 12,178 | 126,253 | 42,578 |
| `synced-writes` | 32,068 | 14,945 | 82,431 | 42,242 |
| `async` | 254,046 | 59,219 | 227,883 | 58,846 |

Neither synced mode wins at both loads, so the script runs both; compare with the better one.

## The generator's cost
The budget is 12 us an operation (1,000,000 ops/s on 12 cores). Against Valkey it took 7.8 us at
282,000 ops/s, including a trade's extra reads and the kernel's share. The profile was flat, with
allocation first at 9%, so it was left alone.
Against pairkv it took 12.6 us at 197,000 ops/s, including the client library, which is just over
the budget. 1,000,000 ops/s has not been run.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Checks

| When | Check |
| --- | --- |
| Every answer | The key exists, its checksum is right, and the value belongs to it |
| Every answer | The version is not older than one that the thread saw or wrote before sending, and one version has one value. Each thread remembers up to 16,384 recent keys. The reads of a versioned trade may be stale, and a provisional version is not checked; the trade's commit is |
| Every failure | No request is invalid, no guard refuses, and a version check fails only on another version or with `kVersionsOutdated` |
| Audit | Every key is intact, coins and items are conserved, and both copies of every bucket are equal |
| Audit of versioned trades | The keys' trade counters account for every committed trade, and at most for the unknown ones besides. This needs the load, run and audit in one command or one merge |

### Late operations

In an open loop, `late.causes` counts each late operation under the first cause that applies.

| Cause | Meaning |
| --- | --- |
| `route_change` | One of its buckets failed over or moved |
| `generator_lag` | It spent most of its latency before it was sent |
| `retries` | A version check failed |
| `slow_hops` | Anything else: the network, a node, or a lock |

`late.nodes` and `late.processes` list the trades, late trades and mean single-key latency of each
node and load process, worst first. They leave out operations with a route change or a retry. A
trade counts for the primary and the backup of each key, so a healthy node also gets a share.

`--slow-log-file` writes a CSV line for each operation slower than `--slow-log-ms` (100), with its
intended time, latency and `primary/backup` pairs. Each thread keeps at most 64 MiB of them.

### Through gateways

```sh
pairkv gateway --dir /tmp/cluster --resp-address 127.0.0.1:7379 &
pairkv bench --dir /tmp/cluster --gateways 127.0.0.1:7379 --trade-style guarded --clients 30
```

The clients are divided among the listed RESP ports. Each has up to 64 connections (`--gateway-connections`), and sends a write
with an unknown outcome up to four times. The load and the audit still use the native protocol.
`bench/gateway.py` measures the capacity and the overloads of one gateway.

| Operation | Commands |
| --- | --- |
| Read | `GETV` or `HGETALL` |
| Write | `MULTI`, `TXN.ID` with `ISSUED`, `SET`, `EXEC`. The token's tag is the guild bank, or else the first key |
| Guarded trade | Such a block with `CHECK` or `HCHECK ... MIN`, and `INCRBY` or `HINCRBY` |
| Scripted trade | `TXN.RUN` with `EVALSHA` |
| Versioned trade | `GETV` of each key, then a block with `CHECK ... VERSION` and `SET`. A failed check reads its key again |

A write returns no version over RESP, so such a run checks values and the audit, but not the order of versions,
and records no history. It cannot attribute late operations to nodes or route changes.

### The network's share

`build/release/bin/pairkv_network_floor` sends the main job's messages over TCP, with no data,
disks, locks or retries: 4 hops for a read or write, and 10 in sequence for a two-round trade. Run it on the
machines of a cluster to see what they allow. Each load process prints its own latencies and late
counts as JSON.

```sh
SERVERS=db1:7500,db2:7500,db3:7500
pairkv_network_floor --servers $SERVERS --listen-address 0.0.0.0:7500 --index $I  # on server I
pairkv_network_floor --servers $SERVERS --rate 3000 --clients 10 --duration 20    # on each client
```

### Comparison with Valkey

`bench/compare_valkey.py` starts 6 pairkv nodes and 3 Valkey primaries with a replica each, in turn.
It runs each three times at 128 and 2,048 concurrent operations, with the same workload code, data
and threads, and prints medians and ranges. It uses `--valkey-server`, else `valkey-server`, else
`redis-server`. A server without `WAITAOF` (before 7.2) gets `WAIT 1` instead.

| `--valkey-mode` | `appendfsync` | Client |
| --- | --- | --- |
| `synced` | `always` | Sends one pipelined batch at a time to each shard, ending in one `WAITAOF 1 1` |
| `synced-writes` | `always` | The same for writes; reads use a second connection and do not wait |
| `async` | `everysec` | Pipelines freely and waits for nothing |

Valkey does less work: the client shards the keys, each trade is one Lua script within one shard,
reads are not confirmed by a replica, and log rewrites are off.
