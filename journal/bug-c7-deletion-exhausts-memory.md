# C7: one large `DEL` exhausted the memory of its nodes

Found by an independent test of disks and memory.

## How it showed

Five nodes with a limit of 512 MiB were filled with values of 65 kB. One `DEL` of all keys ended three or four of them with
`bad_alloc`, and some again at the next start.

## Cause

The primary copies each old value into the entry's undo record, and that into its link's window. Both were single buffers that
grew by doubling. So the peak was up to three times the deleted bytes, and no freed value could be reused for such a block.
A replay and the end of an epoch copied the records once more.

## Fix

An undo record is an `absl::Cord`. Each step above 2 KiB gets its own allocation, usually of the size class of the value that was
just freed. The window, a replay and a failover share those allocations.

| Rejected | Why |
| --- | --- |
| Refuse a transaction that deletes more than 16 MiB | That is a new limit, on what the runbook recommends after `-OOM` |
| No undo record for a large deletion | A former primary that cannot roll back is no base for a log-only backup |

The first full test run then ended a node after its restart. A bucket without a later entry keeps its undo records, and
compaction copied them three times. They now go to the log in slices. With a wait for that compaction, the test's case of one
bucket did not finish in 6 of 6 runs before this change, and passed in 3 of 3 after it.

## The rollback

A rollback copied the undo records into one string, and that into the log, while it restored the values. A node with a limit of 400 MiB
that had to take back a deletion of 120 MB ended with `bad_alloc`. From format 4 on, a rollback above 4 MiB logs only the number of entries, and frees their
undo records slice by slice. `test_large_rollback.py` failed before. With that threshold at 0, 250 seeds with 284 rollbacks passed.

## What remains

With one bucket filled up to the memory limit, the same test still ends the node twice: under 400 writes and the deletion while its backup is paused,
and again just after its restart. Neither allocation is traced.

## Tests and results

Both cases of `test_large_deletions.py` failed before. In the reproduction, the resident size went from 283-291 MiB to a
peak of 284-294 MiB, and no node ended, also after a restart (one run).
