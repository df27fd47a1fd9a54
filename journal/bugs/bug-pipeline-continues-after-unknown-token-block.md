# A pipeline continued behind the `-UNKNOWN` of a block with a token

**Found by** reading the code, and shown in a unit test. It was not reproduced on real processes.

**How it showed.** A block with a token ended `-UNKNOWN` with no request pending. The queued commands behind it got `-TRYAGAIN`, but the unread rest of the pipeline ran,
even on the same key. The client's resend of the block would then apply after those commands.

**Cause.** `UnknownWrites::AddWrites` skipped such a block, because this send can no longer overtake anything. But the rest of a pipeline is promised `-TRYAGAIN`,
and a write without a token already had that behaviour.

**Fix.** The exception is removed. A long outage produces such blocks without end, so expired keys are now removed from the connection's table as it grows.

**Cost.** A connection that is never idle is refused for up to 3.4 s after each such reply; with key ordering, only on the block's keys. A client that waited for
the timeout continues at once. The connection is not closed.

**Not changed.** A block with a token that the server refuses without a call also gets `-UNKNOWN`, and starts no refusals: each refused resend would extend them for ever.
Neither does a write that has committed, but whose reply does not fit. Neither of these sends can apply later.

**Tests.** `ResendTest.TheRestOfAPipelineIsRefusedAfterATokenBlockWithoutAPendingRequest` fails without the fix.
`AClientThatWaitedForTheUnknownReplyResendsItsTokenAtOnce` checks that a plain resend is not delayed.
`AnEndlessPipelineOfUnknownWritesKeepsOnlyRecentKeys` fails without the removal of expired keys.
