# P2: a write that read large values never committed on a slow network

Found by an independent test of transactions: an increment and seven reads of 4 MiB, at 50 MB/s, lost 43 attempts and ended unknown.

## Cause

The deadline for votes allowed for the bytes of the request, but not for the results that the votes carry.

## Fix

From format 4 on, a participant tells the home the size of a large vote at once. That, or the arrival of any vote, extends the deadline.

With only that, the scenario still failed. The vote arrived, but the home's entry with the results is one frame to its backup, and
the home's pings waited behind it. The home reported its healthy backup, and the epoch ended. Now a part of a large frame counts
as a sign of life, and its receiver sends a pong each millisecond without waiting for a ping.

## Cost

If a participant announces a vote and never sends it, the home waits up to 6.7 s longer. The failure of that node or of its link still ends the wait at once.

## Tests and results

`LargeResultScenario.VoteMayTakeAsLongAsItsResultsNeed` failed before, and with the first change alone. The reproduction commits after 3.0 s, without a lost attempt (one run).

`RestoreScenario.SlowLinkCarriesEachRecordOnce` failed with the pongs on one earlier commit: 13.5 MB against 12.5 MB. On a later one, where it passes, its trace still has wrong verdicts at 1 MB/s,
so its resent bytes probably depend on the timing. That is not diagnosed further.
