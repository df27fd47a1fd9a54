# Merged blocks with tokens depended on a random pair (B7, G21)

**Found by** an independent test of client histories.

**Symptom.** While both nodes of an unrelated pair were paused, pipelines of `TXN.ID` blocks on healthy keys got `-UNKNOWN` in 7 of 11 trials,
and their rate fell up to 5 times.

**Cause.** The record of a group has a random key, so each group had a participant in a random bucket.

**Fix.** The client chooses a key on the pair of the group's first token. The reported case then had no `-UNKNOWN` in 3 trials, and lost at most 13% of its rate.

**Cost.** About one hash for each pair of the cluster, for each group; not measured. The bucket stays random before the client has a map,
and if none of 1,024 candidates is on the pair, which takes hundreds of pairs.

**Test.** `TokenReplayScenario.MergedBlocksPrepareOnlyAtThePairOfTheirKeysAndTokens` failed before.
