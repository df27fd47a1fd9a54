# Reads that no write followed reserved a hot key

**Found by** an independent test of the [queue for `GETV` and `WATCH`](bug-u8-resp-hot-keys.md), whose regression it was.

**How it showed.** Pooled connections served 450 views of a key per second, and versioned writes of other keys. The key's
trades fell to a quarter, and views took up to 0.8 s.

**Cause.** Each view held the key for about 7 ms. A connection counted as a reader only after three unused reservations in a row,
and a version check of any key reset that count.

**Fix.** A server keeps a credit for each key. A reservation costs two, and returns three if a check of that key follows. A failed
check gives two. So a key that nobody checks is never reserved, and one that is mostly viewed soon is not.

**Cost.** Trades on a key that is mostly viewed with `GETV` race, as in 0.2.0.

**Results.** The finder's script passes: 435 trades and 3,510 views, against about 70 and 1,060. With 32 callers on one key,
894-923 of 960 attempts commit, against 852-951 without credits, in five runs each. The script for 3.9 still reports late trades.

**The same kind.** The same test then found that purchases which only check a price's version ran one after another, at under a third
of their rate. A check now earns credit only if its block also writes the key.

**Test.** `test_reads_do_not_reserve_a_key_that_no_writer_checks`. Each of its cases failed before its fix.

Commit 1ed2a25 deleted the read reservations of RESP connections, and this test with them.
