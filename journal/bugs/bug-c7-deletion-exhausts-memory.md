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

## A bucket that fills its node

With 184 MiB in one bucket and `ulimit -d` at 400 MiB, the same test still ended the node, in 6 of 6 runs. A trace of the large
allocations, and then the code, showed four causes.

| When | Cause | Fix |
| --- | --- | --- |
| Under 400 overwrites beside a paused backup | The node was at 304 MiB, below its own limit of 336. But thread stacks of 8 MiB, and the allocator's first segment that it left unused, took about 80 MiB of address space | Where untouched memory counts, the node uses that segment, and stacks have 1 MiB |
| After the restart | Compaction was copying the undo records, so the rollback could not free them | A large rollback cancels that compaction |
| A deletion during a compaction | The image's encoder copied every deleted value into one doubling buffer, beside the undo record | Those copies are separate blocks. An entry that needs more than an eighth of the memory limit cancels the image, which starts again |
| The rollback of a large hash | Each field was decoded into a step of about 100 bytes, all at once | Steps stay encoded until they run |

The first fix alone moved the crash to the restart, in 4 of 4 runs. With all of them the test passed in 4 of 4, with a peak of
306-322 MiB resident. A cancelled compaction costs the bytes that it had written.

`test_rollback_at_the_memory_limit_ends_no_node`, `test_deletion_during_compaction_ends_no_node` and
`StepsOfManySmallFieldsTakeMemoryInProportionToTheRecord` failed before.

An independent test then found that repeated small changes of many large hashes cancelled every compaction, so the log grew without a bound. Only deleted
or replaced values count now, which must be written again before they can cancel another (`SmallChangesOfLargeRecordsCancelNoEncoder`).

## Tests and results

Both cases of `test_large_deletions.py` failed before. In the reproduction, the resident size went from 283-291 MiB to a
peak of 284-294 MiB, and no node ended, also after a restart (one run).
