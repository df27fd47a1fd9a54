# Open: stored results of ordinary writes end nodes

An independent test of the last fixes found it. No fix was attempted, for lack of time.

Blocks of `INCR` and a `GET` of 100 kB, about 1,300 per second, aborted one or two of three nodes that held 20 MB, in 6 of 6 runs.
Release 0.2.0 does the same. A restart then failed once while it installed copies; the data was not compared afterwards.

Both holders keep each write's results for 10 s. The limit is 16 MiB for a bucket, and a node has none. A node should refuse
writes with large results above a sum, and a pipeline should not merge large reads into a write.

Test: `test_stored_results_stay_within_the_memory_limit`.
