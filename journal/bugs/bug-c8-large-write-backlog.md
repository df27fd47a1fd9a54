# Bug: timed-out large writes stayed queued in the client (C8)

Found by an independent test of the C++ client.

16 threads wrote 4 MiB values over 100 Mbit/s. After 10 s nothing committed, and the client grew by 15 MiB/s.

## Cause

A channel sends every frame that it has taken, and took all of them. The link carried only frames of calls that
had already returned.

## Fix

A large request waits in `LargeRequestQueue`, without a copy, while its link has over 1 MiB unsent. A timeout
removes it, and is then `kUnavailable` instead of `kUnknown`.

The order matters. Oldest first would start each request just before its deadline, and newest first would starve
callers of a link that is fast enough. The queue sends the oldest that can still arrive at the link's measured rate.

## Cost

The queue is polled every millisecond, which can lower the rate of large writes on a very fast link. Not measured.

## Test

`CallOutcomeTest.LargeWritesKeepCommittingOnASlowLink` failed before. On real processes 29 writes commit in each 10 s,
which is the link's capacity, and the client has 261 MiB after 40 s instead of 790.
