# Detecting a silent node on a quorum of its partners

## Problem

With [log-only backups](log-only-failover.md), a kill made no trade late on 40 machines, but a pause or
partition made 264-312 late. The verdict took 177 ms of the 213-235 ms until writes resumed. Five timers
in the nodes reported a peer after 70 to 1,500 ms, and the controller then waited at least 100 ms for
its own ping. An idle node took 2.5 s. Those waits existed because a wrong verdict copied a node's data.

## Design

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| What is evidence of life? | Any message, so a busy link needs no ping | Only acknowledgements: a slow disk or a lock wait looks like a failure |
| Who watches an idle node? | Each node pings one idle partner in 12 ms, whatever its partner count | A fixed interval for each partner: 64 partners cost 2,000 packets/s |
| What does a node send? | Its set of suspects, when that changes and with each heartbeat | Repeated reports with a lifetime: three constants, and most traffic in an overload |
| Who decides? | The controller, if a majority of the partners (at most 3) and its own ping agree. The waits overlap | Partners alone: a node that is cut off accuses all of them |
| A killed node | Its closed control connection and a quorum of closed peer connections | The port probe. It took any error for a refusal (`EMFILE`, a failed lookup), and could reach a [copied cluster](copied-cluster.md) |

Below cluster format 3, the ping is an empty batch, which every release acknowledges.

Four estimators, a poll and an overload state set the old timeout. It is now one product: the median
node's delay, a backoff after wrong verdicts, and the number of suspected links that share no host. The
median includes unanswered pings, so a controller that loses most nodes never reaches its timeout. The
detector's clock omits the controller's own stalls.

## Results

Six idle local nodes on a shared machine. The time from the fault until a write to the node's bucket
returns; three alternating runs with five faults of each kind.

| Median (range) | `34557e2` | `61a3996` |
| --- | --- | --- |
| Pause | 234 ms (220-363) | 80 ms (55-99) |
| Kill | 22 ms (11-30) | 14 ms (10-36) |

Forty four-core machines at 1,500 ops/s per node, one run each. The second run is the first with this detector,
and the third also serves before the activation is stored.

| Pause or partition | `0b2669c` | `5006707` | `bcbd9c3` |
| --- | --- | --- | --- |
| Verdict | 177 ms | 43 ms | |
| Writes resume | 213 ms | 89 ms | 78 ms |
| Late trades per fault | 264 | 15 (at most 24) | |

At `5006707`, saturation at 1.42M ops/s evicted no node, and a reconnect of 4,000 clients had one bad
second. A cold start at 300,000 ops/s had one wrong verdict.

## A wrong verdict is not free

I expected it to be. But a stall of 50 ms alone makes no trade late, and the same stall plus a failover
does. `pairkv_latency_model --only-trades --duration 24 --poll-interval-us 0 --fault silent` has six
faults, and every host spends 1.5% of its time in stalls of up to 60 ms. These variants were a temporary
patch on `b03e992`; seeds 1 and 2.

| Timeout | Wrong verdicts | Late trades in outages | The same with 0.1% stalls |
| --- | --- | --- | --- |
| 30 ms, no backoff | 16, 16 | 1,401, 1,393 | |
| The greater of 20 ms and the backoff | 10, 10 | 1,298, 1,127 | |
| The greater of 30 ms and the backoff | 9, 7 | 1,115, 953 | |
| That, without the count of links | 9, 9 | 1,203, 1,124 | |
| **30 ms plus the backoff** | 5, 6 | 971, 802 | 484, 528 |
| 50 ms plus the backoff | 0, 0 | 877, 631 | 593, 639 |

Each wrong verdict costs about 50 late trades there. So 50 ms is better on machines that stall often,
and 30 ms on those that do not, which the measured ones are. `--failure-timeout-ms` selects it.

## What failed

| First version | Symptom | Change |
| --- | --- | --- |
| A node is up at its first pong | After a partition it got buckets before its peer links had reconnected: 50-210 late trades, and cut links | It must also hear its former peers |
| That, on the first pong | The pong had waited in TCP since before the node suspected anybody | A second ping |
| The link count is the current one | Reports come and go, and a dip evicted 5 nodes in the overload test | It falls by 1 in each base timeout |
| The backoff only decays | Stalls of 700 ms in turn evicted 20 of 20 nodes, then 8 | A higher limit, and a long stall that ends in time sustains it: 3 |
| At least two reporters (`c7554e0`) | With one partner, a trade's keys stayed locked for 103-117 ms | Removed in `67491fe` |
| The peer timeout follows the pings' round trip | A loaded link is pinged only when it stalls. At 300,000 ops/s one pause had a single report after 90 ms | Batch acknowledgements are samples too. Not measured on machines |

The short timeout also found a real stall. `verify` during a log-only phase let the primary finish its
digest alone, and the backup then computed that of 1M keys in one step of 100 ms.

## The controller's path

A failover's routes and activations go to every node at once, not to 48 nodes in each 2 or 25 ms. Swaps
go to etcd's leader, which saves a follower's round trip. Neither was measured alone. On the machines, the
first swap is stored 6-10 ms after the verdict.

## What is left

- A restarted node often stalls for 45-115 ms when its refill starts, and is evicted once.
- Several simultaneous pauses on different hosts each wait one more timeout.
- An idle node sends and receives about 80 pings and pongs per second.

The peer timeout from batch acknowledgements, and the earlier ping, were
[reverted](node-score.md#acknowledgement-delays-were-reverted) after a run on machines.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Failure detection

The controller's *verdict* that a node is down *evicts* it from its pairs. That only starts a
view change, which is safe whether or not the node still runs. A wrong one
costs two view changes and almost no bytes, so the controller decides quickly. The constants are in
`src/policy/controller_tuning.h`.

Each node monitors its *partners*, with which it shares a bucket, and any other node that owes it an
answer. Every message counts as a sign of life, so a busy link carries no extra packets. The node
pings a peer that owes an answer after two round trips (at least 8 ms), and one idle partner about
every 12 ms. While its round trip exceeds 4 ms, it measures it at least every 100 ms. It *suspects* a peer whose ping stays unanswered for two more round trips, or whose
connection closes, and tells the controller. The controller pings each node every 100 ms (less often
beyond 200 nodes), and a suspected one at once.

| Evidence | Decision | Delay |
| --- | --- | --- |
| A quorum suspects the node, and its control connection has closed | Down | One hop |
| A quorum suspects it, and it does not answer the controller | Down | The timeout |
| Fewer nodes suspect it, and it does not answer the controller | Down | 3 timeouts |
| It has no partner, and its control connection has closed | Down | 3 timeouts |
| Nobody suspects it, and it does not answer the controller | Down | 2.5 s |
| It reports a failed disk, or a sync that has stalled for 1 s | Down | None |
| One node keeps suspecting another, and both answer the controller | The link is *cut*: their buckets move to other pairs, and one of them gives up its primaries | 10 timeouts, at most 4 s |
| Most nodes of a zone suspect all their partners in another, and both answer the controller | Every link between the zones is cut, and the one that has lost more nodes gives up its primaries | 160 ms |

A quorum is a majority of the node's partners, and at most 3. A cut link is used again 4 s after its
ends have heard each other, despite brief suspicions. A node that is down comes up, with the same incarnation, once it answers
and hears its former peers; or 2.5 s after it answers.

The end of a link that is cut from more hosts gives up its primaries. With two cut links it is *isolated*,
and is the last choice as a source or a target. A pair of which neither member answers the controller keeps its
epoch, and serves if it runs. If both members of a pair must give up their primaries, a planned move replaces one.
If they reach no other node, they keep the bucket, and its transactions with other buckets may fail.

A busy machine can keep a node's event loop waiting for longer than the timeout. So the controller also pings a
second thread of a suspected node, on a connection of its own. If that answers, the node is down only once its
heartbeat has been unanswered for 300 ms. A node whose copies fill its link reports their queue, and gets twice that long, up to 300 ms.

Linux closes a killed process's connections only after it has freed its memory, which takes 5 ms per GB,
or 170 ms without transparent huge pages. So each node has a child process, `pairkv-memory`, that shares
its memory and exits just after it. `ps` shows the same memory for both, but it exists once.

### The timeout

The timeout is `(base + backoff) × faults`, and at most 2 s. In a healthy cluster it is 30 ms. Each term
grows in an overload, in which failovers would only add load.

| Term | Value |
| --- | --- |
| `base` | Six times the median node's heartbeat delay, and at least `--failure-timeout-ms` (30). Raise that if healthy machines often stall for longer |
| `backoff` | Doubles, and gains a quarter of the stall, when a node that stalled for less than 1 s was evicted. It halves every 3 s. From 40 nodes on, it is at most the stall that one node in 20 has had within 8 s |
| `faults` | The number of suspected links that share no host. One bad host counts as 1, however many nodes it has, and so does a silent zone once half of the cluster has answered. Above 64 nodes, each further one counts as 64 / nodes |

When `base` reaches 2 s, most nodes do not answer, so the fault is probably the controller's own. It then
evicts nobody, and reports `eviction_suspended`. Its own stalls count towards no timeout. A node without buckets
stops counting when it stops answering. If one zone or host has most nodes, each of them is still evicted once
a node that answers has suspected it for 300 ms.

### Reading the log

```
verdict on node 3: 3 reports; first unanswered ping 49 ms ago, reported 41 ms ago; timeout 30 ms
node 3 failed: it answered neither its partners nor the controller
the failover of node 3 is stored after 6 ms
8 of the 164 buckets of node 3 are activated after 11 ms
the 164 buckets of node 3 serve again after 19 ms
node 3 answered 1222 ms after its verdict
```

Each "after" counts from the verdict. `controller_wrong_verdicts` counts the evictions of nodes that
had stalled for less than 1 s.
