# Committing in one round

## Problem

On 200 machines 0.69% of ordinary versioned trades were late, against a target of 0.1%, and bare TCP
with the same ten hops was 0.46% late. On one machine every attempt to [hold output](rounds.md) had
failed, and the only gain had come from [removing hops](read-confirmation.md). A commit had eight
hops and two syncs in sequence, because [the home decides last](locks-and-commit.md). That order
exists for hot keys, but nine trades in ten have none.

## Options

Hops and messages are those of a commit in three buckets, without the lazy ones.

| Option | Hops, syncs | Messages | Verdict |
| --- | --- | --- | --- |
| The home decides last | 8, 2 | 16 | Kept for hot keys, tokens and busy clients |
| The same, with prepares from the client, and votes and replies from the backups too | 5, 2 | 19 | Not built: more packets, and they limit a large cluster |
| The home prepares too, and replies after the votes | 6, 1 | 18 | Not built: the commit must be durable at the home before anyone unlocks, which adds a batch |
| **The client sends all prepares; all prepared means committed** | 4, 1 | 15 | Chosen |

## Results

| Measurement | The home decides last | One round |
| --- | --- | --- |
| [Latency model](latency-model.md), 65 nodes: ordinary trades, p50 and p99.9 | 27.4, 116 ms | 17.7, 97 ms |
| The same: late | 0.255% | 0.076% |
| Idle machine, 6 nodes, 128 concurrent: 1,000 ops per server CPU-second, three alternating runs | 23.3 (22.2-25.6) | 29.4 (29.1-31.0) |
| The same: trade p50 | 2.6 ms | 1.6 ms |

The last two rows include one more change. A busy client holds its outcome messages for the next
request to the same node, for at most 1 ms; side by side that gained 3-7% in four pairs. Holding
output had never helped before, because that output was on some operation's critical path.

I expected a gain at every load. Side by side on a loaded machine, one pair for each cell, versioned
and guarded:

| Concurrency | Requests in flight per client and node | Ops per server CPU-second | Throughput |
| --- | --- | --- | --- |
| 128 | About 7 | +24%, +26% | +23%, +28% |
| 512 | About 28 | +6%, +3% | -9%, -14% |
| 2,048 | About 110 | -13%, -6% | -40%, -27% |

With full packets, hops are cheap and work counts. One round writes nine log entries instead of six,
and the client handles three requests instead of one. So a client uses it only below 16 requests in
flight for each node. The 1,000 clients of the main job have about 0.02.

## What recovery needs

| Question | Answer, and what was rejected |
| --- | --- |
| How does a bucket promise never to prepare? | A watermark in the client's session, in memory. The client sends all prepares at once on open channels and never again, so no later session or epoch can carry one. A logged refusal would need a sync, and a rule for deleting it |
| How does the home tell "committed and unlocked" from "never prepared"? | Every bucket keeps a record until the home's commit is durable. The stored request results hold the same fact for free, but they expire, and a pair can be down for longer. Neither "expired means committed" nor the opposite is safe |
| How does the client get the results of a lost vote? | The prepare entry also stores them as a request result, so the existing resolve request works for each bucket |
| Must a vote name its epoch? | No. Every answer waits for the backup's confirmation, and the client only uses epochs that were already active |
| May the home trust a refusal? | Only after confirming its own epoch. A replaced home could hear from a bucket that has since forgotten the commit |

Asking the last question about the participants exposed a stale read in the released protocol. A
replaced participant that missed the decision asks the home, which has forgotten it, and aborts. With
parallel confirmation it could then serve the old value to a read whose confirmation preceded the
failover. The reasoning came first; a scripted scenario then reproduced it on `9612393`. An abort
entry now makes unconfirmed reads wait for the backup.

## The price

Nobody may abort on a timeout, so a bucket that fails before its vote keeps the other keys locked until
it serves again. Before, only a failed home did that. My first version also sent new prepares into an
outage that no failover ends, and would have locked one healthy key after another. Now the client
checks the map and the pair's silence, and a primary refuses while its backup is silent. A client that
has heard nothing from a node for 4 s sends it no writes at all.

A durable withdrawal of a vote would release those locks earlier. It was not built: it must not race
with a vote that recovery has already counted, which needs another entry type and another resolve.

## Recovery that fed an overload

I reused the 40 ms interval at which participants ask about a lock. That question used to be two
messages; now it started a poll of every bucket, each answer with its own confirmation batch. On 200
machines past saturation, throughput fell to 53% of its peak (90% before), and nodes sent three times
the batches. Once commits take over 40 ms, every one of them is recovered again and again.

The latency model shows it with `--nodes 12 --duration 3 --slow-host-interval 1` and slow hops. One
seed; thousands of replication batches, and the median of ordinary trades.

| Version | `--slow-latency-ms 10` | `--slow-latency-ms 25` |
| --- | --- | --- |
| A question every 40 ms | 246, 218 ms | 264, 1,737 ms |
| A lock that nobody waits for is left for 160 ms, and then twice as long each time | 126, 209 ms | 205, 1,106 ms |
| Also, a client whose replies take over 45 ms leaves its commits to the home (chosen) | 123, 322 ms | 165, 1,974 ms |

The last row is slower in the model, which has no CPU limit. I chose it because a slow cluster then
behaves as the previous release did, which was measured in overload. A first interval of 400 ms saved
no more batches at 10 ms, and failed four scenarios that bound the life of a stranded lock.

**On 48 machines the fix helps near saturation, but not far beyond it.** At 190,000 ops/s, late trades
fell from 32-49% to 9-14%, and at 260,000 offered, throughput rose by 9%. At 380,000 it gained nothing,
and the runs with the fix had six false evictions against one. Neither commit collapsed at that size,
so **the fix is not shown to cure the collapse or the reconnect on 200 nodes.**
[Every run](scaling-large-cluster.md#the-fix-on-48-nodes) is listed with its method.

## Bugs

| Found by | Bug | Fix |
| --- | --- | --- |
| Seeds 30013340 and 30020845 of `52715a2` | A contended call ended `unavailable` without a fault. After a fenced attempt it took every lock of that home for its own stranded one. Fences need no fault, unlike the aborts for which that rule was made | A conflict names the sequence of a one-round owner |
| The audit: 3 of 10,138 sequences | A write conflicted with a transaction that had returned a failed check. That one's later prepare was still waiting for a lock, and took its own afterwards | A failed check waits for every vote |
| Review | Two primaries that were cut off from each other could still commit, so nobody reported the link. Their records grew without bound, and a dead client's locks stayed | Recovery reports a primary that stays silent |

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### One round

The transaction has committed once every bucket has committed its prepare. No further entry decides it.

```mermaid
sequenceDiagram
    participant C as Client
    participant H as Home
    participant P as Other bucket
    par at the same time
        C->>H: operations, and the list of buckets
        Note over H: lock, evaluate, commit a prepare
        H-->>C: vote
    and
        C->>P: operations
        Note over P: lock, evaluate, commit a prepare
        P-->>C: vote
    end
    Note over C: all votes are yes, so the call returns
    C->>H: outcome
    C->>P: outcome
    Note over H,P: apply and unlock
```

After a refusal the outcome is an abort. Each bucket keeps a record of the commit until the home's commit
entry is durable, and the home keeps its own until the others have dropped theirs.

| Situation | What happens |
| --- | --- |
| The client misses a vote | It asks that bucket's current primary whether it has prepared. It never aborts on a timeout |
| A lock is in a write's way, or its outcome is overdue | The bucket asks the home, which asks every bucket for its vote and announces the outcome |
| A bucket is asked before it has prepared | It refuses that prepare from then on, so the attempt aborts and the client retries |
| A bucket fails over before its vote | The keys in the other buckets stay locked until it serves again. So a pair that is known to be unresponsive gets no further prepares of this form |

### Overdue outcomes

After a failure that may have lost an outcome, a bucket asks for it at once. Otherwise the outcome is
probably only late, as all are in an overload. So the bucket first waits several times the mean lifetime
of its node's locks, and doubles the interval after each query.
