# A forced recovery gave keys values that they never had

State: fixed. No release had it.

**Found by** an independent test of the [recovery from a suffix](bug-1-5-two-lost-disks-in-a-failover.md).

**How it showed.** A trade with a value of 1.2 MB and an `APPEND` was prepared when its primary failed. The next pair
acknowledged another `APPEND`, and both old disks were lost. The recovered key was `1,3,` instead of `1,2,3,`.
Prepared and in-flight writes above 1 MiB were also lost, although they were answered after the failover.

**Cause.** The first entry of the epoch omitted whatever exceeded 1 MiB. It omitted the prepared write, but
had the older values of its keys, so later partial writes carried no preimage.

**Fix.** The survivor starts a log-only backup only if that entry omits nothing, and otherwise sends the image first.
The limit is now 2 MiB. An omission remains possible in an epoch that began before format 4 was activated, so
`CoverSuffix` also leaves the keys of an omitted write uncovered.

A backup took the last write of an idle link to be in flight for ever, so a failover long after a large write waited
for the image. A primary now sends one more batch after an upload. A first attempt sent it after every write
to a large bucket. It was dropped, because `OutageDoesNotDependOnTheSizeOfTheBucket` then saw no log-only bucket in
the status, and a write failed in `SlowLinkCopyScenario` at its lowest rate. Neither failure was traced.

**Cost.** All requests of a bucket wait for its image if over 2 MiB of its values were prepared or being changed
at the failover. The last small change of such a value counts until its link carries another batch.

**Tests.** `GapReplayTest.AppendAfterAnOmittedPreparedWriteGetsItsExactValue` and both cases of
`InFlightAppendScenario` failed before.
