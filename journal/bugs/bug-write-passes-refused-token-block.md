# A write passed a refused block with a token

**Found by** an independent test of the clients. Release 0.2.0 has it too.

**How it showed.** With key ordering, a block with a token was refused with `-UNKNOWN` behind an unknown write of one of its keys. A later `SET` of its other
key succeeded, and the resend of the block overwrote it.

**Cause.** Only a call with an unknown outcome refused the commands behind it. A refusal without a call did not.

**Fix.** Such a block also refuses the queued commands that are ordered after it. That starts no timer, so resends cannot extend the refusals.

**What remains.** Commands that the server reads after that reply run, since they may be the client's reaction to it. An independent test showed the bug
again with 3,000 commands between the two. `NoUnreadWriteOfItsPipelinePassesARefusedTokenBlock` is expected to fail. Left to try: add the block's keys to the
unknown write that refused it, with that write's time.

**Test.** `ResentBlockTest.NoWritePassesARefusedTokenBlockOnOneOfItsKeys` fails without the fix.
The finder's script passes.
