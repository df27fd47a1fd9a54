# The common limit on move suffixes fails writes during a drain (O10, O14)

State: open. No fix was attempted, for lack of time. It is a regression, and widens
[the open bug of moves under heavy writes](bug-move-outrun-by-writes.md) to writes that do not outrun the move.

**Found by** an independent test of the core.

**How it showed.** Three nodes with a memory limit of 512 MB and links of 240 Mbit/s held one bucket of 90 MB,
which got 6.4 MB/s of overwrites. During `admin drain` of its backup, with no fault, the bucket refused requests
for about 3 s while a second image was sent, and 8 writes ended with `-UNKNOWN`. That happened in 3 of 3 runs,
in 0 of 3 with 2 GB, and in 0 of 3 at commit 1bfedc5, which pauses for 1.3 s. The regression's range is narrow: at
5.5 MB/s neither build failed (2 runs each), and at 7 MB/s 1bfedc5 also failed in 2 of 3.

**Cause**, from the code and the counters. Since 404c2ea, `HasExcessMoveSuffix` drops a move's suffix at a 16th of
the memory limit: 32 MB here, and 88 MiB before. It also counts entries that the target already has, so a
converging move loses its suffix after 4 or 5 backlog parts. `ContinueMove` treats a missing suffix like a short
one and reports the move as ready. The new epoch then needs the whole image.

**Fix idea.** Count only undelivered entries, and free the others at the source. The target's undo records for
them then need a bound of their own. When a suffix is dropped, `ContinueMove` should restart the move while the
old pair serves, and slow the bucket's writers so that the second attempt ends.

**Test.** The expected failure is `test_no_write_fails_in_a_drain_with_a_small_memory_limit`. It failed in 7 of 8
runs, and passed its one run with 2 GB.
