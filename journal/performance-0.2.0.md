# Performance of 0.2.0 and of later commits

This was `docs/performance.md` at `bcf32383`. [The current page](../docs/performance.md) has later figures.

What an operation costs. [scaling.md](../docs/scaling.md) has late trades, failover times and sizing, from clusters of
40 and 200 machines.

The figures here are from a virtual machine with 32 cores (AMD EPYC) on a shared host, over loopback, with default
settings and every check on. The workload is [the main job](../docs/benchmark.md#workload) with versioned trades. Each is the
median of three runs unless marked.

## Eight nodes on eight cores

The [reference run](../docs/benchmark.md#the-reference-run), with 4M accounts and 1,000 clients, at commits 57ce431 and 9acdb3e, whose nodes are the same. Each cell is the range of three runs of 10 s, or six from 200,000 to 300,000.

| Offered ops/s | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades |
| --- | --- | --- | --- | --- |
| 30,000 | 0.25-0.28 | 1.1-1.3 | 5.4-6.5 | 0 |
| 100,000 | 0.56-0.65 | 1.9-2.7 | 4.1-19 | 0 |
| 200,000 | 1.3-1.6 | 4.0-6.2 | 7.9-25 | 0-0.006% |
| 250,000 | 1.8-2.5 | 5.4-9.2 | 11-174 | 0-2.5% |
| 300,000, of which 285,000-300,000 are on time | 4.5-10 | 16-28 | 44-2,500 | 0.004-8.0% |
| 450,000, of which 202,000-332,000 are on time | 21-1,400 | 58-1,400 | 2,500 | 31-57% |
| 200,000 for 8 s with the [feed](../docs/feed.md) on (c1072ba) | 3.5-3.9 | 16-18 | 43-48 | 0-0.002% |
| 100,000 for 60 s with `--faults kill,pause,partition,empty-disk` (3175fe4) | 0.9-1.1 | 3.1-3.4 | 31-45 | 0.065-0.16% |

With those faults, [8-14% of the trades were late](busy-failover.md#results) at 200,000 ops/s (4d5ec88).
With the feed on, at most 243,000 ops/s were on time. The archiver then took 0.55 cores, and its lag had a p99 of 0.63 s (one run).

The other figures on this page are of release 0.2.0, whose nodes polled once in 2 ms.

## At a fixed rate

Each client has its own thread and sends 300 ops/s, so that clients share no packets. The MTU is 1,500 bytes.

```sh
unshare -n sh -c 'ip link set lo up mtu 1500; bench/open_loop_costs.py --nodes 17 --rates 1500'
```

| Nodes x ops/s each | System | Server CPU per operation, us | Server packets per operation | Trade p50; p99, ms |
| --- | --- | --- | --- | --- |
| 17 x 1,500 | pairkv | 112 | 8.2 | 9.2; 17 |
| | With TLS | 159-221 | 7.6-8.2 | 10-19; 19-40 |
| | Version 0.1.3 | 249 | 10.2 | 2.1; 3.9 |
| 6 x 1,500 | pairkv | 108-154 | 6.7-7.0 | 9-12; 11-22 |
| | Synced Valkey | 169 | 5.3 | 3.7 (p50) |
| | Asynchronous Valkey | 88 | 4.4 | 0.4 (p50) |
| 6 x 7,500 | pairkv (one run) | 59 | 5.5 | 9.9; 20 |
| | Version 0.1.3 (two runs) | 103 | 8.4 | 1.4; 2.8 |
| | Synced Valkey | 65 | 3.9 | 13.5 (p50) |
| | Asynchronous Valkey | 67 | 4.2 | 0.5 (p50) |

A range means that the host starved some of the runs. In the starved runs of 6 x 7,500 both versions took 86-90 us,
and once the p99 of 0.2.0 reached the timeout of 2.5 s.

## Roofline

On those 40 machines, with commits from shortly before the release. The bound counts only the system calls for the packets and syncs that a node
makes: 3.6 us for a datagram and 54 us for a sync, both [measured in a warm loop](roofline.md) on the single
machine.

| Ops/s per node | Packets, sent and received | Syncs | Bound, us | Measured, us | Share of the roofline |
| --- | --- | --- | --- | --- | --- |
| 1,500 | 7.9 | 0.36 | 48 | 156 | 31% |
| 7,500 | 4.4 | 0.06 | 19 | 58 | 33% |

Requests and replies of separate clients alone are 3.9 packets per operation. The rest is replication, of which
a node sends fewer packets with fewer partners. At 7,500 ops/s the clients of a load machine shared packets.

## In a closed loop, beside Valkey

`bench/run-experiments valkey` compares six nodes with three primaries and three replicas. Valkey
[does less work](../docs/benchmark.md#comparison-with-valkey): its trades stay in one shard, and no replica confirms a read.

| Concurrent operations | 128 | 2,048 | Target |
| --- | --- | --- | --- |
| Operations per server CPU-second, against synced Valkey | 2.0x | 1.4x | 2x |
| Operations per second, against asynchronous Valkey | 0.8x | 1.5x | Above 1x |

Per CPU-second, version 0.1.3 was 6% and 14% more efficient in this test.

## Limits

| Load | Effect |
| --- | --- |
| One client that writes 4 MiB values | The p99 of other keys is 3 to 4 times its usual value through RESP on an otherwise idle cluster |
| 48 RESP clients that each `MSET` 10 of 20 keys | 3,700-4,600 commits per second through one node, 1,400-1,900 through three, and 740-940 through six |
| Versioned trades on one key | One client round trip for each. Use guarded trades above half of that rate |
| Unrelated trades on one ioredis connection | 8,400 per second with tokens, and 12,900 without (one run each) |

Saturation of one machine, skew, overload, memory per key and single RESP commands were last measured with
[version 0.1.3](performance-0.1.3.md).
