# MSETNX accepted only half the documented number of keys

**Found by** an independent test of the clients.

**Symptom.** `MSETNX` with more than 50,000 keys gets `-ERR transaction is too large`, although the limit is 100,000. Nothing applies.

**Cause.** Each key becomes a check and a write, and the front end, the client and the nodes count operations.

**Fix.** All three use `TransactionSize`, which counts checks of absence against limits of their own. One operation for both was rejected:
it needs a new format, and would change the digests of stored tokens. A node of 0.2.0 still refuses such a command.

**Test.** `test_msetnx_accepts_as_many_keys_as_mset` failed before.
