# W4: a close by the server made stock clients apply writes twice

**Found by** independent tests of the RESP front end and of the documented limits. Also 2.3, 5.3 and X21.

## Symptoms and causes

| Close | Symptom | Cause |
| --- | --- | --- |
| A planned stop | redis-py: 1,000 increments acknowledged, up to 1,126 applied | TCP acknowledgements were taken as proof that the client reads. Its kernel acknowledges 128 KiB by itself |
| A planned stop | 100 applied, 47 replies delivered | The process exited after 3.4 s, with megabytes unsent |
| After `-UNKNOWN` | ioredis: 96 of 90 applied; an `EXEC` without its `WATCH` | The same false proof. The client's next send failed, so it dropped its unread replies |
| The buffer limit, or the backlog limit | All replies of a pipeline lost | The close ignored what had applied. With key ordering, replies behind a stalled command had no limit |

Libraries resend in two ways. ioredis resends the commands without a reply, which is safe if it reads every reply
that was sent. redis-py and go-redis resend a whole pipeline if one reply is missing.

## Fix

A connection is *repeatable* until it has started a `WATCH` or a write without a token. Those are closed as before. For the
others, `CloseSequence` does this:

1. **It never makes a send fail.** It ends its output with `shutdown`, and discards input until the client closes. Only a
   stop also ends when the input has been idle and every byte is acknowledged.
2. **It finds the end of a pipeline by holding input unanswered.** A client that waits for replies goes idle; one that is
   sending a pipeline does not.
3. **In doubt it ends with an incomplete, malformed reply.** redis-py raises an exception that it does not retry. ioredis and
   node-redis wait for the rest, see the end of the stream, and reconnect. A close after `-UNKNOWN` always does this, so it
   depends on no timing.
4. It waits for the end of an open `WATCH` or `MULTI`, and for a client that still reads.

At a buffer limit such a connection is not closed. Its commands are parsed, counted and dropped, and get their errors when
the client reads, which takes constant memory. A dropped `MULTI` still opens a block, so that no part of one runs alone.
With key ordering, only the oldest command starts while 16 MiB of replies wait for it.

An independent test of this fix found that held commands got a whole timeout after the hold, so a reply took 3.3 s. Their
deadline now counts from their arrival: `StopTest.HeldInputKeepsTheDeadlineOfItsArrival`.

A test of the clients noted, from the code, that go-redis may accept the malformed line as a string of an `HGETALL` reply, and resend at the end of the
stream. The reply is now a nested array, which no reader of strings accepts. go-redis was not available, so neither the bug nor this remedy was run with it.

## Rejected

| Option | Why not |
| --- | --- |
| Never close after `-UNKNOWN` | Exact, but one lost pair would stop all writes of every multiplexed connection until its repair |
| Let other keys pass after a pause | An unknown write could then overtake a later one |
| Only `shutdown` | redis-py reads the end of the stream in place of a reply, and resends everything |
| Always the malformed reply | Every planned restart would raise `ValueError` in busy redis-py programs |
| Infer reading from the TCP window | Small replies do not close it for thousands of commands |

## What cannot be fixed

**A resend without a token after a crash.** Take two histories. In one, a client sends `INCR a`, the gateway applies it and
dies before its reply leaves, and the library sends it again. In the other, the reply leaves just before the crash, and the
application sends its next `INCR a`. The cluster's state and every byte on the new connection are equal, and the right
results differ. A record of sent replies does not help, because no record is atomic with the client's receipt. The
libraries send no client identity or sequence number that could be used as a token. Refusing writes without a token is the only
remedy. That is `--require-tokens`; as a default it would refuse every plain `SET`. The same argument holds for ioredis's `EXEC` on
a new connection, which equals a block that never had a `WATCH`.

**A stop while a client pauses inside a pipeline.** Between two commands, a paused client equals an idle pooled connection, which
never closes. So a stop that ends in bounded time has a pause that defeats it. A `WATCH` that stays
open for more than 3 s is the same case.

`tests/integration/test_known_issues_resp.py` shows both.

## A second look at the paused client

The two are equal only on the wire of an arbitrary client. redis-py and go-redis split a pipeline into chunks of at least 4 KiB, so only
a connection whose latest input was that large can have paused in one. An exception is redis-py with hiredis, which also ends a chunk
before a large command. A stop now keeps such a connection open for 3 s instead of 1.3 s, and ends it with the malformed reply, unless it has been idle for 27 s.
redis-py 7.4, paused after its first chunk, with a restart of the gateway (one run each):

| Client | Before | Now |
| --- | --- | --- |
| Pauses for 2.5 s, with 40 kB left to send | Applied twice | Once |
| Pauses for 6 s before its last chunk | Applied twice | Once, and `ValueError` |
| Pauses for 6 s, with 40 kB left to send | Applied twice | **Applied twice** |
| Is idle in its pool after a pipeline of 6 kB | Reconnects | Reconnects; with `protocol=3`, one `ValueError` |

The third row has no fix in the server. Once the process has exited, the kernel resets the connection at the next chunk, the send after that
fails, and the library resends without having read a byte. Some process must keep the socket open for as long as the client pauses.

That is also why a client that stalls inside a command, or reads nothing, delays a stop: the bound of 3.4 s (R16) and the absence of
resends (R15) exclude each other for it, and a wrong answer is worse than a delay. Its 27 s now count from the start of a stall inside a command,
so a client that stalled long before the stop delays it by 3.4 s. Handing the sockets to a child process would let the server exit in time. That was
not built: a container's exit kills the child, which brings the resend back, and systemd waits for it as for the server.

Tests: `StopTest.AClientThatPausesAfterAChunkGetsMoreTimeAndTheAbortedReply` and `AClientThatStalledLongBeforeDoesNotDelayAStop`.

## Cost

- A stop during a slow pipeline took 1.7 s and 5.2 s in the script's two variants, instead of 0.5 s. Without tokens, each busy client waits 1.3 s for one `-TRYAGAIN`. A
  client that neither reads nor finishes its command delays it by 27 s. So `cluster stop-node` sends SIGKILL after 40 s instead of 10.
- After `-UNKNOWN`, writes of other keys are refused for up to 3 s instead of 0.4 s before the close.
- A hand-written RESP parser must treat the malformed last reply as a closed connection.
- Unread replies of connections that cannot be closed can keep the buffers full. Large reads are refused meanwhile. At first so were all writes
  that return a value, and an independent test showed that stalled readers then stopped everyone's trades. Those writes now have twice the limit, so the
  buffers can reach that: `UnreadRepliesDoNotStopTheTradesOfOtherConnections`.
- The same test reported the 27 s as a broken promise. It stays open, because an earlier exit makes that client resend applied writes.
  `test_a_stalled_client_does_not_delay_a_stop` is expected to fail.

## The lead about increments behind an -UNKNOWN

Not a bug. Refusals end once the unknown write has its outcome, so the tail of a slow pipeline may succeed, but never before that write.
`test_no_write_succeeds_behind_an_unknown_one_before_its_outcome` checks the order with `APPEND`, and passes at 22c595e too.

## Tests

Seven cases of `tests/integration/test_resp_closes.py` fail at 22c595e; four use redis-py 7.4 or ioredis 6.2 with their defaults.
`BufferLimitTest` covers the limits. go-redis was not run.

| Script | Result |
| --- | --- |
| `resp/graceful_stop_cuts_pipeline` | 90 acknowledged, 90 applied; with redis-py 30 and 30 |
| `leads/stop_drops_applied_replies` | 100 and 100 |
| `resp/key_ordering_buffers_replies` | 2,002 of 2,002 replies |
| `reports/known_2_3_stock_client_resends` | No repetition in the five cases with a paused node. Those that kill the gateway remain |
