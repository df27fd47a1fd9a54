# Unread replies ended a full node

**Found by** an independent test of the last fixes. Also the buffers of 3.13, and the wrong size prediction of 3.14.

**How it showed.** About 230 connections that sent writes with 1 MB of results, and read nothing, aborted a node of a full
two-node cluster in 3 of 3 runs. Release 0.2.0 does the same. Three nodes did not show it, because their failover reserve was unused.

## Causes and fixes

| Buffer | Was | Now |
| --- | --- | --- |
| RESP, on a node | A quarter of the memory limit, whatever the data took | `BufferAllowance`: a quarter of the measured free memory, and at least 16 MiB |
| RESP, on a gateway | 1 GiB, whatever its cgroup or `ulimit` allowed | The same allowance |
| A RESP reply | Entered the output first, and was counted later. Writes started up to twice the limit | `BufferPool` admits each one. An output counts with its peak until it is empty, as its allocation does |
| The parts of a read of several buckets | No sum. 200 `MGET`s that waited for one paused pair aborted a gateway | A 32nd of the limit; beyond it a read drops its parts and starts again |
| Partly received native requests | No sum, and 5 MiB reserved for an announced size | Above half the allowance only the oldest is read, and a sender that is idle for 0.5 s is closed |
| Results that wait for a commit | One buffer that doubled, and so took three times their budget | A large result has its own allocation |
| Unsent native replies | At least 128 MiB | The allowance, and at least 32 MiB |

A reply's size is known only after its command has run. A read that does not fit is dropped, and runs again when there is space.
A write cannot run again. So it waits for the space of the connection's previous such reply, plus a margin. If the prediction
was too low and the reply does not fit, it gets `-UNKNOWN`, which is true and which no library resends. No connection
that has written without a token is closed for space.

## Rejected

| Option | Why not |
| --- | --- |
| Fixed shares of the limit | A full node with 256 MiB has about 70 MiB left, and one reply may have 32 MiB. Shares that fit there would waste most of an empty node |
| A size limit in each write request | It would turn that `-UNKNOWN` into `-TRYAGAIN`, but each write would have to reserve its limit, or run twice |
| Spilling replies to a file | A gateway has no directory, and a node's disk is on the path of every commit |

## Cost

- With full buffers, a large read is fetched twice, and the first write with values of a new connection waits up to 0.4 s.
- A write whose reply is unexpectedly large can get `-UNKNOWN` without a fault, while the buffers are full.
- A node that is nearly full reads from a slow native client less eagerly, and closes stalled ones sooner.
- The kernel's socket buffers are not counted. Neither are the running calls of a RESP connection that its client has reset.

## Tests and results

`tests/integration/test_client_buffers.py` and `ReplySpaceTest`. Single runs on a full node, in MiB:

| Load | Limit | Peak before | Peak after |
| --- | --- | --- | --- |
| The finder's script | 768 | Aborted | 584 |
| 100 writers with unread replies of 8 MB | 400 | 641 | 371 |
| 50 native clients that stop inside a 4 MB request | 400 | 631 | 324 |
| 50 native clients with 48 MB of unread replies each | 400 | 498 | 369 |

The last row first stayed at 388-436. A node's budgets for waiting results and for unsent native replies were each at least one
largest reply, 32 MiB, and a lower one would let the parts of one legal request refuse each other. Their sum now has a limit too: a third of
the memory that the data leaves, and at least 32 MiB. Above it, large results are refused for a retry while over 1 MiB of others wait, and a client that then receives
nothing for 0.5 s is closed. So on a small full node, one slow reader delays the large reads of others. A result is also freed
as soon as it is in its reply, not at the end of its batch.

| Limit | Peak with two budgets | With their sum limited |
| --- | --- | --- |
| 256 | 281, 291 | 248, 249 |
| 320 | 321, 325 | 288, 292 |
| 512 | 496, 515 | 453, 458 |

`UnsentRepliesAndPendingResultsShareOneLimit` and the case of 400 MiB of `test_stalled_native_clients_stay_within_the_memory_limit` failed before.

The [memory pool](../memory-pool.md) has since replaced `BufferAllowance` and these budgets.
