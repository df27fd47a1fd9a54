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

## GETV with CHECK VERSION collapsed: partly fixed

**Cause.** All callers read one version, and all but one failed. Their prepares and stored failures kept the disks busy, which slowed the winner too.

**Fix, [later deleted](../gateway-cpu.md#read-reservations).** The designs in [gateway-trades.md](../gateway-trades.md) queued a caller after its failure. Now the *read* queues: before a `GETV` or `WATCH` of a hot key, the
server takes the key's reservation at its home, in the queue that `Update` uses. The commit releases it, and so does the server if the write fails or does not come.
Reads and checks are evaluated as before, so no answer depends on it.

Rejected: a queue in each gateway. The loser of one race learns of it two syncs late, and so would lose the next too.

**Results.** One key, two gateways, 8 ms for each log write, one run of 5 s each. A cell has commits per second, attempts for each commit, and trades that gave up after 2.5 s.

| Load | Before | After |
| --- | --- | --- |
| 42 `GETV` trades per second with tokens | 32; 16.5; 30 | 41; 1.2; 0 |
| The same with `WATCH` | 46; 2.0; 0 | 43; 1.1; 0 |
| 16 callers in a closed loop | 26; 11.9; 6 | 46; 1.2; 0 |
| 168 callers in a closed loop | 13; 46.8; 317 | 53; 5.6; 234 |
| 8 callers beside 8 of `Update` | 1; 195; 14 | 34; 1.0; 0 |

**Cost.** A round trip before each such read. In the last row the `Update`s fell from 219 to 37 per second, because they now alternate with the slower trades.

**What remains.** A caller that sees only committed values needs the participants' sync and then the home's, so this key serves about 50 trades per second.
At 42, the median was 170 ms instead of 590, and most trades still took over 100 ms. Going below that needs uncommitted values, which is a feature.
So the original script still reports the bug. In its one run, on a machine that was running the other tests, the key served only 29 of the 42, with 2.5 attempts each, and 86 trades gave up.
Callers that share a connection still race, because a waiting read would block the holder's `EXEC` behind it.

**Test.** `test_versioned_trades_on_a_hot_key_need_few_attempts` failed before, and was deleted with the queue.
