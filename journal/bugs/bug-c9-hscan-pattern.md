# C9: HSCAN with a long pattern got a node evicted

**Found by** an independent test of the limits.

**Symptom.** A block of 1,000 `HSCAN`s with a pattern of 1 KB stalled the event loop for 0.9-1.4 s.

**Cause.** The reply's formatters compiled and matched all patterns in one pass.

**Fix.** `FieldFilter` matches in time slices, before the formatters run. `SCAN` yields between its pages. With that alone the one run
of `guards/hscan_pattern_evicts_node` still had a verdict, on a busy machine and with no stall in the matcher; the 30 MB result is still handled
in single passes. Together with the [stall responder](bug-6-10-busy-node-evicted.md), 3 of 3 runs pass.

**Cost.** An `HSCAN` with a pattern is not merged with its neighbours.

**Test.** `FieldFilterTest.OtherWorkRunsWhileALargeHashIsMatched`, which fails at 22c595e.
