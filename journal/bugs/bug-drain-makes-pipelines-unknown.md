# A drain gave pipelined writes `-UNKNOWN`

Found by an independent test of recorded histories. It is a regression from [the fix for W14](bug-w14-forced-home-damages-trades.md), and was never released.

**Symptom.** During `admin drain` or `cluster restart`, 14 to 40 pipelines of two `INCR`s in each run got `-UNKNOWN` after 1.7 s, although they had committed.

**Cause.** The reply for merged commands waits for a participant's acknowledgement. The end of the participant's epoch drops it, and so does a connection reset.
The home repeated its decision only after two sweeps, so after 1.5 s or more.

**Fix.** For 1 s after any change of routes or reset of a peer, a home repeats every 40 ms the decisions that a reply waits for.
One repetition at the event would not do, since the peer may not accept a connection yet. Repeating at all times would feed an overload.

**Tests.** The three cases of `DelayedReportScenario` failed before.
The report's script now has no error among 77,302 replies, and its longest took 0.11 s.

A first version also ran the timer without any pending decision. That shift in timing made `RestoreScenario.SlowLinkCarriesEachRecordOnce` fail, for 6 of 16 seeds.
It is another bug, which this change does not fix: on links of 1 MB/s, a restore's first requests get healthy nodes evicted.

**Not fixed, and not reproduced.** While a home has inherited such a decision and its participants are all down, it answers every question about a lost reply with "pending".
