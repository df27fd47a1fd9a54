# A stop dropped the `WATCH` of a client that resent after `-TRYAGAIN`

**Found by** an independent test of the clients. 22c595e has it too.

**How it showed.** A gateway got SIGTERM between the two reads of an ioredis trade. The second `GET` got `-TRYAGAIN`, and the client resent it
until the connection closed after 6.8 s. ioredis reconnected, and its `EXEC` overwrote another client's increment.

**Cause.** The [close](bug-w4-close-repeats-writes.md) waited for the end of the `WATCH`, while the stop refused the commands that lead there.

**Fix.**

- A connection with an acknowledged `WATCH` is served for three more reply timeouts (5.1 s). That includes writes and further `WATCH` commands,
  which a client resends in the same way. Without the bound, a connection that always has a running call would prevent the stop.
- Its `EXEC` without a token returns nil. After `-TRYAGAIN`, a client could resend the block alone.
- A client counted as idle while it waited for a reply, so the connection could close directly after that reply. The idle time of an open
  transaction now starts at the reply. Its 6.8 s count from the stop, not from an earlier close after `-UNKNOWN`.

**Cost.** A stop waits up to 1.3 s longer for a client that gets a late reply and then leaves its transaction open.

**What remains.** A stop must end, so it still drops a `WATCH` whose client is idle after 3 s, or has not finished after 5.1 s. The next server cannot
tell that client's block from one that never had a `WATCH`. The expected failure is `test_a_stop_drops_no_idle_watch`.
A [removed password](bug-removed-password-drops-watch.md) had the same effect.

**Tests.** `StopWithWatchTest.CommandsRunUntilExecReturnsNil` and `WaitingForAReplyIsNotIdleTime` fail without the fix.
`TheStopEndsAlthoughACallIsAlwaysRunning` checks the bound. The original case had 104 refusals and a lost update; it now has no refusal and nil after 1.4 s.
