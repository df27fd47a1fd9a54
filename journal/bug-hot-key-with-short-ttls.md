# Blocks on a hot key are refused while their other keys expire (G19, open)

**Found by** an independent test of the [common evaluation time](bug-wide-deletion-count.md), whose regression it is.

**How it shows.** 600 connections increment one key, and renew private keys with TTLs of 50 ms and 10 minutes. They committed 36,000-38,000
blocks in 6 s instead of 112,000, and a few got `-TRYAGAIN`.

**Cause, from the code.** An attempt whose key may have expired locks the hot key for its repeated round. Each attempt that meets that lock
restarts both of its rounds, and the longer rounds see more expiries.

**Fix.** None was attempted, for lack of time. The change stays, because the old bug was a wrong answer.

**Test.** `test_blocks_on_a_hot_key_commit_while_their_other_keys_expire`, as an expected failure (2 of 2 runs).

## Plain renewals of the hot key

A later independent test found the same collapse after the fix that decides in time order. 600 connections renew the hot key and a private
key in one block, and 20 others send a plain `EXPIRE` of the hot key. About 240 blocks in 5 s got `-TRYAGAIN`, and 22,000 committed instead
of 51,000. By the code, each plain renewal makes the queued rounds stale, and after three an attempt locks the key. No fix was attempted.
The expected failure is `test_blocks_that_renew_a_hot_key_commit_beside_plain_renewals` (3 of 3 runs).
