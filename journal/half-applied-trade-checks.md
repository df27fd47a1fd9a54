# Why no check found the half-applied trade

## The bug

Release 0.1.3 could lose one half of an acknowledged transaction while an intact copy
survived. It takes all of these, in this order:

1. A lazy commit entry leaves in a batch without a sync, and the backup acknowledges it from memory.
2. The backup restarts before its next sync.
3. The primary does not get the new route, and no request for that bucket arrives. Either would
   tell it that the epoch has ended.
4. The restarted backup acknowledges the later sync batch, which names no bucket. The other bucket
   then drops its outcome record.
5. The primary loses its disk before the bucket is copied again.

## Why each check missed it

| Check | Reason |
| --- | --- |
| 170,000 random seeds | Faults were independent. A kill was undone after 1 ms to 15 s, a cut from the controllers was another draw of 3 in 58, and the loss of that same node's disk a third. Nine seeds in ten had 200-800 calls a second on at most 16 buckets, so a request usually ended step 3 |
| The history checker | Nothing: it reports the loss at once when a run contains it |
| Planted bugs | Each removes a rule that the code has. None shows that a rule is missing |
| Scenarios | `Row06` restarts a primary and `Row12` kills the receiver of a commit. None had two faults on the two members of one pair with a stale map between them |
| `commit.pml` | Its `IS_COMMITTED` required the backup to be in the epoch. That was the intended rule, and the code did not follow it for lazy entries. It also had no empty disk: with the code's rule and `-DMAX_DISK_LOSSES=0 -DMAX_VIEW_CHANGES=1` there is still no counterexample |
| `one_round.pml` | It takes "a failover keeps the committed entries" as given, and the bug was in what counts as committed |
| `pairkv chaos` and the audit | Neither has a fault that combines steps 2, 3 and 5, and their continuous load ends step 3 |

The common cause: all of them were written from the design, and shared its assumption that an
acknowledgement on a link speaks for every earlier batch of that link.

## Making random seeds find it

| Faults | Seeds that fail with the bug |
| --- | --- |
| Those of 0.1.3 | 0 of 170,000 |
| Also a restart of a random partner of a node with a stale map, then that node's disk; random cut links; lighter load | 6 of 40,000 |
| The restart waits for a frame: the acknowledgement of a batch with an entry and no sync, or any frame between two nodes. Half of the time all clients pause (chosen) | 14 of 1,500 |

That is about 60 times the rate of the second row. The frame trigger and the pause were added
together, so their separate gains are not known. A trigger that reads a batch is closer to this one
bug than a random fault should be, so the general form, `restart_behind_stale_node`, has the same
weight.

Both models now have the acknowledgement from memory. `UNCONFIRMED_LAZY_COMMIT` has a
counterexample after 722,159 states. Empty disks raised `commit.pml` from 14.1 to 31.6 million
states and 3.8 GB. Merging states whose restart counts can no longer matter brought that to 20.5
million and 2.5 GB.

## The other gaps

The same review found wrong answers in paths that no seed ran. Each new check was first run on the
unfixed code.

| Wrong answer | Why no seed saw it | New check | Failing seeds before the fix |
| --- | --- | --- | --- |
| `Client::Update` overwrites a hash | Each key kept one type, and the checker ignores a key that has both | The commit reads the type and value that it replaces | 66 of 500 |
| A write succeeds behind an `-UNKNOWN` | RESP was not simulated | Pipelines on private counters | 6 of 1,500 |
| A forced recovery repeats a version | The run ended with the recovery | Read and overwrite every key afterwards | 11 of 1,200, as decreasing versions |

These checks have their own oracles. Teaching the history checker about types and partly lost
transactions would have weakened it for every other key.

### Wrong guesses

- **A repeated version would be easy to reach.** A sequence that forces a recovery from a former
  primary's uncommitted entries found none in 1,200 seeds: the same key must be written at the same
  index in two epochs. A version that is lower than an earlier one has the same cause, and is common.
  `ForcedRecoveryScenario` has the exact case.
- **A bucket that was not lost keeps every acknowledged write.** Two seeds showed otherwise, without
  a bug in the commit. A forced recovery of a home aborts the prepared parts in other buckets, and a
  call that validates its reads has a home that holds none of its keys.
- **The fix for pipelines would close that case.** With long pipelines in every seed, 1 of 2,000 still
  had a write succeed behind an `-UNKNOWN`. The gateway was cut off for 1.2 s in the middle of the
  pipeline, and took the idle input for its end. RESP does not mark that end, so the check exempts
  such pipelines from this one rule. Their values are still checked.
- **The scenarios would use one-round commits once the option was on.** All of them passed unchanged,
  including those that wait for a two-round prepare. A client without open connections never commits
  in one round. With connected clients, 22 scenarios turned out to depend on the two-round path, and
  now name it.
- **More kinds of faults only add coverage.** They dilute the others. `no_read_confirmation` was first
  caught by seed 417, and `unconfirmed_failure` by seed 2,139, near the test's limit of 3,000. A stale read
  needs writes at the new primary while a client is cut off with the old one, but the workload's
  sessions soon all wait for that client. An open-loop check in 36% of the seeds, and three times the weight for
  that partition, gave 13 and 2 failing seeds of 1,000. The open-loop check reported 8 and 2 of them.
