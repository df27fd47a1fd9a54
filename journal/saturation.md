# Saturation and latency on one machine

## Finding the peak
One 3 s run each, 200,000 accounts per node, `--skew 0.4 --hot-keys 1000`, versioned trades. With the
default skew and few accounts, a closed loop queues behind the top player's key.

| Nodes | Load threads | Concurrency | Values | ops/s |
| --- | --- | --- | --- | --- |
| 12 | 12 | 24,000 | 100 B | 368k, while the host delayed the vCPUs |
| 20 | 12 | 8,192 | 100 B | 562k |
| 20 | 12 | 24,000 | 100 B | 908k |
| 20 | 11 | 32,000 | 100 B | 947k; later 1,022k (929-1,023k) in three runs |
| 20, with 4 partners | 11 | 32,000 | 100 B | 735k |
| 16 | 12 | 24,000 | Main job | 625k |

Nodes and load threads then use 30 of the 32 vCPUs. Throughput follows concurrency long after every
node is busy, because batches grow. The price is latency: at the peak, 14 to 22% of the trades take
over 100 ms.

## Latency at 300,000 ops/s
The guess was that more nodes, or fewer partners, would lower the latency. Neither did (one run each).

| Nodes | Partners | Trade p99 with 4 load threads | With 7 |
| --- | --- | --- | --- |
| 8 | 7 | 9.9 ms | 17 ms |
| 8 | 2 | 21 ms | 20 ms |
| 12 | 2 | 29 ms | 37 ms |
| 20 | 2 | 63 ms | 46 ms |

Eight nodes are fully busy from 200,000 ops/s on, and each hop waits for a loop iteration. The likely
reason for the table is that an iteration makes a send for each peer and client, so more connections
lengthen it. The runs with 12 and 20 nodes may also have suffered from the host.

## Growth and compaction
`bench/run-experiments latency` adds 0.9M key copies through RESP, which doubles many tables: trade
p99 was 32 ms (31-35). The extra writes are part of that figure. In the first compaction it was 69 ms
(54-113). That cycle is the worst one: the load interleaves all buckets, so no segment is freed until
every bucket has a new image, while the log grows, the compaction ratio rises and each new segment is
first filled with zeros. By estimate the eight nodes then write 1.5 GB/s to one disk of 2.2 GB/s.
Those are the figures of 0.1.0; [tail-latency.md](tail-latency.md) has the causes and the changes.
