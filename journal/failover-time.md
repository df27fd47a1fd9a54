# Failover time on one machine

32 nodes with 200,000 accounts each, so a failover copies 360 MB. The outage is the worst latency of
a read or plain write, in ms. The worst trade, in parentheses, bounds how long locks were stranded.

| Run | Kill | Pause | Partition | Empty disk |
| --- | --- | --- | --- | --- |
| 48,000 ops/s, faults 4 s apart | 607 (898) | 824 (1,061) | 895 (1,003) | 706 (737) |
| The same | 456 (553) | 604 (1,102) | 931 (1,183) | 984 (1,057) |
| The same | 533 (860) | 1,083 (1,154) | 1,082 (1,181) | 410 (486) |
| 48,000 ops/s, 8 s apart, 4 s of warm-up | 438 (812) | 695 (801) | 378 (457) | |
| 100,000 ops/s, one fault in each run | 297 | 476 | | |
| The same with the logs in memory | 324 | 300 | | |
| 100,000 ops/s, 8 load threads, older code | 2,500 (timeout) | 1,292 (4,040) | | |

The copy takes 0.2 to 1.0 s by the controller's clock. All nodes share one disk, which needs about
0.35 s for 360 MB and the zeros of their new segments. With faults 4 s apart, the previous node is
probably still getting its buckets back; that would also explain the stall at 11 s in the plot, when
the partition heals. The run with wider spacing meets all three targets, but it is one run.

## Open problems
- In the plot, nearly every trade is late for about 200 ms after each fault, although only about a
  fifth of them touch the failed node. The shared disk may explain it, since every commit then waits
  behind the copy.
- In four runs that began 1 s after loading, calls timed out or were refused before any fault. In the
  last row that lasted for 2.7 s and covered the kill. The run with 4 s of warm-up had none. The disk's
  backlog from the load is the suspect; it was not confirmed.
- With one key in 20,000 trades/s and one of 16 nodes paused, commits fell to 75% for 200 ms, as
  expected, but then to 5% for 100 ms. The suspect is the client's window for the hot pair, which fills
  with trades that wait for the paused participant.

## Ten times the data
With 6 nodes at 9,000 ops/s (one run), a kill took 0.35 s to repair at 200,000 accounts per node, and
9.2 s at 2,000,000: 26 times as long for 10 times the data, or 0.4 GB/s. Priority for awaited buckets
kept the outage at 172 ms in the small case. In the large one the read p99 was 4.7 s, and some calls
failed. It was not profiled. The outage grows at least in proportion to a node's data, so add nodes
rather than enlarge them.
