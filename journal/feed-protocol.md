# Commit timestamps and watermarks

Only the model exists so far: `model/feed.pml`.

## Problem
A feed needs a serial order of all transactions, and a point up to which it is complete. A barrier across all nodes
would give both, but one paused node would stop every commit, and a one-round commit has no deciding entry to stamp.

## Design
- Each bucket has a logged clock. A write or a prepare takes `max(clock + 1, wall time)`.
- A home that decides takes the greater of its next timestamp and every vote. A one-round commit takes the greatest
  vote, so the client and the recovery get the same value.
- A resolve entry raises the clock to the commit's timestamp.
- A bucket's watermark is its committed clock, or one below its oldest committed prepare.

## Model
Two buckets with one key each, one transaction in either commit form, two other writes and two failovers. Each step
reads the wall clock as 0 or 3, so clocks jump both ways. It asserts that the timestamps of a key grow, that nothing
commits at or below a published watermark, and that a prefix below both watermarks has the whole transaction or none
of it. The search visits 365,925 states in 2 s, without a counterexample.

| Mutation | Counterexample |
| --- | --- |
| The decision ignores the vote | The transaction sorts before a write that it overwrote |
| A resolve leaves the clock | The next write sorts before the transaction |
| The watermark ignores prepares | A commit appears below it |
| The watermark counts uncommitted entries | A prefix has half of a transaction |
| A recovery uses the home's clock | The buckets apply one transaction at two timestamps |

The decision's timestamp may *equal* a vote. The proposal had it exceed every vote, which the model shows to be
unnecessary: the prepare's timestamp is already above every earlier write of its keys.

Not modelled: shared locks, reads without locks, the retention and trimming of changes, moves and forced recovery.
Two unrelated transactions can have one timestamp, so the archiver must group parts by attempt ID too.
