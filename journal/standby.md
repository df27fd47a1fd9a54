# The standby

## Problem
A second cluster must apply the feed exactly once, show only whole transactions, refuse other writes, and be promoted between
two transactions. Its follower may crash at any time.

## Options

| Option | Problem |
| --- | --- |
| Repeat each transaction | As many commits as the source, with a dependency graph in the follower and a marker for each to survive a crash |
| Apply each bucket's changes by themselves | Reads see half of a trade, and a promotion must roll buckets forward |
| One two-phase commit for a run of events | **Built.** Locks, recovery and reads are those of any transaction |

Only the third was built. A batch has one operation for each bucket, with all its mutations. The home, bucket 0, compares and
replaces the position in the same transaction, so a repeated batch fails, and followers may compete. The promotion is one more such
transaction, which deletes the marker in every bucket.

## Decisions
- **Nothing expires on a standby.** A restore drops expired keys, so a `PERSIST` or `APPEND` after the backup would
  meet no key. The key stays readable until the source's deletion arrives.
- **Tokens and the token time are copied as they are.** A conversion would need each bucket's token time in the follower,
  across its crashes. That is why the bucket counts must be equal.
- **It reads the archive,** so the nodes have one reader to wait for.

## Measurements
One run on a shared machine: both clusters with 3 nodes and 16,384 buckets, and all processes on 8 cores.

| Step | Result |
| --- | --- |
| Catching up on 10 s of the main job at 50,000 ops/s | 199,779 transactions in 4.8 s, so about 100,000 ops/s of the source |
| Lag at 30,000 ops/s, six samples | 1.2 to 4.9 s. The position stood still for 4 s after a restart of the follower; the cause is not known |
| Promotion after `SIGKILL` of all source nodes under load | 0.23 s, before it waited for the archive; the audit found coins and items exact |

## What stands in the way
Batches run one at a time, and one node coordinates all their parts. A source at 300,000 ops/s is probably beyond that. Overlapping the
prepares of one batch with the decision of the previous one would be the next step.

## What failed
- A follower without new events never learned of the promotion. It now inspects the cluster every 10 s.
- A promotion applied only what the archive had at its start, so a planned switch lost the last half second. It now waits while the
  archive grows.
