# Concurrent replays deadlocked until a timeout (B10)

**Found by** an independent test of transactions. No release has it.

**Symptom.** Two committed trades with common keys were resent at once. In 59 of 60 trials they took over 40 ms, with their keys locked.

**Cause.** To fix [a conflict with a returned replay](bug-returned-replay-causes-conflict.md), a home answered no query about a lock until its owner's
token check had passed. Two attempts that each waited for the other's lock so got no answer.

**Fix.** That change is undone. An abort at the token's record would not suffice: the token's vote can itself wait for the lock of another key in its
bucket, so by the code, first sends could deadlock too.

**Cost.** The conflict with a returned replay is open again. It needs a paused node.

**Test.** `TokenReplayScenario.ConcurrentReplaysDoNotDeadlock`.
