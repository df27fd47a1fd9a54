# W18: WATCH of an absent key missed a creation and a deletion

**Found by** the project's own records (2.5), and shown on real processes by an independent test.

**Symptom.** `WATCH k`, then `SET k` and `DEL k` by another client: `EXEC` committed. Redis returns nil.

**Cause.** `WATCH` kept only the version, which is 0 for every absent key.

**Fix.** For an absent key, `WATCH` also gets a stamp: the log index of the bucket's last deletion. The check of `EXEC` fails if the key may
have been deleted after it. That index alone would fail after the deletion of any key of the bucket, such as an expired token.
So the primary remembers its 400 to 800 latest watched absent keys per bucket, and drops one when it is deleted. For a key that it does not
remember, it compares the bucket's index, which errs only towards nil.

Tombstones were rejected: they cost every deletion, change the images, and a burst of unrelated deletions would still evict them.

The stamp travels in fields that those operations did not use, so a node or gateway of 0.2.0 behaves as before. It is no part
of a token's digest, because it changes with other keys. `CHECK key VERSION 0` still means "is absent".

**Cost.** Up to 18 KiB per bucket. A needless nil takes a deletion in the bucket, and also a change of primary or 400 other watched absent keys, between `WATCH` and `EXEC`.

**Tests.** `test_exec_fails_only_if_the_absent_key_itself_was_created`, which also deletes 1,000 other keys of the bucket; script `reports/known_2_5_watch_absent_key`.
