# Failure detection

## Problem

Every trade that touches a failed node's buckets is late until the failover ends, and the copy alone
takes about 0.3 s. So detection has almost no time after a kill, and about 0.2 s after a pause. But a
false eviction copies a node's whole data set, which adds load and can cause the next one.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Verdict |
| --- | --- |
| Heartbeats alone | 200 ms needs one every 50 ms: 20,000 round trips a second at 1,000 nodes, and any scheduling delay is an eviction |
| Partners' reports alone | A node that is cut off accuses all its partners |
| Gossip between nodes | Adds packets to every node, and the controller must decide anyway |
| **Partners report, the controller probes** | Replication traffic is the fast heartbeat and costs nothing extra; an eviction needs two independent observers |

Heartbeats remain for idle clusters, at no more than 1,000 a second. An idle cluster has no request
that a slow detection could delay; the first request makes a partner report.

A closed control connection is not enough, since a reset in the network looks the same. The
controller connects to the node's port: a prompt refusal means that the host is up and the process
is gone. This works in an idle cluster too. With real processes, the refusal and a partner's report
each came first in about half of the kills.

A kill still took 89 ms to detect with 435 MB of data. The kernel frees a process's memory before it
closes its sockets; see [failover-time.md](failover-time.md).

## Guards against false evictions

- **An adaptive probe timeout**: four times the 99th percentile of the whole cluster's last 256
  round trips. The maximum was rejected, because one paused node would set it. Each sample is capped
  at the current timeout for the same reason.
- **A poll before each eviction.** Up to 24 random nodes are pinged after the diagnosis, and half
  must answer. It costs one round trip. It catches a controller that lost its network or was paused
  (even with a frozen clock), and a stall of the whole machine or of a shared disk. Pinging all
  1,000 nodes would put 1,000 sends on the critical path. A sample can pass by chance, so the nodes
  already known to be silent are also counted exactly.
- **Timeouts restart when a suspension ends.** Otherwise the first half of the nodes to wake up would
  form the quorum that evicts the second half.
- **A stall or a silence must be reported for 150 ms.** A node that resumes from a pause reports one
  very long one.

Exactly half counts as enough, so that a cluster of two can lose one node.

## Cut links

If a report lasts four probe timeouts while both ends answer and neither disk is stalled, the link is
cut, and its buckets get new pairs. The source is the holder with fewer cut links. That also empties
a node that is cut from all its peers, so a separate "isolated" verdict proved unnecessary. The mark
expires after 4 s, doubling to 16 s, because an unused link cannot be seen to heal.

Wrong guess: that separating the pairs is enough. `pairkv chaos --faults partition-link` showed
transactions across buckets unavailable for a whole 5.8 s cut, because both nodes were still
primaries and two-phase commit runs between any two primaries. Now the end with more cut links swaps
roles with its backups. Evicting it would also work, but would copy all its data; a swap copies none.

## Measurements

Simulated, with model nodes whose copy takes 20 ms and swaps of up to 10 ms: the time from the fault
until no route names the node, or the pair.

| Fault | Time |
| --- | --- |
| Kill, idle cluster | 45 ms |
| Pause | 255 ms |
| Power loss of a host with 10 of 200 nodes | 255 ms |
| One pair cut; one node cut from all peers | 485 ms; 490 ms |
| Stalled disk | 1.06 s |
| Pause, idle cluster | 2.8 s |

Real processes on one 32-core machine that other jobs kept at a load average of 35 to 95, with
`pairkv bench --rate 10000 --faults kill,pause,empty-disk`. Each node held 164 buckets. The outage
is what the benchmark's clients saw.

| Nodes, accounts per node | Fault | From the verdict to the last activation | Outage |
| --- | --- | --- | --- |
| 16, 20,000 | Kill; kill and wipe | 109 ms; 65 ms | 318 ms; 142 ms |
| 16, 20,000 | Pause | 78 ms | 287 ms |
| 200, 3,000 | Kill, with or without a wipe (4 times) | 70 to 125 ms | 135 to 185 ms |
| 200, 3,000 | Pause (twice) | 87 to 92 ms | 279 to 338 ms |

Neither run had a false eviction, although the second had a p99 read latency of 90 ms. The 318 ms
outage is not explained by the controller's log. Not measured: 1,000 processes, and real partitions.
