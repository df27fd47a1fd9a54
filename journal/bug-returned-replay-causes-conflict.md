# A replay that has returned caused a conflict (G9)

**Found by** an independent test of tokens.

**How it shows.** A committed trade is resent while its home's primary is paused. The replay returns from the token's record. After
the node resumes, the same caller's `TXN.NORETRY` write of one of those keys gets nil: in 7 of 10 trials with a failure timeout of
1 s, and in 1 of 10 with the default.

**Cause.** The call ends while its request still waits at the home. The home then prepares all participants, and
aborts only when the token's check has failed. Release 0.2.0 did not answer such a replay during the pause.

**Fix.** A write conflicts only after the lock's home has answered "pending". The home now holds that answer back until the token's check has passed.
The token is then locked and has no record, so the call cannot have returned. If the check fails, the abort frees the key and the write proceeds.

Rejected: preparing the token before the other keys, which adds a synced round to every trade with a token.

**Cost.** A conflict with such a trade is reported up to one vote later. If the token's bucket has failed, the write waits for the trade's abort instead of failing at once.

**Tests.** `PendingTokenScenario.ReturnedReplayCausesNoConflict` failed before. `test_returned_replay_causes_no_conflict` has the reported case.
