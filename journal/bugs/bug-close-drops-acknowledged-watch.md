# A close followed a `WATCH` that had just been acknowledged

**Found by** an independent test of the clients.

**How it showed.** After an `-UNKNOWN`, a `WATCH` got `-TRYAGAIN`, and a refused write started the close of the connection. The resent
`WATCH` got `OK`, and the connection ended at once. ioredis reconnected, and its `EXEC` overwrote another client's write, in 3 of 3 runs.

**Cause.** The [close](bug-w4-close-repeats-writes.md) waits for an open `WATCH`, but ignored a list that had failed, and a list stays failed
until `EXEC` or `UNWATCH`.

**Fix.** It also waits for a failed list if one of its `WATCH` commands has succeeded, or while a command has no reply.

**A regression.** The first fix waited for every list. An independent test showed that redis-py returns a connection to its pool without
`UNWATCH` after a refused `WATCH`. That connection was never closed, and refused writes of healthy keys for the whole outage.

**Tests.** `StopTest.AWatchAfterARefusedOneKeepsTheConnectionOpen` and `ARefusedWatchDoesNotPreventTheClose`.
