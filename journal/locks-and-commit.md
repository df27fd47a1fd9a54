# Locks and commit

## Problem

Trades span buckets, 5% of the operations touch 100 guild banks, and some pair is always failing
over. A lock on a bank that is held across another pair's failover stops that bank for the whole
outage.

## Options for the commit

| Option | Rounds before the reply | A hot key during an unrelated failover |
| --- | --- | --- |
| Classic two-phase commit, every bucket prepares | 2 | Locked until the vote timeout |
| "All prepared means committed" (Sinfonia, RAMCloud, CockroachDB's parallel commits) | 1 | Locked for the outage, as nobody may abort on a timeout. Estimated: a 1 s outage of one node in 200 pins 45% of the banks. |
| The home decides last (chosen) | 2 | Never locked |

The chosen form also writes one entry fewer than the classic one, since the home has no prepare.
Its cost is that the two rounds are sequential. `home-selection.md` measures the choice of home.

## Options for the locks

No-wait locks need no deadlock detection, and Yu et al. (2014) found them ahead of wait-die at
medium contention. Their weakness is starvation; `conflict-backoff.md` has those measurements.

Locks were exclusive at first. Chaos runs then showed reads of 16 contended keys, which fall back to
locking, aborting one another until their timeout. A prepare that writes nothing now takes shared
locks, which needs no new field in the log, and a read-only attempt may wait for a writer's lock.
Writers wait for nobody, so there is still no deadlock. Reading an expired key deletes it, so that
read needs the exclusive lock.

## A write that follows a returned write must not conflict with it

The home replies and sends the commit message at the same time, so the client's next write can reach
a participant before the unlock does.

1. Reply only after the participants confirm the unlock. This adds a round trip and two messages to
   every trade.
2. On meeting a lock, ask the lock's home once whether it is decided (chosen). This costs a round
   trip only on a conflict, and it also covers a retry that meets the locks of its own aborted
   attempt. The home answers at once, so nothing waits for an outcome and no cycle can form. A lock
   taken after the write arrived belongs to a concurrent transaction and needs no question.

Sharing one question between waiters is wrong: a "pending" computed before the second waiter started
can arrive just ahead of the commit message. Each waiter has its own query ID.

## Lazy entries and versions

A participant's commit entry is not worth a sync of its own: if it is lost, the next primary asks
the home again. Readers need not wait for it either, since the decision is committed. But the index
of that entry can then differ after a failover, and a version that a client has seen must never name
two values. The keys therefore take the index of the *prepare* entry, which is committed before the
vote. They are locked from then on, so versions still rise for each key.

## Which failure is reported

The first design aborted on the first negative vote. A `MULTI` with a failing check in one bucket
and a type error in another would then give either answer, by timing. After a failed check or an
error the home now waits for the other votes and reports the lowest index. Conflicts and missing
votes still abort at once.

## No commit index

The first sketch kept a commit index for each bucket and two acknowledgements, "received" for reads
and "synced" for writes. One ordered acknowledgement for each batch of a link replaced both: a reply
waits for its batch, and every earlier entry is then committed. A read can wait for a sync that it
does not need, but there is half the number of acknowledgement packets and no per-bucket state on
the reply path.
