# A trade with a failed pair kept a healthy hot key reserved

**Found by** an independent test of the [queue for `GETV` and `WATCH`](bug-u8-resp-hot-keys.md), whose regression it was.

**How it showed.** One wallet in ten was on a paused pair. Of 540 trades between the guild and healthy wallets, 93 and 112 took
over 100 ms, against 14 without the queue.

**Cause.** A connection kept the reservation until its write ended, or for 200 ms, although that write only waited for a bucket.

**Fix.** It releases the key when a write arrives that needs a suspect bucket. Trades before the suspicion still hold it.

**Cost.** None that was measured. The finder's script passes, with no trade above 26 ms.

**Test.** `ReadReservationScenario.TradeWithAFailedPairDelaysNoReadOfItsHotKey` failed before, and was deleted with the [read reservations](../gateway-cpu.md#read-reservations).
