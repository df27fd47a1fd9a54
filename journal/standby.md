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
| Lag at 30,000 ops/s, six samples | 1.2 to 4.9 s. The position stood still for 4 s after a restart of the follower; [see below](#what-failed) |
| Promotion after `SIGKILL` of all source nodes under load | 0.23 s, before it waited for the archive; the audit found coins and items exact |

## Catching up
639,000 transactions, from 20 s of the main job at 80,000 ops/s on 2M accounts. Three nodes and the follower shared five cores of a busy machine, with all
files in memory. The cores were idle half of the time, because the follower and the cluster took turns.

| Change | First series | Second series, alternating |
| --- | --- | --- |
| None | 7.6, 9.5, 9.9 s | 12.5, 13.1 s |
| The follower reads the next batch while the last one commits, and copies no event | 6.1 s | 9.5, 9.4 s |
| That with batches of 16 MiB instead of 4, for fewer prepares (1eba70f6) | 11.5 s and a failover; reverted | |
| That, and `std::copy` for the home's list of unacknowledged buckets, whose `erase` took 13% of that node's profile | | 7.7 s, one run; not applied |

The second series has two runs instead of three, and its later programs have other changes to the nodes too. The gain is about a quarter, to 170,000-260,000 ops/s of the source.

## What stands in the way
Batches run one at a time, and one node coordinates all their parts. A source at 300,000 ops/s is probably beyond that. Overlapping the
prepares of one batch with the decision of the previous one would be the next step.

## What failed
- A reader that started at the archive's end did not know the next block's offset, and found it only with its next seek, after 100 polls or 5 s. That fits the
  4 s above. `ReaderThatStartsAtTheEndGetsTheNextBlockInItsNextPoll` tests it.
- A follower without new events never learned of the promotion. It now inspects the cluster every 10 s.
- A promotion applied only what the archive had at its start, so a planned switch lost the last half second. It now waits while the
  archive grows.
