# C7: a failover under overwrites ended the survivors

**Found by** an independent test of disks and memory.

**How it showed.** Three full nodes with 512 MiB each took overwrites on a saturated network. About 14 s
after one was killed, a survivor ended with a failed allocation.

**Cause.** Each log-only copy kept up to 32 MiB of entries, and a failover has thousands of those. The
node then refused the images for lack of memory, although only an image frees a suffix.

**Fix.** A primary refuses requests for its log-only buckets while all its suffixes exceed a 32nd of its
memory limit. A small base image is accepted up to the whole limit. The limits on a link's unacknowledged
entries (64 MiB) and on unsynced entries (256 MiB) now fall to a 16th of the memory limit.

**What failed.** With a 16th for suffixes, and the old threshold for images, no node ended. But the
survivors stayed at 462 MiB and refused images for good, which left 1,135 buckets log-only.

**Result and cost.** In one run of the original case, no image was refused and all had arrived within 10 s,
at up to 457 MiB resident. Of 40,020 writes in 62 s, 65 got `-TRYAGAIN` and 13 `-UNKNOWN`; 27 of those 78
fell into the failover. Reads of a log-only bucket are refused together with its writes.

**Limits.** A log-only backup has no limit of its own on what several primaries send it. Suffixes for
planned moves are not counted. The two lowered limits have no test of their own.

**Test.** `QueueMemoryScenario.SuffixesOfAllLogOnlyCopiesShareOneLimit`.
