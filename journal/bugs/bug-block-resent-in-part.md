# A client resent the rest of a block as plain commands

**Found by** an independent test of the clients.

**Symptom.** ioredis's `multi({pipeline: false})` waits for each `QUEUED`. After a broken connection it sends only the remaining
commands, which then run outside `MULTI` and without their `TXN.ID`. The resend with the token applies them again.

**Fixed for closes that the server chooses.** A connection with only token writes counted as safe to close at any command. Now one that has
had a reply inside an open block is closed [like one without tokens](bug-w4-close-repeats-writes.md), after the end of the block. A stop waits 3 s for
an idle open block, and 7 s for a busy one. Test: `StopTest.AStopAnswersABlockThatIsSentCommandByCommand`.

**Not fixable after a crash.** The new connection carries `DECRBY buyer 1` and waits for its reply. Those bytes equal a legitimate plain
write, and the `EXEC` that would reveal the block comes only after that reply. `--require-tokens` refuses both. Another remedy is
sending each block as one pipeline. `test_the_rest_of_an_interrupted_block_does_not_apply` shows it.

**The examples.** The same test noted that the Python, Node and Go `safe_trade` exited with 1, "not applied", after any unexpected
error reply, although an earlier send may have applied. They now print the error, retry, and end with `unknown`. Test:
`test_an_unexpected_error_is_no_definite_answer`.

Commit a71c7d5 removed the cause, and deleted that test with it; see [tokens-by-default](../tokens-by-default.md).
