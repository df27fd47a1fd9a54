# The common limit on move suffixes fails writes during a drain (O10, O14)

State: fixed. It was a regression, and widened
[the bug of moves under heavy writes](bug-move-outrun-by-writes.md) to writes that do not outrun the move.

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

**Fix.** The source frees each part that the target has installed. The target keeps no undo records for them, so
its memory does not grow. The primary also [delays the bucket's writers](bug-move-outrun-by-writes.md) before the
limit is reached, which is the cost.

**Test.** `test_no_write_fails_in_a_drain_with_a_small_memory_limit` failed in 8 of 9 runs before, and in 0 of 4 after.
