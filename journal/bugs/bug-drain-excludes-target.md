# A drain got the healthy target of its moves excluded as slow (O10, O18)

State: fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Four nodes with equal disks of 30 MB/s held 300 MB in 256 buckets. Within 4 s of `admin drain`, a
target was excluded for 150 s, in 4 of 4 runs. No request failed.

**Cause.** A delay does not count while the log grows by over 8 MB/s. But the log grows only when a sync ends, so the
heartbeats during the sync of an image counted its whole age.

**Fix.** A node reports the bytes of its unsynced images, or 4 MiB while it stages a larger one. The score ignores their
time at 8 MB/s. Other unsynced bytes do not count, because under load they would excuse any stalled disk. The script
then passed 3 of 3 runs, and one with 16 buckets.

**Cost.** A slow disk may be scored only once the node receives no more images. A stall of 1 s still evicts it.

**Tests.** `OnlyTheSyncAgeBeyondPendingImagesCounts` fails without the fix. `ImagesArePendingUntilTheyAreDurable` checks the report.
