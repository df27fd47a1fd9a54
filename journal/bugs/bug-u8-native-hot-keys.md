# Bug: three kinds of C++ calls collapsed or starved on hot keys (U8, 3.1)

Found by an independent test with a game's load. The project's own scenario had shown the third.

## An Update whose function adds nothing

With 30% of such calls, p99 was the timeout. The commit was a plain read, so nobody claimed the key's reservation, and
the key idled for 50 ms. After a failed check the commit now goes through the home's queue, at the cost of a log entry.
On real processes none of 1,193 calls is late, and p99 is 12 ms.

## Updates of two hot keys

A failed check returns one key, and the other was stale again after each wait: 12-44 attempts for each commit. Once
two keys have failed, an update rereads them while it has the reservation, and prepares nothing ahead. That costs a
round trip. On real processes it takes 1.6 attempts.

`UpdateOutcomeScenario.FunctionsThatAddNothingDoNotStallAHotKey` and `UpdatesOfTwoHotKeysNeedFewAttempts` failed before.

## Overlapping writes

There were three causes:

1. The backoff is counted in round trips, which included the waits in the queues. A loser slept for seconds.
2. A call never left a queue for one with a higher home, whose busy callers had no conflict to make them move.
3. A call left its queue 1.2 s before its deadline, and then aborted the others.

Simulated closed loops with 256 buckets, one seed each: commits, calls that timed out, and for 48 callers the fewest commits of one.

| Fixed | 1,000 callers, 3 of 10 keys | 2,000 callers, 3 of 100 | 48 callers, 10 of 20 |
| --- | --- | --- | --- |
| None | 1,301; 2,114 | 15,512; 227 | 1,047; 1; 8 |
| 1 | 976; 2,236 | 15,273; 0 | 1,024; 0; 18 |
| 1, 2, and a backoff that grows with the call's age | 2,559; 1,275 | 15,514; 354 | 1,058; 0; 18 |
| **1, 2 and 3** | 2,780; 1,100 | 15,537; 127 | 1,013; 0; 17 |

Calls still time out if there are more callers than the keys can serve within the home's wait of 1 s.

`OverlappingWriteScenario.ContendersCommitNearlyAsOftenAsOneCallerAndNoneStarves` began to fail when another fix shifted
its timing, and passes unchanged with these.

## One hot key listed twice

A review predicted it. A failed check renewed only one of the key's two values, so the function saw both an old and a new one, and failed once more:
50 updates took 148 attempts. All values of the key are now renewed. `FailedCheckScenario.UpdateSeesOneValueOfAKeyThatItListsTwice` failed before.

## The test of two hot keys was one sample

A longer handshake shifted the simulator's random numbers, and `UpdatesOfTwoHotKeysNeedFewAttempts` counted 604 runs against its limit
of 600. Twenty start times gave 493 to 610, with a mean of 536 and two above the limit.

The trace showed commits at both keys' homes, so three rules that prefer one home were tried. All were worse, with means
near 600 and up to 907. A second test limits the mean of 20 bursts to 580, and each to 650. An independent review found that
looser, so the original limit stays as an expected failure, and the bug counts as open.
