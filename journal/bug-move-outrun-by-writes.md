# A rolling restart failed large writes (O10)

State: fixed while a bucket gets fewer bytes during its move than the limit below. Open beyond that.

**Found by** an independent test of the operator's tools, once: 11 `-TRYAGAIN` in a rolling restart.

**How it showed.** One client overwrote 1 MB values in a bucket of 200 MB, as fast as it could, during
`cluster restart` of 4 nodes. Three of the bucket's moves stopped it for over 1.6 s, and 5 of 752 writes got
`-TRYAGAIN` or `-UNKNOWN`. With 20 ms between the writes none failed, but two took 0.5 s.

**Cause.** A move sent its image slowly, for the first 2 s at a quarter of the time, and left all writes since
to the new epoch, which refuses requests while it copies. Above 88 MiB the source dropped those entries, and
the epoch waited for the whole image again.

**Fix.**

- A move is not paced once its bucket has 4 MiB of new entries.
- After the image, the source sends those entries in parts of 4 MiB while the old pair serves. It reports the move
  when at most 4 MiB are left. Each part is the message with which a node returns, so cluster format 3 suffices.
- The source keeps entries up to the image's size, within a 32nd of its memory limit, and at least 88 MiB.

**Results.** 0 of 691 and 0 of 581 writes failed, and the restart took 17 and 18 s instead of 24 s.

**Cost.** Such a move competes with requests for the link, and both of its nodes may hold more entries.

**Still open.** If the bucket gets more writes than that limit during one move, its requests wait for a second
image, and may time out. Dropping the entries that were sent would not lift the limit: the target keeps an
undo record for each until the epoch starts, so its memory would have no bound. A whole fix must slow the
bucket's writers. There was no time for that.
Eight writers of 1 MiB values into a bucket of 230 MiB got `-UNKNOWN` in 3 of 3 drains with a memory limit of 2 GB,
and no error in 6 drains with the much larger default limit of the test machine. The expected failure is
`test_no_request_waits_for_an_image_in_a_drain_under_full_load`.

**Tests.** `MoveCatchUpScenario`. Without the fix, 14 MiB were sent while the bucket refused requests.
