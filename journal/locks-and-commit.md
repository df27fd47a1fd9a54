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

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### The home decides last

The client picks the bucket of the hottest key as the home, whose primary coordinates. One entry at the
home decides the transaction.

```mermaid
sequenceDiagram
    participant C as Client
    participant H as Home
    participant P as Participant
    C->>H: transaction
    H->>P: operations
    Note over P: lock, evaluate, commit a prepare
    P-->>H: vote
    Note over H: evaluate, and commit one entry with<br/>the writes, the decision and the result
    H-->>C: result
    H->>P: decision
    Note over P: apply and unlock
    P-->>H: durable, with a later sync
    Note over H: drop the decision
```

| Situation | What happens |
| --- | --- |
| A vote is overdue, or its node fails | The home aborts |
| A participant's key may have expired since its vote | The home prepares again, if necessary for one fixed time |
| The home fails, and a participant fails at a later operation | The home prepares only the operations before its failure, so that they hold locks when it evaluates again |
| A participant's decision is overdue | It asks the home, repeatedly. It never unlocks on a timer |
| The home is asked | "Commit" if the decision is committed, "pending" if the attempt is running or the decision is not committed yet, else "abort". Only an active primary whose epoch is at least the attempt's answers |

If the home writes none of its keys, or the transaction joins several commands of pipelines, the attempt is *recoverable*. Its participants keep
a record of the commit until all have it, and the reply waits for one of them on another pair. After a forced recovery, the home rebuilds
its decisions from those records.

On a slow network both members of a participant report their own sync to the home. These two *partial
votes* arrive a hop sooner than the primary's vote.

### Locks and reads

A read that meets a write's lock waits for the outcome. A key that a transaction does not change gets
a shared lock. A write that meets a lock fails with a conflict. It first asks the lock's home,
so a transaction that has returned causes no conflict. The retry of a write in one
bucket waits briefly for the lock itself. Once shared locks have kept all writers from a key for 40 ms, the next writer waits for
them, and new ones conflict with it.

Writes of several buckets that keep conflicting would abort each other. So such a retry goes to the home
of the lock's owner, which runs retries with common keys one after another. They hold no lock while they wait.
A transaction with one hot key keeps that key's bucket as its home instead.

A read of several buckets takes one pass if its values are older than what the client already knew
of each bucket. Otherwise the client reads again, and takes locks only if the passes keep differing.

A merged RESP pipeline locks only the keys that it writes. Its home holds none of its keys, and
reads the other keys before and after the last vote; a change aborts it.

### Expiry

Only the primary looks at the clock. It appends a deletion before any request sees an expired key
as absent, and sweeps each bucket about once a second. An expired key therefore never returns after
a failover, whatever the new primary's clock says.

A transaction sees all its keys at one time. Across buckets that is the *commit time* in the home's decision: new TTLs count from it, and
remaining ones are converted to it. A read without locks converts them to a time at which all its results were current.

The home prepares again if a key may have expired since its vote. If that recurs, it locks its own keys too, and each bucket keeps its locks and evaluates
its part for the time at which the home began that round. Clocks that differ shift any of these times by at most their offset.

Tokens expire in their bucket's *token time*, which advances only while the bucket serves. The primary logs
it now and then with a new token, and its successor continues from there. The entry that deletes tokens raises the bucket's *horizon*
to their greatest issue time, and a token at or below it is never taken for unused.

### Counting keys

`DBSIZE` asks every primary for its count, which the backups confirm. It repeats that until two passes show the same epochs, and no
write that creates or deletes a key was prepared in either or evaluated between them. Expiries count up to the time of the fastest clock.
If a slower node has a key that expires by then, the count waits for it, and fails with `-TRYAGAIN` if the offset exceeds the timeout.

If the passes differ, the client asks the nodes to refuse such writes, whose clients retry. That lock usually lasts a few round trips.
A node ends it after at most 0.4 s, and then grants none for three times its duration. The result does not depend on it.
