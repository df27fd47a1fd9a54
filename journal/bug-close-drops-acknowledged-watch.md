# A close followed a `WATCH` that had just been acknowledged

**Found by** an independent test of the clients.

**How it showed.** After an `-UNKNOWN`, a `WATCH` got `-TRYAGAIN`, and a refused write started the close of the connection. The resent
`WATCH` got `OK`, and the connection ended at once. ioredis reconnected, and its `EXEC` overwrote another client's write, in 3 of 3 runs.

**Cause.** The [close](bug-w4-close-repeats-writes.md) waits for an open `WATCH`, but ignored a list that had failed, and a list stays failed
until `EXEC` or `UNWATCH`.

**Fix.** It waits for every list. A failed one matters too, because only its connection knows that the next `EXEC` must return nil.

**Cost.** A client that abandons a refused `WATCH` without `UNWATCH` delays a stop by up to 3 s.

**Test.** `StopTest.AWatchAfterARefusedOneKeepsTheConnectionOpen`.
