# Large values

## Problem

A value of 4 MiB takes 335 ms on a link of 100 Mbit/s. It crosses two, and everything behind it on each
connection waited: the same client's other requests, the other buckets' batches, and the answers that show
that a node runs. Four writers got links cut. The simulator's links had no bandwidth, and every real test ran on loopback.

## Options

| Option | Verdict |
| --- | --- |
| Count received bytes as evidence of life | Stops the evictions, but small writes still wait for seconds |
| A second replication link for buckets with a large entry | My first plan, not built. A link's order also defines what a log-only failover may drop, and what a snapshot's cut holds. Two orders would put tuning into that code |
| **Send the values ahead, and let the batch refer to them** | The backup's channel restores the identical batch, so replication is unchanged. A reference is only made after a comparison of all bytes, and any miss sends the value again |

The one new thing that the protocol sees is that a later request may overtake a large one. Only a `kResolve`
must not, since it would deny a write that then applies. It queues behind the fragments at the client, and
makes the node run that session's delayed writes first. Seeds with random settings fragment frames from 16
bytes on: 400 seeds sent 107,000 background frames and used 40,000 preloaded values.

The fragments have no acknowledgements. A node stops reading from a client that does not read its replies, and
would then never get them. The window follows the kernel's unacknowledged bytes instead, as copies do.

My first version decoded the operations without their count, and so preloaded almost nothing. The seeds passed,
since a miss is safe. The scenario with a limited bandwidth failed, with an eviction and a wait of 368 ms.

## Measurements

`bench/large_values.py` on an idle machine with 4 nodes, `34557e2` against `93f7fb4`; three runs. The last row adds three runs of `92c0037`.

| Load | Small writes, p99 in ms | Large writes, p50 in ms |
| --- | --- | --- |
| None | 1.3-1.6; 1.4-1.6 | |
| One writer, loopback | 11-13; 12-13 | 14-15; 22-24 |
| Four writers, 100 Mbit/s | 850-1,140; 32-38 | 970-1,370 with 2, 9 and 2 failures; 870-960 with 0, 0, 0 and 22 |

Those writes take up to 1.5 s, which is near the time that the RESP front end allows. I did not look at the
errors. On a machine with a load average of 56, the last row was 809 against 87 ms, and the new version had one
failover and 7 failed large writes of 21. It also had one failover there with one writer on loopback. I did not
find out whether the machine's load or the values caused those.

## What is not solved

On a fast network nothing improved, and a lone large write takes 8 ms longer, for the window's start and three more
copies. The goal was twice the usual p99, and it is eight times. Copies take only 6 ms of a write's 26 ms of CPU time on
all nodes together, so I attribute the wait to the log: a small write's sync queues behind 4 MiB on both
members. The values now arrive before their entry, so they could be written ahead too, as images are. That
needs a log record that refers to them, and was not built.
