# C9, 3.5: writes with results of 4 MiB stalled their nodes

**Found by** an independent test of the game's workloads. It sent `SET key value GET` with 4 MiB from 8 connections,
and got 2-3 verdicts on healthy nodes in 20 s.

**Cause.** A bucket's results were one buffer, which `ResultLog::Append` copied to newly mapped memory as it grew.
The nodes logged stalls of 20-64 ms, almost all system time.

**Fix.** The [stall responder](bug-6-10-busy-node-evicted.md) ended the verdicts, but not the stalls. The results are now in
blocks of 256 KiB, and a larger result has its own, so an append copies one block at most. A trim writes one undo step for
each block, which every release can read.

**Measured.** The same load, three alternating runs of 20 s on a busy machine: 30, 34 and 35 stalls of 20 ms or more
before, and 6, 2 and 2 after. No run had a verdict. A trim still copies the dropped results into its undo record.

**Cost.** None that was measured.

**Tests.** `ResultLogTest.LargeResultIsNotCopiedByLaterAppends`, which failed before; `TrimAndRollbackSpanBlocks`;
`test_large_results_cause_no_failover`.
