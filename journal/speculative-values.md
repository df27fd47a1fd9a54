# Overlapping trades on a hot key

## Problem

At 300,000 ops/s on 40 machines, 77% of the late trades were retries on guild banks. A bank gets 60
trades per second, and the round trip there was 9 ms.

The function of `Client::Update` is opaque, so the value of trade n + 1 must travel to its client after
that of trade n is known. One round trip per trade is therefore the floor for a key, and no protocol
overlaps those. But the home learned trade n's value on its arrival, and showed it to nobody until the
votes were in, four hops and a sync later. Every trade that read the key in that time was doomed. Early
turns hid a part of the retry behind the votes, and wasted a third of their grants.

## Design

A trade that arrives with the current version becomes a *pending writer*. Reads of `Update` and the
next holder get its value at once. Writers commit in order, and each evaluates its version check again
at its decision, so the queue cannot cause a wrong answer. This replaces early turns, and the key's rate
no longer depends on whether a retry can reuse its votes.

## Measurements

[Latency model](latency-model.md), `--only-trades --duration 12`; late hot trades. "Slower" is All slow
with `--slow-latency-ms 2`, a round trip of about 12 ms. Seed 1, unless a range is given (seeds 1-3).

| Variant | Steady | All slow | Slower | Outages |
| --- | --- | --- | --- | --- |
| 0.1.3 | 0.20% (0.15-0.24) | 3.2% (3.1-3.3) | 30% (30-31) | 0.50% (0.47-0.57) |
| First version: a writer has 6 round trips for its votes, and a newcomer with the current version preempts the holder once | 0.30% (0.25-0.35) | 2.2% (1.9-2.3) | 22% (20-22) | 0.80% |
| That, with no value told before its commit | 0.43% | 5.4% | 56% | |
| No value told, and no preemption | 0.28% | 3.0% | 39% | |
| First version without preemption | 0.28% | 1.8% | 18% | |
| First version, always preempting | 0.31% | 2.1% | 21% | |
| First version with 3 round trips | 0.28% | 3.8% | 33% | |
| First version with 20 round trips | 0.12% | 1.5% | 19% | |
| First version with a lookahead of 2 instead of 4 | 0.29% | 2.1% | 19% | |
| First version without partial votes | 0.44% | 2.8% | 23% | |
| No preemption, 10 round trips within 50-100 ms (`40fce02`) | 0.22% (0.20-0.22) | 1.4% (1.4-1.5) | 19% (19-21) | 0.64% (0.63-0.73) |
| **No preemption, 100 ms for the votes** | 0.15% | 1.2% | 19% | 1.57% |

Retries per trade fell from 0.77 to 0.34 in Steady, and from 1.04 to 0.63 in All slow. In Outages a
fifth of the time passes in an outage of 0.9 s, on 20 nodes. The main job has a small fraction of that,
so the longer timeout wins there.

The first version's variants were set through the environment, and were not committed.

- **Preemption lost.** I expected it to raise the capacity, since the newcomer commits without a grant.
  But it wastes the round trip of the caller that is nearest to being late.
- **The writer's timeout is the real trade-off.** A short one aborts chains whose votes were only in the
  network's tail. A long one lets a trade with a failed participant stop its key. No trade waited for
  another's pair before; now those on the same key do, for at most that timeout.
- **Partial votes stay.** They are worth a third of the late hot trades, for 0.04 packets per operation.

## The version of a value that is not in the log

| Option | Verdict |
| --- | --- |
| An alias that the home maps to the real version at the commit | Built first, with no format change. The history checker rejected it at once, and rightly: the function of a committed attempt had seen a version that the key never had |
| An option by which a caller accepts that | The gain would be off by default, and the checker weaker |
| Predict an index, and pad the log up to it | Tens of empty entries for each trade |
| A prepare entry without locks | No new entry, but a new primary would have to resolve it before it serves, and backups would meet a prepared write of a new kind |
| **Reserve the index of an empty entry, and let the put name it** | One new mutation type. A failover needs no rule, because a provisional version includes the epoch |

The index is reserved only when somebody reads the value. A write then gets a version below the bucket's
last index, as a prepared write does, but without a lock. That breaks two rules of
[multi-key reads](multi-key-reads.md), which I found by going through every use of versions:

- A settled index must not cover a reserved version, so the bucket reports none meanwhile.
- The stamp of several keys is their greatest version, which such a write may not raise. It now also
  includes the index of the bucket's last such write.

Each rule has a planted bug and a scenario.

A version of 2^42 or more has no provisional form, and a forced recovery in epoch 64 or later starts
there. The next holder was then told nothing, but did not count as current either, although its check
passed against the stored value. It left the queue, its decision queued it again, and the node never
returned to its event loop. Such a holder now waits behind the writer. A review found this by asking
when a check can pass and not be current; no test had traded on such a version.
The opposite case looped too: a malformed request that writes a token and then checks its old version is
current, and fails. Checks of tokens are no longer queued.

## Locks in the queue

With 1,000 callers on one key, reads of their other keys took 630 ms at p99. Newest-first needed new
attempts to have their votes, so in a backlog every arrival locked its keys, and most then aged in the
queue. The unit test asserted exactly that, and no benchmark read the cold keys. The choice between newest
and oldest now happens before the lookahead, so at most four waiters hold locks. On four nodes of a
busy machine, those reads then took 13-41 ms at p99, as did those of unrelated keys, against 751-777 ms. The
key's rate was the same within the noise: 1,531-2,348 commits per second against 1,813-2,144 in alternating
runs, and once 689 against 1,495.

## What was removed

| Mechanism | Its gain | Source |
| --- | --- | --- |
| Early turns | Steady 0.22 to 0.20%, All slow 3.8 to 3.2% | The review's ablation; the fourth row above is close to it |
| Kept values | 1-2 points of goodput with half of the traffic on hot keys | [reservations.md](reservations.md#a-finer-measurement). A confirmed read of a hot key again waits for its last write's sync |
| The adaptive turn timeout | None: 2.83% without, 2.87% with | [reservations.md](reservations.md#overdue-turns) |
