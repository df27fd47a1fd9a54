# MSETNX accepts only half the documented number of keys (open)

**Found by** an independent test of the clients.

**Symptom.** `MSETNX` with more than 50,000 keys gets `-ERR transaction is too large`, although the limit is 100,000. Nothing applies.

**Cause.** Each key becomes a check and a write, and the front end, the client and the nodes count operations.

**State.** There was no time for an attempt. `test_msetnx_accepts_as_many_keys_as_mset` is expected to fail.
