# phpredis 5 blocks on an error reply of `EXEC` (open)

**Found by** an independent test of the clients. Release 0.2.0 has it too.

**How it shows.** After `-CHECKFAILED`, `exec()` blocks for one read timeout for each queued command, and then throws a read error.

**Cause, from the timing.** The library takes any first line for the array header, and waits for the elements. Redis rarely answers a queued block with an error.

**Fix.** None was built. The server can only answer with an array or nil instead, and every documented client relies on the error.

**Test.** `test_phpredis_reports_a_failed_check`, as an expected failure.
