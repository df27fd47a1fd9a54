# `backup create` of 0.2.0 fails beside writes with TTLs (open)

**Found by** an independent test of [the commit time](bug-ttl-starts-before-its-transaction.md), whose regression it is.

**How it shows.** Against a cluster of format 4 whose transactions set TTLs, the old program failed in 6 of 6 runs, and in none of 5 before that change.

**Cause, from the code.** A snapshot's prepared writes can now contain a relative TTL, which that program does not know.

**Fix.** None was attempted, for lack of time.

**Test.** `test_previous_release_creates_backups_beside_writes_with_ttls`, as an expected failure.
