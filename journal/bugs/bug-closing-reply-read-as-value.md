# Libraries took the closing reply for a value, or hung after it

**Found by** an independent test of the clients. It is a regression of [W4](bug-w4-close-repeats-writes.md).

**How it showed.** After a `SET` of 5,000 bytes and a planned restart of the gateway, phpredis 5.3.7 returned `"*2"` for a wallet of 1000, without
an exception. node-redis 4 reconnected, and never returned from its next `EXEC`. A close after `-UNKNOWN` did the same.

**Cause.** The reply began with two array headers, and is sent although no command may be outstanding. phpredis returns any `*` line as a string.
node-redis 4 keeps its open arrays across a reconnect.

**Fix.** The reply is now `=99EOF`, a RESP3 verbatim string with a malformed length. It opens no array, and RESP2 lacks its type.

| Rejected | Why |
| --- | --- |
| `$99EOF` and some further bytes (tried on a mock server) | After `MGET`, the unread bytes hid the end of the stream from phpredis, and each later `GET` returned `false` |
| No reply on an idle connection | redis-py would again apply a pipeline twice if it had paused after a chunk |
| An error reply | redis-py takes it for one command's result, and resends the pipeline at the end of the stream |

**Cost.** By its parser's code, ioredis 5 rejects its unanswered commands instead of resending them.

**What remains.** phpredis 5 throws once and reconnects, with three exceptions on the mock server. A command with an array reply returns `false`, as for any
error. A pipeline blocks for its read timeout. After `rawCommand` has thrown, it keeps the dead socket, and `GET` then returns `false` with a PHP notice:
`test_phpredis_reconnects_after_a_raw_command_reads_the_closing_reply` is expected to fail.

**Tests.** `test_phpredis_does_not_return_the_closing_reply` and `test_node_library_continues_after_the_closing_reply[redis4]` failed before.
The finder's script for node-redis 4 passes. That for phpredis gets no wrong value, but still fails, because one case does not catch the exception.

An independent test of this fix found a worse rest: `scan()` and `hScan()` end empty without an exception, and leave the same dead socket
(`test_phpredis_scan_is_not_empty_after_the_closing_reply`). Left to try: on an idle connection, send the reply only to libraries that
have sent `CLIENT SETINFO`, as redis-py and go-redis 9 do.
