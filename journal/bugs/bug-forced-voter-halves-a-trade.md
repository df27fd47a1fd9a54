# A forced recovery halved trades that only checked a key of the lost bucket

Found by an independent test of recorded histories. Release 0.2.0 has it too.

**Symptom.** `CHECK banned ABSENT`, `DECRBY a 10` and `INCRBY b 10` were acknowledged. Then the bucket of `banned` lost both disks and was recovered by force.
Of 9,082 trades, 3 were half applied and 6 were gone, in buckets that had lost nothing.

**Cause.** A one-round commit is only the set of its prepares. The recovered bucket answered "not prepared", so the home aborted.
[The fix for W14](bug-w14-forced-home-damages-trades.md) covered only two rounds.

**Fix.** A client uses one round only if the transaction writes in every bucket. In two rounds, no outcome depends on a participant's disk.

Rejected: the recovered bucket answers "unknown", and any record of the commit decides. An acknowledged trade whose records were all still lazy would be lost.

**Cost.** Small transactions that only read or check a bucket take 8 hops and 2 syncs instead of 4 and 1. Clients and gateways of 0.2.0 keep the old choice, and the bug, until they are upgraded.

**Test.** `LostVoterScenario.TradeThatOnlyChecksAKeyOfTheLostBucketStaysWhole` failed before.

**Result on real processes.** The report's script found all 4,082 acknowledged trades whole after four forced recoveries.
With 1bfedc5, its first recovery lost 1 of 631.
