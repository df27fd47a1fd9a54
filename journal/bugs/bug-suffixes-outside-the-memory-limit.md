# Two kinds of suffix were outside the memory limit

**Found by** reading the code after [C7](bug-c7-failover-exhausts-memory.md), and shown in the simulator. Neither was seen to
end a real process.

| Suffix | How it showed, with a limit of 256 MiB | Fix | Cost |
| --- | --- | --- | --- |
| On a log-only backup of several primaries | Each primary applied only its own limit of 8 MiB, so four put 32 MiB on one node | From format 4 on, the backup's acknowledgements say when it is above its limit. Each primary then keeps to an equal share of twice that | Those buckets refuse sooner, until their images arrive |
| On the source of planned moves | Each move kept up to 88 MiB | Above a 16th of the limit for all moves, the next bucket that is written drops its entries | That bucket waits for a second image at the end of its move |

My first version applied the share always, which needs no message. It refused one busy primary at 6.5 MiB while the others were
idle, and failed `SuffixesOfAllLogOnlyCopiesShareOneLimit`.

**Tests.** `QueueMemoryScenario.PrimariesOfOneLogOnlyBackupShareItsLimit` and `MoveKeepsEntriesOnlyUpToTheQueueLimit` fail
without the fixes.
