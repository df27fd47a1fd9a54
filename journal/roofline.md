# Roofline

## Inputs
One run each on the idle 32-vCPU machine.

| Cost | CPU | Source |
| --- | --- | --- |
| One receive and one send, in a busy loop | 9.7 us | `event_loop_benchmark PORT 128 0 epoll` |
| The same with a wakeup | 44 us | `event_loop_benchmark PORT 1 0 epoll` |
| One 16 KiB sync, with its share of compaction | 54 us | `log_benchmark DIRECTORY 2 io_uring` |

`bench/run-experiments costs` counts events for each operation: 6 nodes, 100 B values, versioned
trades, which make 1.6 requests of an average operation.

| Concurrency | TCP data segments | Node loop iterations | Syncs | Server CPU | Client CPU |
| --- | --- | --- | --- | --- | --- |
| 128 | 3.79 | 0.78 | 0.143 | 56.5 us | 23 us |
| 2,048 | 0.62 | 0.042 | 0.015 | 10.0 us | 5.7 us |

## The bound
A node is at one end of every segment or at both, so the servers pay at least half of 9.7 us for
each. Wakeups are left out, because the nodes were over 90% busy. Both choices make the bound
generous.

| Concurrency | Segments and syncs | Bound, ops per CPU-second | Reached | 2x synced Valkey |
| --- | --- | --- | --- | --- |
| 128 | 18.4 + 7.7 us | 38,000 | 46% | 38,000 |
| 2,048 | 3.0 + 0.8 us | 263,000 | 38% | 127,000 |

At 128 the target equals the bound: it would need nodes that do nothing but system calls, so only
fewer segments can reach it. At 2,048 it needs 2.1 us less of the 10.0 us, which is an ordinary
optimization. Segments and syncs cost 44 of the 79 us that servers and clients use together at 128,
and 6.8 of 15.7 us at 2,048.

## After parallel confirmation
The figures above are those of 0.1.0. One run of `022455c` counted 3.72 segments and 0.094 syncs at
128, and 0.51 and 0.010 at 2,048. The bounds are then 43,000 and 330,000, of which the nodes reach 56%
and 35%. The bound prices a segment as in a warm loop; [rounds](rounds.md) cut the segments to 1.4 and
still gained only 16%, so it is a weak guide on these machines.

## After one-round commits and datagrams
One run of `9be2ef2` counted 3.02 packets and 0.070 syncs at 128, and 0.42 and 0.012 at 2,048. A
[datagram](datagrams.md) costs three quarters of a segment, so the bounds are 68,000 and 460,000. That
run reached 41,700 and 152,000, or 61% and 33%.

At 2,048 the profiles of the node and of the client are both flat. Three further ideas gave nothing:

| Attempt | 1,000 ops per server CPU-second at 128; at 2,048 (three runs) |
| --- | --- |
| No change (`b272959`) | 37.8 (37.2-38.5); 128 (125-130) |
| `--partners 2`, now that nodes exchange little but batches | 37.9 (34.6-39.6); 129 (124-155) |
| `--poll-interval-us 200` | 36.4 (34.3-41.7); 119 (117-121) |
| Six load threads instead of the four saturated ones (`092760f`) | At 2,048: 110 (104-116), against 108 (102-125) |

## Build options
Link-time optimization gave 17.5k (15.9-17.9k) against 17.8k (16.7-19.3k) at 128, and 88k (87-105k)
against 94k (82-98k) at 2,048, in three alternating runs. It was not adopted. `-O3` was not tried.
