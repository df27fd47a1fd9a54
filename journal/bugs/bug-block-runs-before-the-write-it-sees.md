# A block was evaluated for a time before a write that it saw

Found by an independent test of [the change that left the home's keys unlocked](bug-wide-deletion-count.md). No release has it.

**Symptom.** Eight connections repeated a block of `PTTL session`, `SET session 1 PX 5000` and `SET other 1 EX 600`.
In 90 of 2,777 blocks, `PTTL` exceeded 5,000. By the same cause a renewal could shorten a key's life.

**Cause.** The home evaluates its part for the time at which the repeated round began, but its keys took later writes during that round.

**Fix.** `TtlQueue` lists the keys of the home whose TTL such a round reads or sets. Rounds with a common key decide in the order of their fixed times,
so they need no lock and still overlap. The queue also notices when any other write creates or deletes such a key, or changes its expiry time.
The transaction then starts again, and locks the home's keys after the third time. A repeated round never waits for a lock, so the order cannot deadlock.

| Rejected | Why |
| --- | --- |
| Lock the keys whose TTL is used, at once or after any change | Blocks of `INCR guild`, `EXPIRE guild 600` and a second TTL would collapse again |
| Evaluate the home for the present time | Equal TTLs of one transaction would end apart again |

**Cost.** A block that waits for a slow participant delays later blocks that use the same key's TTL, until its vote arrives or times out.
These are single runs of 2 s on a busy machine, with 200 connections that send that `guild` block. None was refused.

| | Commits before | After | p99 before | After |
| --- | --- | --- | --- | --- |
| Alone | 20,900 | 16,308 | 44 ms | 62 ms |
| Beside a plain `EXPIRE guild` every 10 ms | 16,798 | 11,997 | 101 ms | 226 ms |

**Replaced.** A new TTL could still start before a write that the block saw. The [fix of that](bug-ttl-starts-before-its-transaction.md) removed `TtlQueue` and its cost.

**Tests and results.** `CommonTtlScenario.HomeUsesNoTimeBeforeAPrecedingRenewal` and `RenewalsOfAHotKeyCommitInTimeOrderWithoutLocks` failed before.
The report's script found 0 of 3,761 blocks wrong. The earlier script for hot keys committed 27,888 blocks with TTLs and 33,667 without,
and that for expiring checks named the first check in 60 of 60.
