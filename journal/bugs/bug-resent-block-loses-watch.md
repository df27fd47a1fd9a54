# A resent block committed without its `WATCH`

**Found by** an independent test of the clients. Release 0.2.0 has it too.

**How it showed.** During an outage of 2 s, the `EXEC` of a watched block got `-TRYAGAIN`, or `-UNKNOWN` with a token. The documented resend of the block
committed, and overwrote another client's deposit.

**Cause.** `EXEC` ends the `WATCH`, whatever its reply. An [earlier fix](bug-stop-drops-watch-of-retrying-client.md) covered only stops.

**Fix.**

- Without a token, a watched block that has not applied returns nil instead of `-TRYAGAIN`, so its client starts again at `WATCH`.
- The connection remembers the watched versions of each block whose token is unknown, and a resend of that token checks them again.
- An `EXEC` that is refused at the buffer limit leaves a failed `WATCH`.

A failed `WATCH` after `-UNKNOWN` was rejected: the versions are part of the token's request, so the resend of an applied block would get an error.

The first version kept the latest such block, whatever its outcome. An independent test lost an update after a second block, and aborted a node of 512 MiB with
430 idle connections, whose lists nobody counted. A list is now kept only after `-UNKNOWN`, and counts as a buffer.

**Cost.** A `WATCH` loop keeps retrying while an unwatched key of its block is unavailable.

**What remains.** A resend on another connection has no `WATCH`, as in Redis. A stop and a removed password force such a resend;
`test_token_keeps_its_watch_on_another_connection` is expected to fail. Left to try: storing nil as the token's outcome before those closes. From the code, a token's resend
is also unguarded if its `WATCH` had failed and its call then timed out. The manual advises `CHECK VERSION` with tokens.

**Tests.** Three cases of `ResentBlockTest` fail without the fix, and `EachUnknownTokenKeepsItsWatchUntilItHasAnOutcome` with its first version.
The finder's script passes.

Commit a71c7d5 removed the cause, and deleted that test with it; see [tokens-by-default](../tokens-by-default.md).
