# A removed password dropped a client's `WATCH`

**Found by** a review of [the fix for stops](bug-stop-drops-watch-of-retrying-client.md), as a lead.

**Symptom.** An ioredis client watched and read a wallet, a reload removed its password, and another client added 100. The connection
closed, ioredis reconnected with its new password, and the block overwrote the 100. That happened to an idle client, and to one
that resent a read or its block after `-TRYAGAIN`. redis-py lost no update: it got `-TRYAGAIN` for `EXEC`, and resends no watched block.

**Cause.** The connection was closed as in a stop, which abandons an open transaction after some seconds. Its `EXEC` got `-TRYAGAIN`,
which invites a resend without the `WATCH`.

**Fix.** A running server can wait, so it closes such a connection only outside `WATCH` and `MULTI`. `EXEC` without a token returns nil.
Other commands with keys get `-NOPERM`, since a client would resend `-TRYAGAIN` forever.

**Cost.** A client that never ends its `WATCH` keeps a connection on which it can neither read nor write.

**Tests.** `test_ioredis_keeps_its_watch` and `test_redis_py_keeps_its_watch`.
