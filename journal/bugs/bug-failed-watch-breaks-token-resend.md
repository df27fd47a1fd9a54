# A failed WATCH made the resend of an applied token get -ERR

**Found by** an independent test of the clients, with redis-py's defaults.

**Symptom.** A `TXN.ID` block ended `-UNKNOWN` and applied. An unrelated `WATCH` on the same pooled connection got `-TRYAGAIN`.
The identical resend then got "token was already used by a different transaction", which means not applied.

**Cause.** redis-py sends no `UNWATCH` after an error. The next `EXEC` got an impossible version check, which entered the token's digest.

**Fix.** After a failed `WATCH`, a block with a token has no watch checks and runs nothing. It only stores a nil for the token,
under the digest of its own commands, unless the token has an outcome. A resend on any connection gets that outcome.

Forgetting a failed `WATCH`, as Redis does, was rejected: a client that pipelines `WATCH` would commit unguarded. So a first send on such a
connection still gets a needless nil.

**Test.** `test_a_failed_watch_hides_no_outcome_of_a_token`, which fails at 22c595e.
