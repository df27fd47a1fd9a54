# C9: legal transactions stalled nodes for seconds

Found by an independent test of transactions.

| How it showed | Cause | Fix | Test in `LinearWorkTest` |
| --- | --- | --- | --- |
| Four blocks that read two keys alternately stalled nodes for 3-26 s | One lock for each operation, and a linear search to remove each | One lock for each key and owner. The owner keeps their iterators | `RepeatedKeyHasOneLockForEachOwner` |
| The rollback of 32,000 `APPEND`s to 3.5 MB took 5 s | Each undo step copied the value twice | It truncates in place | `RollbackOfAnAppendDoesNotReadTheValue` |
| 25,000 pairs of `EXPIRE` and `PERSIST` on 4 MB took 2.5-4 s | The expiry time is a field of variable size before the value | Above 4 KiB, the version and the expiry time have a fixed size | `ChangeOfTheExpiryTimeDoesNotMoveALargeValue` |

All three are fixed in the state machine and not in the evaluation, so entries that are already in a log replay quickly too. No format changes.
A value above 4 KiB takes up to 19 bytes more memory. The tests assert no duration: they count locks, compare addresses, and protect a page of the value.
Each failed before.

Two more of the kind came from reading the code, and have no test of their own:

- `HGETALL` within a transaction visited every field that the transaction had deleted. Those are now dropped once they outnumber the others.
- Each acknowledgement of a decision searched all participants. It is now a binary search.

On real processes (one run each): 30 rounds of the repeated keys had no failover; the longest `PING` during the rollback took 0.01 s; the
expiry changes committed without a failover.
