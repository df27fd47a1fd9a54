# A new TTL started before a write that its transaction saw

**Found by** reading the code, and then reproduced without a fault.

**Symptom.** One block wrote a counter and gave a marker `EX 600`. Another saw that counter, and gave a lease in another bucket `EX 600`.
The lease expired 6 ms before the marker, which no serial order allows.

**Cause.** A participant counted the TTL from its prepare, but the transaction takes effect at its decision.

**Fix.** The decision carries a `CommitTime`. A prepare lists the keys whose expiry time is relative, and the commit postpones them by the time since their evaluation.
That delay is at most the age of the round, and ends at the participant's present time, so a wrong clock at the home does little.
The time is part of the logged decision, so failovers and backups apply the same one. A decision that is rebuilt after a forced recovery had none at first, so two equal TTLs of one block ended 150 ms apart.
From format 5 on, the participants that have committed report it with their votes (`RebuiltDecisionStartsEveryTtlAtItsCommitTime`, which fails in format 4).

`EXPIRE GT` and `LT` may compare differently at the later time. A vote therefore says for how long its comparisons hold, as it does for expiring keys.

| Rejected | Why |
| --- | --- |
| A second round at a fixed time, as [before](bug-block-runs-before-the-write-it-sees.md) | It is exact only if the home's keys are locked, under which a hot key collapses |
| A separate log entry that extends the TTLs, as for tokens | It changes the versions that the transaction has returned, and a failover can lose it |

**A new absolute time.** An independent test of transactions found the related case: `SET ... PXAT t` in two buckets, evaluated on both sides of *t*,
kept one key and dropped the other in 127 of 1,800 blocks. A new absolute expiry time now limits a vote as a stored one does.

**Cost.** Format 4 has a new mutation and an attempt bit. No transaction that sets a TTL uses the one-round commit. Those with relative TTLs in several buckets
lose their second round. Until format 4 is active, relative TTLs start at the prepare.

**Tests.** `test_ttl_starts_after_a_write_that_its_transaction_sees` failed before. `CommitTimeScenario` also covers failovers, backups, clock offsets and the absolute case.
