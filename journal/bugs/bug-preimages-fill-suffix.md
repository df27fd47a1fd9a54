# Preimages delay requests after one crash

State: the refusal of whole buckets is fixed. Some partial writes still wait for the image.

**Found by** an independent test of the [recovery from a suffix](bug-1-5-two-lost-disks-in-a-failover.md).

**How it showed.** One node was killed under 20,000 `HINCRBY`/s on hashes of 3.5 kB, with buckets of 210 MB and links of
200 Mbit/s. Its buckets refused all requests from 3 s to 17 s after the kill. In another test, each `HINCRBY` of a hash
of 1.2 MB failed until the image arrived.

**Cause.** Preimages of up to 4 KiB were exempt from every limit, so they filled the suffix. When the image timed out,
that suffix was also too long for another log-only backup.

**Fix.** Only preimages of up to 128 bytes, about the size of an entry, are exempt. The others stop at half of the suffix's space.
In two runs of the first load, no read and no `SET` failed; the slowest took 1 s.

**Cost, and still open.** Past that half, the first partial write of each key waits for the image, as does any with a preimage
above 1 MiB. In those runs, such writes failed from the first 2 s until the end at 12 s.

| Attempt | Result |
| --- | --- |
| A suffix limit 16 times as large | No error for 8 s. Then the image timed out, and all requests failed while the next was sent |
| Send a preimage of any size on an idle link | No error with hashes of 1.2 MB, in one run. Not kept: one entry of several MiB blocks a slow link, and its effect on failure detection was not measured |

**Tests.** `LogOnlyScenario.SmallPreimagesLeaveSuffixSpaceForOtherRequests` failed before.
`LogOnlyScenario.PartialWriteWaitsForNoImage` is the expected failure.
