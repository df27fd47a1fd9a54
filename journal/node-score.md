# One score for slow nodes

## Problem

Slow machines caused about a third of the late trades on 200 machines. The rules against them had grown
by one for each incident: quarantine, probation, a penalty, a reserve, evacuation, presumption and three
tests for an overload, with about 30 constants ([scaling-slow-machines.md](scaling-slow-machines.md),
[scaling-overload-detection.md](scaling-overload-detection.md)). Their limit was 0 below 16 nodes, so a
small cluster refilled a slow node after each eviction, and `status` showed it as healthy.

## Design

The score is the integral of a node's delay above a threshold, and leaks at a constant rate. At 1 the
buckets fail over and the score jumps to 3; at 0 they return. That gap is the hysteresis.

| Old rule | In the score |
| --- | --- |
| Drain, or evacuation if very slow | Always a failover. A slower node only reaches 1 sooner |
| Quarantine after two brief evictions | A wrong verdict adds up to 0.6 |
| Probation and doubled durations | Any delay of an excluded node raises its score again |
| The penalty and the reserve | At the limit, a node replaces one whose score is lower by 1 |
| Three overload tests | The threshold is a multiple of the 75th percentile. No delay counts while more links are suspected than nodes may be excluded |
| Nothing | Clients' reports count as the longest delay |

A heartbeat counts only for the time that it waited, and more follow at once. Weighted by the whole
interval, one late packet would add 0.36, and ordinary noise would fill the limit within minutes.

## What failed

| First version | Symptom | Change |
| --- | --- | --- |
| Heartbeats at a fixed interval | They always missed stalls of 50 ms in each 100 ms | Jitter |
| A ping's own round trip | A ping that a report triggers sees only the end of a stall | The time since the quorum's first ping is added |
| Clients' `StallReport` as evidence | Release 0.1.3 also sends it for a hot key's queue, and a scenario excluded the healthy primary | A new message, which only a client that receives nothing sends |
| A restart clears the score | A killed slow machine was refilled: 75 late trades | The exclusion stays with the host label |
| Each wrong verdict adds 0.6 | Two stalls of 50 ms during a refill excluded a healthy node for 150 s | In proportion to the stall, up to 180 ms |
| Heartbeats only, and no delay counts above 8 MB/s of log | See below | Acknowledgement delays; 32 MB/s |

## Results

Forty machines at `5006707`. Seven nodes that were slowed down at once all lost their buckets within
0.6-1.5 s, and no other node did. Four of them kept some buckets for 6-10 s.

The full job on the same machines showed the gap. Two starved machines caused half of its late trades,
and were excluded only after 11 and 50 s. Their data queues grew while their heartbeats stayed prompt.
Each node also wrote 7-16 MB/s of log, which the exception for bulk loads often excused. I had rejected
the partners' measurements because an empty node has none, and that was wrong: the two sources complement
each other. In `0b5a393`, later reverted, each heartbeat carried the node's mean wait for each partner's
acknowledgements. The median over the reporters ignores one slow reporter, and one link with slow
requests.

In the controller's model, a node whose acknowledgements take 45 ms instead of 14 is excluded within
0.8 s. In the latency model, the late trades outside outages fell from 151 and 188 to 124 and 118 (seeds 1
and 2; the builds also differ in other commits).

## Limits

- A node that is slow only under load returns after 150 s, and is excluded again.
- A bucket whose only complete copy is on the slow node leaves it only after an image.
- One client alone cannot have a node excluded.
- More than a quarter of slow nodes raise the threshold, and none is excluded.

## Acknowledgement delays were reverted

`0b5a393` added the partners' acknowledgement delays to the score, and `816209f` to the peer timeout. Both
passed the controller's model. On 40 machines at 300,000 ops/s they did harm together (one run each, on
different clusters):

| | Without | With both |
| --- | --- | --- |
| Wrong verdicts in 60 s | 0-1 | 7 |
| Nodes excluded as slow | 0-2 | 8, the limit |
| Late trades | 0.24% | 2.2% |

A wrong verdict is cheap, but an exclusion is not at 1,000,000 accounts per node: its buckets stay log-only
for 12 s. Several overlapped, the next fault hit a node with the only complete copy, and those buckets
waited up to 16 s for an image. Both commits are reverted, so a node whose data queues grow while its
heartbeats stay prompt is still left late. A second attempt should first limit exclusions by the number of
buckets that await an image.

## A delay that the node measures itself

In [the full-size run](time-breakdown.md#the-tail) starved servers made 1% of the trades late, in episodes of up to 25 s. The score missed them for two reasons.
The controller's own machine was starved for 120 s, which put the threshold above the longest delay that counts. And the main job's log grows by
8 MB/s, which is the rate that excuses a delay.

| Signal | Verdict |
| --- | --- |
| The time that the host steals | The best predictor in that run, with a correlation of 0.86 to a machine's round trip. But only some hypervisors report it, and it misses a slow network card |
| The partners' acknowledgement delays | Reverted once, as above. Two reports decide, and they include the disk |
| A controller that gives way when its own machine is slow | It would also shorten the failure timeout, which rose to 250 ms. But its successor has the same load, and starts without scores. Not built |
| **The median queueing delay of the node's own datagrams** | The transport already has it, for packet spacing. It has about 800 samples per second from all partners and client processes, and no part of the controller |

Each remote process supplies at most one sample in 25 ms, so one busy and slow client cannot move the median. The threshold is the heartbeats' rule, three
times the 75th percentile of the nodes, and far above the 1.6 times of the reverted attempt. A delay counts twice, because a write crosses its primary's machine in two round trips.
Heartbeats still count, since they include the disk, and loopback has no such samples.

On 40 machines the median node reported 1.2-1.5 ms, and the worst 6-10 ms over a whole run. In the two runs whose slow logs I attributed, no server made more than 94 trades late, and
none for more than 2 s; three quarters of the slow hops were on load machines. [Those runs](time-breakdown.md#version-021-on-the-same-machines) differ from 0.2.1 in
much else, so they do not show this change's own gain. Two of the three reached the limit of eight exclusions.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Slow nodes

Each node has one *score*. A heartbeat's *delay* is its round trip above that node's least one, plus the
age of the node's pending sync, plus the time for which a quorum had already suspected it. The
*threshold* is three times the 75th percentile of all nodes' delays, and at least 5 ms. A zone with over a
fifth of the nodes is also compared with the other zones alone, with at least 15 ms.

| The score | When |
| --- | --- |
| Rises with the delay above the threshold, of which up to 45 ms count | A delay of 45 ms adds 1 in about 0.2 s, and one of 2 ms above the threshold in 4 s |
| Rises twice as fast with the *machine delay* above its own such threshold | The node reports the median queueing delay of its datagrams to other hosts. A slow controller does not affect it |
| Rises by 0.6 | The node answers again after an eviction |
| Falls by 1 in 50 s | Always |

At 1 the node is *slow*: `status` names it, in a cluster of any size, and it gets no planned move. It is
also *excluded*: its score is set to the maximum of 3, its buckets fail over, and it gets none until the
score is 0. That takes 150 s after its last delay, and outlasts a restart of the node or the controller.

- At most a fifth of the nodes are excluded; one in a cluster of 3 to 9. The others need room for their
  load and data. A zone of which most nodes are slow is excluded beyond that, if two other zones
  remain with most nodes. At the limit, a slow node replaces one that has been healthy for 50 s.
- Delays do not count while the node's log grows by more than 8 MB/s (32 for the machine delay), in the first 0.5 s after it comes
  up, or while `faults` exceeds that limit. Nor does a heartbeat that is 100 ms late although the node's
  partners hear it: it has lost a packet.
- A node with 1.5 times the median's requests, and over 20,000 per second, is overloaded. Only its syncs count.
- If several clients (2, and 5% of a partner's) report for about 0.5 s that a node does not answer them, it
  swaps roles with its backups for 150 s. No server can verify such reports, so they exclude no node. While its
  heartbeats are prompt, neither the limit nor the growth of its log prevents the swap. A pair of two such
  nodes gets another member.
- A heartbeat's round trip counts only above twice the queue of the node's own copies.
- The age of a sync counts only above what is normal among the nodes that write, plus the time of the node's
  unsynced images at 8 MB/s.
- With `--drain-slow-nodes false`, `status` still names a slow node, but it keeps its buckets.
