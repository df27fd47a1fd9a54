# The order of the feed

## Problem
A feed needs a serial order of all transactions, and a point up to which it is complete. The main job must not pay for
it while it is off, and at most 10% of its capacity while it is on. The log cannot be the feed: compaction replaces
entries with images, and a moved bucket has no history.

## Options

| Option | Cost | Verdict |
| --- | --- | --- |
| A barrier across all nodes | One paused node stops every commit, and a one-round commit has no deciding entry to stamp | Rejected on paper |
| Logical commit timestamps with a watermark for each bucket | A timestamp in votes, partial votes, outcomes, decisions and resolves. A client of 0.2.1 sends none, so each of its one-round commits would need the recovery. An idle bucket must log its clock: 16,384 entries for each step, or 65,000 a second for steps of 250 ms | Modelled (`model/feed.pml` at dc161759, 365,925 states, 5 mutations caught), never built |
| The reader derives the order from the buckets' logs | No message changes, and an idle bucket logs nothing. The position is a cursor for each bucket, not one number | **Built** |

The plan was the second. Listing the messages that it changes showed that the timestamps only carry what the logs
already say: who held a lock before whom.

## Design
- A bucket's *change log* has a record for each write or commit that it applies, with the indexes of that entry and
  of its prepare. It is replicated state, with undo steps, and ends the image. Both members build it from the
  entries, so the only added bytes in the log are a time of 6 bytes, or 7 in a prepare, and a trim entry for each
  acknowledged bucket. The time could be a difference of 2 bytes, but then an entry would depend on a lost one after a forced recovery.
- **Order.** Y follows X if some bucket applied X before it prepared Y. That includes every conflict, because a lock
  lasts from the prepare to the application. It has no cycle: all of X's prepares precede any application of X, so X's
  last prepare precedes Y's in real time. The plain order of the records does have cycles, since two buckets may
  resolve two unrelated transactions in either order.
- **Whole transactions.** The home's record lists the other buckets. A part that only read has an empty record.
- **No watermark.** The order never depends on a bucket having *nothing* to say, so "idle" needs no confirmation and no entry. Times only choose among the
  transactions that are ready: a round of requests delivers what had arrived before it began.
- **Gaps.** A cursor that the log no longer has, or of another stream, is a gap. So is a part whose other bucket
  confirms that it has neither the record nor the prepare. That one rule covers turning the feed on under load, an overflow and a forced
  recovery, and would also expose a lost part as a gap.
- **Backups.** A cut has a transaction exactly if all its prepares are at or below the cut's indexes. So the replay
  needs one number for each bucket, and every stopping point is consistent.
- **The setting** is in each bucket's log, with a generation. The controller has no part, and the reader's requests restore it in a
  bucket that has lost it.
- **Unlocked reads** leave no record, so with the feed on they take shared locks. The price for mixed pipelines is not measured.

## Retention
The main job wrote 188 MB of feed for 10 s at 50,000 ops/s, which is 377 bytes for each operation. At 300,000 ops/s on 8
nodes that would be 14 MB/s for each, so the default of 256 MiB covers **about 19 s** without an archiver, and 3 minutes at
30,000 ops/s. Memory gives time for a restart of the archiver, not for an operator. Spilling to the disk would need a
second store that follows moves and failovers; it was not built. The change logs are charged to the memory pool, not to the
data, so they never cause `-OOM`.

## Model
`model/feed.pml` has two buckets, three transactions, both commit forms, shared and exclusive locks, a failover, trimming,
an overflow and a restart of the reader. It asserts that each delivered transaction sees what it saw in the cluster, and
that the order has no cycle. The search visits 3,056,344 states in 9 s. A move is modelled as a failover. Probes, and the
events after a gap, are only in the simulator.

| Mutation | Counterexample |
| --- | --- |
| The reader ignores the logs' order | Not serial |
| It uses the order of application | A cycle |
| A read takes no lock | Not serial |
| A primary sends uncommitted records | Not serial after a failover |
| The reader acknowledges what it has only fetched | A gap without an overflow |
| It skips trimmed records silently | Not serial |

A fifth of the simulator's seeds replay the feed on every backup, and compare keys, versions and each call's results. Of
250 seeds, these many catch each planted bug: an omitted record 33, ordering by time 31, a position without its exceptions 10,
unlocked reads 8, uncommitted records 6.

## Cost
`bench/feed_cost.py` on a shared machine: 3 nodes with a core each, 16,384 buckets, 400 clients, 50,000 ops/s, phases of 6 s.

| Pair | Off, µs/op | On, µs/op | Trade p50 off, on (ms) | Archive lag p99 |
| --- | --- | --- | --- | --- |
| 1 | 61 | 65 | 1.5, 1.7 | 0.51 s |
| 2 | 65 | 65 | 1.7, 2.7 | 0.49 s |
| 3 | 59 | 64 | 3.1, 4.6 | 0.51 s |

That is 5% more CPU time, within a spread of 10%, and a higher latency in each pair. The likely cause of the latter is
that a node answers for all its 5,461 buckets in one callback, ten times a second. **The capacity with the feed on, and the
cost with it off, are not measured.** Off, a write tests a null pointer a few times, and logs the same bytes as before.

## What failed
- The order can have a cycle after a forced recovery. In seed 43347 at 5d580712, a recovered home logged the decision of an attempt that another bucket had applied
  long before, and the reader waited for good. It now follows the oldest transaction's predecessors in each round, and turns a cycle into gaps.
- The first server gave each bucket the same fraction of its backlog. With 16,384 buckets the shares were smaller than a
  record, and the reader advanced 1 ms in each round. The simulator's 32 buckets hid that. It now sends the oldest records first (c9192ee7).
- Timestamps were capped only by the reader's clock. One fast host with a node and the archiver moved all later positions
  by an hour. The median of the nodes' clocks now caps them too.
