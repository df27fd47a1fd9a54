# A failover of thousands of buckets

## Problem

The failover was tuned on 40 and 200 nodes, where a node has 164 copies and is mostly idle. Eight nodes have 4,096 copies each, and are busy. With five pinned nodes,
10,240 buckets and 65,000-70,000 ops/s on a shared machine, a pause or partition made 940-5,300 trades late, and a kill 60-1,400. The target
allows about 20. And the [loss of a zone](time-breakdown.md#pushed-further) changes 10,000 routes, which every node must learn.

## Bytes

A route of a failover took about 38 bytes. etcd's gateway gets them as base64 in JSON, and its leader used 64 ms of CPU time in the 200 ms after a fault.

| Encoding | Verdict |
| --- | --- |
| The codec's, field by field | The failover was stored 29-46 ms after its verdict, and once 97 ms |
| A compressor | Not tried: a new dependency for one message |
| The clients' dictionary of placements, plus bases ("Pack the routes that the controller stores and sends") | Stored after 11-26 ms, and etcd's leader used 32 ms. But among 200 nodes nearly every placement is distinct, so by arithmetic a zone gains nothing |
| **A dictionary of shapes, in which members are ordinals** | Under a third of the bytes with 8, 200 and 1,000 nodes, in a unit test. [Bit packing](time-breakdown.md#1008-nodes-on-42-machines-0f132aa3) later halved them again |

The controller also copied a delta into every node's connection before it sent any. That stalled it for 164 ms when a zone of 200 nodes failed, and for
up to 313 ms when 1,000 nodes started, mostly in page faults. It now sends 512 KiB in each loop iteration.

## Detection

In three runs the verdict on a pause came after 70 ms instead of 30. I first suspected the profiler. The slow log showed the cause: the first placement gives
each pair of nodes one direction, so two of the four partners were only the victim's backups. A backup awaits no answer, and pinged only after the idle interval.
The quorum of three waited for that. This is probably also the old defect of verdicts with [one or two reports](scaling-0.2.0.md#open-defects).

"Ping a busy partner whose messages stop" pings a partner that is silent for six times its mean interval between messages. The suspicion still needs an unanswered ping, so no timeout is shorter.
The source of a copy on a link of 20 Mbit/s had survived only by that delay, so such copies now [start slowly](bugs/bug-drain-excludes-source.md).

**That ping is reverted, although it works.** With it, `ScriptsCommitNearlyAsOftenAsOneCallerAndNoneStarves` failed in three builds: the least of 48 callers committed 3 or 4 scripts, where 5 are required and the mean is 9. Without it that caller
had 6. I know of no mechanism but the shifted timing, and did not search for a constant that passes. Restore it once contending scripts are served more evenly.

## A return after a partition

Once, the buckets that moved back to a node stopped for 600 ms, until about a second after the partition had ended. I took that for the kernel's interval between SYNs: a node dials a
returned peer again only if its channel has been stalled for 200 ms, so it keeps a dial that was lost just before. "Dial a returned node again if a dial was lost just before its return" checked again 200 ms later.

**That guess was wrong, and the change is reverted.** A run with it stalled for 698 ms. Both stalls ended 4.2 s after the partition had *begun*, although it lasted 3.0 s in one run and 2.7 s in the other.
So a timer of a connection that the partition stalled probably ends them, perhaps a client's. It is open. `pairkv bench --faults partition --fault-duration 3` on five busy nodes showed it in about one run of three.

## Result

Five pinned nodes at 65,000 ops/s on a shared machine, with a pause, a partition and a kill 8 s apart. The two programs took turns. The newer one also has a faster data path, so only the first two rows
belong to these changes. It pinged a silent partner after one timeout. Two closed-loop scenarios then refused 14-30 calls, so it now waits for two, which can add 8 ms and was not measured.

| | `2d7e2cff` | New |
| --- | --- | --- |
| Verdict on a pause or partition, ms | 69, 44, 50, 31 | 30, 30, 31, 38 |
| Stored after the verdict, ms | 21, 28, 66, 23, 34, 38 | 21, 16, 25, 12, 14, 26 |
| Late trades | 0.95%, 0.25% | 0.23%, 0.27% |

The target of 0.01% is missed by far. Detection and the swap take 45 ms, the buckets' first round trips about 30 ms more, and then the survivors need their spare capacity
to work off the backlog. Eight nodes at 300,000 ops/s were not measured with faults.

## etcd's election

Twelve nodes at 5,000 ops/s, one program, and four cuts of the zone with etcd's leader for each setting. They were not alternated.

| Election timeout | The longest call, ms |
| --- | --- |
| 500 ms | 593, 639, 1,005, 988 |
| **250 ms** | 267, 417, 330, 664 |

The target of 500 ms is met three times in four. Only the second cut of the first row had the active controller too. A lower timeout was not tried, because etcd's heartbeats wait for its disk.
