# Stalled readers got the large reads of other clients refused

**Found by** an independent test of the [fix for repeated writes](bug-w4-close-repeats-writes.md).

**Symptom.** Clients that had written without a token requested large replies and read nothing. While their replies
kept a gateway's buffers above the limit, another client's read above 64 KiB got `-TRYAGAIN`. Before 051deea, so did every write
that returns a value.

**Cause.** `EnforceBufferLimit` no longer closed such connections, because their libraries would resend applied writes.
Nothing else freed their output, and they could take all of the buffers.

**Fix.** Both parts keep the stalled clients from taking the space.

- While the buffers are a quarter full, a connection starts no command until its client's host has acknowledged the earlier replies.
  A stalled pipeline then leaves one reply in the kernel's send queue, and nothing in the buffers. On loopback that held for replies of 4 MB.
- A reply is admitted only if it leaves as much space as it takes, up to a quarter of the limit. This is the dynamic threshold of
  shared-memory switches. Any number of unread replies leaves room for those of half their size, up to an eighth of the limit.

**What remains.** If unread replies that exceed the send queue fill the buffers, another read of a similar size waits, and gets `-TRYAGAIN`
at its deadline. With the default limit that takes about a hundred stalled connections with 8 MB each. A partly sent reply can only be
kept, or ended by a close, after which redis-py resends its whole pipeline. So with finite memory, some number of stalled
writers must exclude a further one, and a client that will read looks the same until it has its reply.
The expected failure `test_stalled_writers_do_not_fail_a_read_of_the_same_size` got `-TRYAGAIN` in 5 of 5 runs, with 40 connections and a limit of 64 MB.
With the default limit, in one run each, the read succeeded beside 120 connections and was refused beside 160.

**Tests.** `test_stalled_readers_do_not_fail_a_large_read_of_another_client`, which failed before; `test_a_burst_of_stalled_readers_does_not_fail_a_large_read`; and
`ReplySpaceTest.AStalledReaderIsClosedOnlyIfItHasNotWritten`, which asserts the remaining refusal.
