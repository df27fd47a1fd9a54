# C7: the holders of a large bucket could not start again

**Found by** an independent test of disks and memory.

**How it showed.** Two nodes with a limit of 512 MiB held a bucket of 247 MiB. After a clean stop, both
ended with `bad_alloc` at every start.

**Cause.** A segment holds a whole image, here 284 MiB. Recovery read it into the heap, and decoded the
bucket beside it.

**Fix.** `Disk::ReadFile` maps the file. Its pages do not count for `ulimit -d`, and a cgroup reclaims them.
Reading in pieces would need a checksum and a decoder that span pieces; it was not built.

**Cost.** Recovery reads through the page cache instead of with `O_DIRECT`; the time was not measured. The
mapping still counts for `ulimit -v`. Before Linux 5.14, an unreadable block ends the start with SIGBUS
instead of a message.

**Tests.** `FileDiskLimitsTest.ReadsALargeFileWithoutAllocatingItsSize`. In the original case all nodes
now start, with segments of 284 and 280 MiB.

## A removal waited behind a creation

The same test suspected this from the code. One thread ran both, so on a full disk the removal that would
free space waited for the creation that needed it. Removals now have their own thread.
`FileDiskLimitsTest.RemovesAFileWhileACreationIsBlocked` shows it.
