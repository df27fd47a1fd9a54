# Blocks with TTLs on a hot key were refused (G19)

**Found by** independent tests of the [common evaluation time](bug-wide-deletion-count.md), whose regression it is.

**How it showed.** 600 connections increment one key and set relative TTLs in two buckets. Throughput collapsed, and blocks got `-TRYAGAIN`,
if a private key had a TTL of 50 ms, or if 20 connections sent a plain `EXPIRE` of the hot key.

**Cause.** Every such block needed a second round at a fixed time. An expiry or three plain renewals made it lock the hot key for that round.
Each attempt that met the lock restarted both of its rounds, and the longer rounds saw more expiries.

**Fix.** TTLs now [start at the decision](bug-ttl-starts-before-its-transaction.md), so there is no second round for a renewal to outdate.
After a possible expiry, a home with a hot key prepares again up to four times within 0.5 s before it locks, instead of once within 0.1 s.

| Commits and refusals in 5 s; two alternating runs on a busy machine | Before | After |
| --- | --- | --- |
| Short TTLs | 8,041 and 1,996; 21,945 and 18 | 57,809 and 0; 119,637 and 0 |
| Plain renewals | 1,252 and 1,427; 2,292 and 1,100 | 71,533 and 0; 123,471 and 0 |

**Cost.** A wide transaction with a hot key, whose other keys keep expiring, takes up to three more rounds.

**Tests.** `PlainRenewalsDoNotMakeABlockLockItsHotKey` and `ExpiriesInTwoRoundsDoNotMakeABlockLockItsHotKey` failed before.
`test_transaction_instant.py` has both workloads.
