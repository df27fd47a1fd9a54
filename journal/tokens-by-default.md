# Tokens by default

## Problem

RESP has no request identity. After a broken connection, go-redis, redis-py, ioredis and Lettuce send their
unanswered commands again, and the server cannot tell a resend from a new command
([W4](bugs/bug-w4-close-repeats-writes.md) has the proof). Up to 0.2.1 the server tried to close connections
in ways that make no library resend. Each of three rounds of that fixed one library and broke another.

| Input at 0.2.1, with default settings | Result |
| --- | --- |
| A gateway pauses for longer than go-redis's timeout | 32-48 calls applied twice |
| A gateway dies inside a block of Lettuce, which resends the rest as plain commands | The trade applied twice, despite its token |
| The same after the last `+QUEUED` | `-ERR EXEC without MULTI` for a trade that had committed |
| A stop inside a pipeline of 100,000 `INCR`s, with a client timeout of 1 s | About 1,000 applied twice, because the refusals were delayed by 1.3 s |
| A stop, which ended with the malformed reply `=99EOF` | Some clients never reconnected, and phpredis returned an empty scan |
| A block with `WATCH` and a token is resent | It committed without its guard |

## Options

| Option | Verdict |
| --- | --- |
| Model more libraries | A crash still repeats writes, and each model was wrong for some client |
| Recommend `--require-tokens` | The state of 0.2.1. It needed three commands for one write, and broke every session and lock library on the same gateway |
| Derive a token from the connection and the command's position | A resend arrives on a new connection, at another position |
| **Require a token, with `TXN.RUN` for one command and exemptions by key prefix** | Chosen. A forgotten token fails in the first test, and no close needs care |

`CloseSequence`, `TokenWatches` and the malformed reply are deleted. A stop now answers what it has read, and
closes a connection as soon as that has no unfinished command, block or `WATCH`, or after one reply timeout.
With that rule alone, a stop cut redis-py's pipeline of 2,000 exempt writes between two chunks, and 24 applied twice. So a
connection that has written without a token must also have been silent for 100 ms. That narrows the case, and promises nothing.

## Measurements

All on four cores of a busy machine, with the nodes, the gateways and the load together.

The main job through two default gateways, on four nodes with 100,000 accounts, at 5,000 operations/s for 48 s, with two
kills, a pause and an empty disk. One run each:

| Trades | Committed operations | Unknown or failed | Late trades | Audit |
| --- | --- | --- | --- | --- |
| Guarded | 240,298 | 0 | 244 of 47,986 | Exact |
| Versioned | 240,298 | 0 | 244 of 47,986 | Exact |

One pipelined connection to a gateway of three nodes: medians and ranges of seven alternating runs. The second column
includes every other change since 0.2.1, among them the extraction of `src/commands`.

| Load | 0.2.1 | Now |
| --- | --- | --- |
| Transfers with tokens, per second | 21,600 (18,700-32,100) | 19,900 (18,100-29,300) |
| The gateway's CPU time for each, us | 6.2 (5.5-7.1) | 5.9 (5.2-6.5) |
| `GET`s per second, 256 in flight | 307,000 (247,000-395,000) | 299,000 (259,000-363,000) |
| The gateway's CPU time for each, us | 1.54 (1.34-1.84) | 1.69 (1.51-1.91) |

In three further runs, pipelined `TXN.RUN ... SET` ran at 0.94 to 1.05 times the rate of the same write in a block.

## `WATCH` with a token

`EXEC` refuses it without asking the cluster. Storing that refusal for the token would need an answer during an
outage, which could only be `-UNKNOWN`, and the resend would then commit unguarded.

One case keeps the stored failure: every `WATCH` of the connection has already got an error. A pool hands such a
connection to its next user, whose block may be the resend of a token that has applied, so an error would be false.

## The rest of a block

Until its first `MULTI`, a connection may carry the rest of a block. `EXEC`, `DISCARD`, `CHECK` or `TXN.ID` outside a
block shows that. The writes before it that have not started, and those up to the block's end, then get `-UNKNOWN`.
A library resends in one segment, so none has started. This matters only for exempt keys, and fails if a write arrives alone first.

Running the rest as a block with its token would be wrong: commands before `TXN.ID` may be missing.

## A write behind an open token

A token that got `-UNKNOWN` is *open*: its resend may apply it after a write that the client sent without knowing
of the error. The server refused only the commands in its queue, and only for two of the three causes of that
reply. All now pass through `Pipeline::FailTask`.

| Option | Verdict |
| --- | --- |
| Refuse until the pipeline has ended | Kept for other keys. But the end is a guess from idle time, which a slow network or a pipeline of over 3.4 s defeats |
| Close the connection | ioredis resends only the later write, on a new connection |
| Store a failure for the token before the later write | Exact. But with a pool, another thread's write would make a correct resend fail for good, and a token is often an order ID |
| Let the gateway resend the block before the later write | It would keep every refused block of an outage, and apply trades minutes late |
| **Refuse writes of its keys until the client resends an open token** | Chosen |

No library resends on the same connection, so such a resend proves that the application has read the error. It needs no
clock. A write that this refuses is itself open, so its own resend passes, and a client that never resends is
disconnected. A pooled connection whose token was resent elsewhere costs one later write of the same key a second send.

At first one resend released all open tokens, and ended the pipeline, so that a multiplexed connection with a hot key
would recover at once. Seed 126 of the simulator showed the hole: a pipeline with a new write, the resend of an older
token, and another write. A resend now releases only the tokens up to its own. On such a connection each new write of the
key is refused once, until the server closes it after at most 3.5 s.

## A closed connection

A paused gateway found a connection's commands and its end together, and ran the commands, which the client
had long sent again. The poller now reports `EPOLLRDHUP` with the input, and no write starts after it. A half-close
looks the same, so `nc -N` can get `-TRYAGAIN` for a write; reads still run. Telling the two apart by the age of the
input would be another guess about timeouts.

## A failed check and go-redis

go-redis 9.24 discards its connection after any error of `EXEC` but `-EXECABORT`, and a failed check is an everyday result.

| Option | Verdict |
| --- | --- |
| `-EXECABORT CHECKFAILED` for all | Breaks every program that follows the docs, for one library's gain |
| An array of errors | ioredis does not throw for it, so a program would take the trade for committed |
| A command that opts in | go-redis stays slow by default |
| **The prefix for connections that announce go-redis 9.24 or later** | Chosen. The library sends `CLIENT SETINFO` by itself, and either reply is true |

go-redis itself was not run: the test sends its handshake.
