# Failed trades locked the hot key that they would have credited (B12, G19)

**Found by** an independent test of transactions. No release has it.

**Symptom.** 200 connections sent `DECRBY wallet`, `INCRBY guild`, `CHECK wallet MIN 0`. With 0%, 5% and 30% overdrafts, 33,658, 19,185 and 5,380 blocks
ended in 4 s, some with `-TRYAGAIN`.

**Cause.** The client [confirmed each failure](bug-failed-check-shows-half-a-trade.md) with the wallet's bucket as the home. The hot key became a participant,
and was locked for a synced round.

**Fix.** From format 4 on, the home repeats the round, and a participant that fails in it takes shared locks. The home evaluates its own keys while all
others are locked, and marks the failure as confirmed. The same load ended 25,620, 22,033 and 19,271 blocks without a refusal, in one run on a busier machine.

Rejected: no confirmation after operations that are no checks. That restores a wrong answer.

**Cost.** One more synced round for such a failure. The client still moves the home before format 4 is active, after a one-round attempt,
and if a key may have expired during the round.

**Test.** `FailedCheckScenario.FailureOfAParticipantLocksNoKeyOfTheHome`. `OutdatedFailureOfAParticipantIsNotReported` guards the earlier fix.
