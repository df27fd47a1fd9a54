# A rolling restart failed large writes (O10)

State: partly fixed. Open for writers that a delay of 750 ms does not slow enough.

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

**Second fix.** Eight writers of 1 MiB values still outran the move of 230 MiB with a memory limit of 2 GB. Now the
source frees delivered entries, and limits the backlog by the move's progress: from an eighth to half of its space
during the image, and then 2 MiB less for each part of 4 MiB. Above that limit, `WriteThrottle` on the primary
delays each write by up to 750 ms. A backup that is the source asks for this with a flag in its acknowledgements, from
format 4 on. The limit expires after 8 s without progress.

A first build allowed three quarters of the space and delayed by 500 ms. It failed in 2 of 4 drains on a busy machine.
In the one with counters, the backlog was dropped before the target had answered the image. The final build failed in 0 of 4.

**Still open.** The delay is bounded so that it causes no timeout, and prepares are not delayed because other buckets
hold locks for them. So very many writers, large prepares, or a target that stalls for several seconds can still fill
the space. `test_no_request_waits_for_an_image_in_a_drain_under_full_load` depends on the target's disk in that way,
and remains an expected failure.

**Tests.** `MoveCatchUpScenario`: without the first fix, 14 MiB were sent while the bucket refused requests.
`MoveThrottleScenario`: without the delay, both of its drains need a second image.

## The throttle timed out contended trades (R2)

The throttle released its writes in bursts, so trades on one key conflicted, and it delayed each retry again. A retry after a conflict now passes. So do writes of up to 4 KiB
and those that check versions just read, up to 128 KiB in 100 ms for a node. A delay in proportion to the size was rejected: even 30 ms outdates the version of a hot key.

In `ThrottledTradeScenario` the slowest of 64 traders' calls took 885 and 1,679 ms before, and now takes less than one delay.
