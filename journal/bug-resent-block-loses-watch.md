# A resent block committed without its `WATCH`

**Found by** an independent test of the clients. Release 0.2.0 has it too.

**How it showed.** During an outage of 2 s, the `EXEC` of a watched block got `-TRYAGAIN`, or `-UNKNOWN` with a token. The documented resend of the block
committed, and overwrote another client's deposit.

**Cause.** `EXEC` ends the `WATCH`, whatever its reply. An [earlier fix](bug-stop-drops-watch-of-retrying-client.md) covered only stops.

**Fix.**

- Without a token, a watched block that has not applied returns nil instead of `-TRYAGAIN`, so its client starts again at `WATCH`.
- The connection remembers the watched versions of its latest block with a token, and a resend of that token checks them again.
- An `EXEC` that is refused at the buffer limit leaves a failed `WATCH`.

A failed `WATCH` after `-UNKNOWN` was rejected: the versions are part of the token's request, so the resend of an applied block would get an error.

**Cost.** A `WATCH` loop keeps retrying while an unwatched key of its block is unavailable.

**What remains.** A resend on another connection has no `WATCH`, as in Redis. The manual advises `CHECK VERSION` with tokens.

**Tests.** The first three cases of `ResentBlockTest` fail without the fix.
The finder's script passes.
