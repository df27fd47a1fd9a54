# Versioned trades through gateways

These designs were built and measured, but **none is in the product**. [A queue before the read](bugs/bug-u8-resp-hot-keys.md) later ended the collapse, but not the limit below.

## Problem

On 40 machines, [64% of the versioned trades](scaling-0.2.0.md#gateways) through gateways were late. Their
callers raced on the guild banks, each failure stored its token, and each token ruled out a one-round commit.

If callers see only committed values, a key needs a client round trip and a replication round for each trade.
At 12 ms each that allows about 40 trades per second, and a bank got 42.

## Options

Late hot trades, with the median in ms. `pairkv_latency_model --only-trades --banks 20 --duration 8
--slow-host-interval 1`, seed 1, extended to send 70% of its rate through a gateway on each client's host,
with tagged tokens. All rows are from one build.

| Variant | `--slow-latency-ms 1` | 2 | Late ordinary trades, in the same order |
| --- | --- | --- | --- |
| A plain `CHECK` queues, fails at a committed version, and its caller reads again | 83%; 2,507 | 92%; 2,621 | 2.5%; 10.2% |
| `CHECK ... GET`: the failure has the committed value, and the retry keeps its votes and token | 81%; 155 | 99.9%; 1,237 | 1.0%; 8.4% |
| **`GETV` and `CHECK` with `PROVISIONAL`** | 1.5%; 52 | 10.2%; 74 | 0.25%; 1.1% |
| `Client::Update` | 1.7%; 52 | 10.2%; 74 | 0.18%; 0.97% |

With `PROVISIONAL`, a read or a failed check may return a pending writer's value, as for `Update`. The error has
it in base64, and versions are strings, since they exceed 2^53. The option is explicit, because no Redis client
expects an uncommitted value. A connection that several callers share does not queue: the awaited retry could be
behind another caller's block. It has had no review, and no run on separate machines.

With the first variant, one seed in 1,000 failed because a queued `Update` timed out, and it passed without. The
likely cause is that a plain `CHECK` is no promise to retry, so its reservations expire unused.

## Tokens

A provisional failure cannot be stored, so the token follows the [rules of `Update`](update-tokens.md). Its digest
covers the commands and keys, but no value.

A block of checks and plain `SET`s has the same reply after every commit. Its token's record is therefore a plain
write, which a one-round commit can carry. I did not measure that gain by itself. A block with an increment
still needs the home to join its results.

## Overlapping writes

Not built: the home runs the [queued writes](overlapping-writes.md) that share keys pairwise as one transaction,
if their callers use no versions. Its one stored result lists the result of each caller. Clients remember the
queue's home for their hot keys, so that a new call does not abort the merged one.

## One ioredis connection

`bench/ioredis_trades.cjs` of `1a2e18f`, trades per second through one of six nodes. Runs of 2 s at a load average of about 15,
before the changes above:

| Workload | 0.1.3 | d39bf17 |
| --- | --- | --- |
| Guarded, no token, two runs | 17,000; 18,200 | 18,200; 12,500 |
| Guarded; untagged, tagged token | 520; 690 | 16,400; 17,700 |
| Versioned, no token | 11,500 | 10,700 |
| Versioned; untagged, tagged token | 610; 620 | 9,700; 9,000 |

The Node process used a whole core in the fast rows. Two runs of one program differ almost as much as the
rows of [token-groups.md](token-groups.md) without tokens, so those do not prove a regression.
