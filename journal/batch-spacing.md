# Batch spacing, and syncs between polls

Two attempts on the costs that [poll pacing](poll-pacing.md) leaves. Neither was kept.

## Packets by kind

`bench/open_loop_costs.py --by-kind` at `d39bf17`: nine nodes at 1,500 ops/s each, an MTU of 60,000, one run. The servers
sent 3.36 and received 3.98 packets per operation. A packet between two nodes counts at both.

| Kind | Packets on the wire per operation |
| --- | --- |
| Requests, including the outcomes of one-round commits | 2.35 |
| Replies | 1.78 |
| Batches, their acknowledgements, or both | 1.56 |
| TCP data | 0.04 |
| Bare TCP; datagram acknowledgements | 0.03; 0.02 |
| Decisions, clean-up or pings alone | Under 0.005 each |

So only batches and [lone outcomes](commit-packets.md) are both numerous and avoidable.

## Attempts

Six nodes beside a cluster of the parent, on a loaded machine, in two pairs of 3 s runs. One program had both changes. The
first is disabled at 7,500 ops/s per node; the second may have acted at either rate.

| Attempt | Ops/s per node | Server CPU, us | Server packets | Trade p50, ms |
| --- | --- | --- | --- | --- |
| The parent | 1,500 | 159, 111 | 6.0, 6.3 | 14.1, 10.8 |
| Handle a finished sync between two paced polls | 1,500 | 172, 128 | 6.5, 6.9 | 11.3, 8.7 |
| The parent | 7,500 | 59, 56 | 4.4, 4.5 | 16.1, 12.8 |
| Keep a quarter of a link's round trip between its batches | 7,500 | 61, 55 | 4.4, 4.6 | 16.6, 12.9 |

I expected the first to be free, because a finished sync wakes the thread anyway. But its acknowledgements then share no packet
with the next batches. It gains 20% of the latency for 8-15% more CPU time, and a poll interval of 1 ms gains 41% for 18%
without any code.

The second probably did nothing because a quarter of the round trip on loopback is less than the poll interval. In a closed loop
on four nodes it cost 28% of the throughput at 128 concurrent operations and 11% at 2,048, in one pair. A variant spaces batches
by the excess of the round trip over 8 ms, up to 4 ms. It is meant for machines with a packet limit, and was never run.

## Counters of 40 machines

At 7,500 ops/s per node with `d39bf17`, the mean packet spacing was under 0.1 ms, so it does not explain the latency there.
The median node made 8,600 paced polls with 8 partners, 6,400 with 4 and 3,600 with 2, in runs of equal length. That may be why fewer
partners saved no packets. Why the nodes stopped pacing is not known.

## The closed-loop regression

One profile each of `34557e2` and `d39bf17`, side by side: three nodes, 1,024 concurrent operations, the main job's values.
They made 89,000 and 75,000 operations per server CPU-second, a difference of 2.1 us.

| Growth per operation, us | Where |
| --- | --- |
| 0.26 | `memmove`, probably the copy of each entry into its link's window |
| 0.16 | The ordered map of `LockMonitor` |
| 0.07 | Clock reads, probably those for input slices |
| 0.04 | `BucketTable::ApplyEntry`, net of the code that it replaced |

No other function grew by more than 0.07 us. Three quarters of the difference are spread out or noise.

A hash map (in `a5cd817`, not merged) lowers `LockMonitor`'s share of a profile from 2.0% to 1.6%. The operations per server CPU-second changed by +1% and -5%
in two pairs, which is within the noise.
