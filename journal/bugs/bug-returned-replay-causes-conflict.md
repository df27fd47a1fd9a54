# A replay that has returned can cause a conflict (G9, open)

**Found by** an independent test of tokens.

**How it shows.** A committed trade is resent while its home's primary is paused. The replay returns from the token's record. After
the node resumes, the same caller's `TXN.NORETRY` write of one of those keys gets nil: in 7 of 10 trials with a failure timeout of
1 s, and in 1 of 10 with the default.

**Cause, from the code.** The call ends while its request still waits at the home. The home then prepares all participants, and
aborts only when the token's check has failed. Release 0.2.0 did not answer such a replay during the pause.

**Attempt, undone.** The home deferred its answer "pending" until the token's check had passed. That removed the conflict in a scenario,
but [concurrent replays deadlocked](bug-replays-deadlock.md) without any fault.

Rejected: preparing the token before the other keys, which adds a synced round to every trade with a token.

**Test.** `test_returned_replay_causes_no_conflict`, as an expected failure. It shows the conflict in 2 of 5 runs.

A one-round commit sends its own abort, so the test now sets a TTL. In that form 0.2.1 showed the conflict in 2 of 3 runs, and format 5 in none of 4.
The home's part is unchanged and the reason is unknown, so the bug stays open.
