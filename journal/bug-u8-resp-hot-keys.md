# U8: versioned RESP trades on a hot key

**Found by** an independent test with the game's workload. The second part is known bug 3.9.

## A WATCH retry waited for its own reservation: fixed

**Symptom.** With deposits on the key, a failing `EXEC` took up to 44 ms, and most `Update`s of the key were late.

**Cause.** The home recognized a retry only by the reported or the current version. A `WATCH` caller reads again, and may check one in between.

**First attempt.** Accepting any later version cut the `EXEC` to 0.4 ms, but the `Update`s' p99 was still 2.5 s: a caller that deposits defeat
again and again now kept the reservation. Withdrawing reservations after any stale retry also hit `Update`s of two hot keys, which then
needed 619 attempts for 100 commits.

**Fix.** A `WATCH` caller's later version counts as its retry. After 8 stale retries in a row, such callers get no
reservation of the key for 1 s.

**Result.** In `game/watch_retry_waits_for_own_reservation`, 8 of 89 `Update`s are late, against 31 of 46 at 22c595e. The `WATCH` trades
mostly lose to 400 deposits per second before and after, and now make 18,241 attempts instead of 871, since they fail quickly.

**Test.** `WatchRetryScenario.StaleRetriesWaitForNoReservation`.

## GETV with CHECK VERSION collapses: open

`game/known_3_9_versioned_resp_collapse` commits 27 of 42 trades per second, with a median of 560 ms. No new attempt was made.
[gateway-trades.md](gateway-trades.md) has three: the two that show callers only committed values left over 80% of the trades late. The one that works needs a new
option that returns uncommitted values, which is a feature. `test_versioned_trades_on_a_hot_key_need_few_attempts` is expected to fail.
