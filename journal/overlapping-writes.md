# Writes that overlap in many keys

## Problem

48 RESP clients that each wrote 10 of 20 keys committed 3,600-5,100 times a second through one node, which
merges them, and 40 times through three. All prepares of an attempt go out at once and no lock waits, so
two contenders each take some of the keys and both abort. Backoff only makes such meetings rarer.

## Options

Locks must not wait: a write that holds one lock and waits for another would make a third, disjoint write
wait for it.

| Option | Verdict |
| --- | --- |
| Longer backoff | The keys idle, and the caller that has failed most often waits longest |
| Lock in key order, with waiting | Ten hops in sequence, and it breaks the rule above |
| Priorities, where the older attempt aborts the younger | Not built. It guarantees progress, but every loser still syncs its prepares in every round, and three messages need a new field |
| One queue for the cluster | Unrelated hot spots would share a node |
| **Retry at the home of the lock's owner, which queues retries with common keys** | Chosen. A conflict already names that home, so contenders find each other without any state, and the queue holds no lock |

When two such queues conflict, the losers move to the lower bucket. The next attempt starts once the
decision is announced, so its prepares follow the unlocks on each link.

## Measurements

`OverlappingWriteScenario`: commits in 2 s of simulated time, and those of the least successful caller.
One caller alone commits 520 times.

| Variant | 3 callers | 12 | 48 |
| --- | --- | --- | --- |
| Backoff only | 449; 125 | 244; 16 | 30; 0, and 27 calls time out |
| The queue | 514; 135 | 532; 37 | 549; 5 |
| And its first attempt prepares again after a conflict | 521; 166 | 526; 39 | 563; 8 |

A new call still makes one attempt outside the queue. I expected those to be harmless, since they arrive
after the queue's prepares. But one that arrives between two queued attempts sent the second to the end of
the queue, hence the last row.

Four nodes on a shared machine with a load average near 70, `bench/resp_benchmark.py`, two alternating runs:

| `MSET`s per second | Through one node | Through three |
| --- | --- | --- |
| 0.1.3 | 3,230; 3,221 | 50; 40, and some clients commit nothing |
| With the queue | 4,015; 3,164 | 1,224; 1,224 |

That is a third of the one-node rate, and the target was half. Each of three gateways merges a third as
many commands into a transaction.

## Limit

The queue runs one overlapping transaction for each two syncs. More needs merged transactions, as the RESP
front end makes them: each gateway is one contender. The home cannot merge, because merged writes of a key
would share a version, and their results an entry.

## The queue captured the guild banks

On 40 machines at 300,000 ops/s, 10.7% of the guarded trades were late, with a median of 2.1 s on a
guild bank. A trade that met a lock on its own hot key followed the owner to another home. From there it
locked the bank for a round trip, so the next trade met that lock and followed too, and the queue never
drained. No earlier run had combined the queue with guarded trades in an open loop.

A call now enters a queue only for a conflict on a second hot key, or for repeated conflicts on a cold
one. In the latency model (`--guarded --only-trades --nodes 12 --banks 6 --slow-host-interval 1
--slow-latency-ms 5`, one seed) the median hot trade fell from the timeout of 2,500 ms to 116 ms, that of an
ordinary trade. That figure includes the revert of [delayed outcomes](commit-packets.md).

## Scripts in several queues

A script can queue only at a bucket of its own keys, so its queues need not merge. The scenario's one seed hid a collapse, which twelve seeds showed. While a caller backs off, the next of its queue runs,
so a backoff of eight round trips hardly lowers the number of attempts in flight. Commits in 2 s of simulated time; one caller alone has 507, and ordinary writes had 507-621 with 48 or 96 callers.

| Rule for scripts | Seeds | 12 callers | 48 | 96 | Most failed calls |
| --- | --- | --- | --- | --- | --- |
| As for other writes | 12 | 372-478 | 241-488 | 10-481 | About 90 |
| Always queue at the lowest own bucket (the commit "Queue a script at the lowest of its buckets") | 12 | 229-329 | 16-298 | 4-160 | 96 |
| The same, only if the owner's home is none of its own | 12 | 218-289 | 95-308 | 79-333 | 65 |
| Never move to a higher bucket | 12 | 211-337 | 26-344 | 4-243 | 95 |
| Stay after three conflicts | 12 | 230-372 | 82-378 | 13-121 | 96 |
| From the fourth move on, back off before it, up to 8 round trips | 4 | | 196-506 | 299-461 | 0 |
| After four conflicts, back off up to 128 round trips | 12 | 456-489 | 453-516 | 328-525 | 1 |
| **The same, up to 48** | 6 | 432-499 | 340-498 | 310-516 | 3 |

I expected a fixed order of the queues to help, as it does for ordinary writes. All four such rules were worse than none: they keep several queues busy for good, where random moves let most of them run empty.

The delay falls on the oldest calls. With 128 round trips the least successful of 12 callers got 7-28 commits, against 21-36 before and 27-34 with 48. The six seeds of the last row include the worst of the first, and
are those on which the limit was chosen. Among 48 callers some still get under half of the mean with most seeds, as before.
