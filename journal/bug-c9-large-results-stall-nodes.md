# C9: writes with results of 4 MiB stall their nodes (known bug 3.5, cause not removed)

An independent test of the game's workloads sent `SET key value GET` with 4 MiB from 8 connections, and got 2-3 verdicts on healthy nodes in 20 s.

On three cores of a busy machine, the nodes logged stalls of 20-64 ms, almost all system time. Most were in `ResultLog::Append`, which copies a bucket's results to
newly mapped memory as they grow; the others in `StagedBatch::MirrorRecord`, during compaction. Keeping the results in separate blocks should remove the first. There was no time for it.
