# Many tokens in one transaction

Format 5 has replaced this design; see [token-requests](token-requests.md).

## Problem

A multiplexing client sends unrelated trades over one connection, and Redis's ordering lets only one call
of a connection run at a time. Blocks without a token were merged into one call. A block with `TXN.ID`
ran alone, because its record holds "the transaction's results". So the safe way to trade was 15 to 30 times slower.

## Options

| Option | Verdict |
| --- | --- |
| Run blocks on different keys at once | That is `CLIENT ORDERING KEY`: other clients can see them out of order |
| Every record stores all results of the group | Quadratic in bytes, and kept for 10 minutes |
| The home sends each token's bucket its own results | Changes the decision record, the image and the recovery |
| Store the results after the commit | A crash in between loses them |
| **One record for the group; each token's record points into it** | Chosen |

A token's record is then known before the commit, so it is a plain write. A replay costs one more read. The
only change on a node is a bitmap that selects the stored results. Without it the group's record would keep
the values of merged `GET`s, by estimate 45 GB at the main job's rate.

A group never stores a failure. A used token, a failed check or a conflict splits it, and the block runs alone as
before. A replay from a group returns no usable versions, since a later block may have written the key under the
same one. So a block with `GETV` still runs alone.

`GETV` used to end a group with writes. It now does so only after a write of its own key, so read-then-commit
trades merge too.

## Measurements

Trades per second through one of six nodes. Single runs of 2 s on a shared machine with a load average
of 40 to 55, so compare within a column only. "After" also has that day's other changes, such as paced polling.

| Workload | Before | After |
| --- | --- | --- |
| One pipeline, without tokens | 20,400 | 35,900 |
| With tokens | 403 | 27,500 |
| ioredis, 200 callers, without tokens | 20,200 | 12,900 |
| With tokens | 702 | 8,400 |
| The same after two `GETV`s, without tokens | 10,900 | 6,300 |
| With tokens | 754 | 6,000 |

A token still adds a bucket to each trade, unless it has the tag of one of its keys.

## One packet for a block

The `+OK` and `+QUEUED` replies left at once, and the reply of `EXEC` later. Holding them until then took a gateway
from 74-82 to 52-57 us of CPU time for each guarded trade (16 connections, three alternating runs).
