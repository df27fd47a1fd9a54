# A gateway whose own core is the limit

## Problem

The nodes' [credits](admission.md) do not reach a backlog that waits in a gateway's sockets and pipelines. At 60,000 operations per second, one core with a capacity of about 35,000
answered 5,000 on time and no trade, and had not recovered a second after the overload.

RESP makes refusing hard in three ways:

- **A bulk pipeline looks like an overload.** It also sends faster than it is answered, and the manual promises never to refuse it.
- **A token cannot be refused plainly.** A library may have resent it unseen, so the reply is `-UNKNOWN`, which brings resends and [holds back the connection](tokens-by-default.md#a-write-behind-an-open-token).
- **A refusal costs the same system calls as a reply,** and those are [half of the time](gateway-cpu.md) of a pooled request.

## Design

Only a *multiplexed* connection can build an unbounded backlog of urgent requests. A pool's callers wait for their replies, so its backlog is at most its size. A connection with key ordering counts as multiplexed
after four inputs of whole requests, each below 4 KiB, that arrived while earlier ones had no reply. It stops counting when its queue fills while its latency is still low: that is a bulk.

An overload starts after four intervals of 10 ms in which the loop worked 90% of the time and most such requests were late. Slow nodes leave the loop idle, so they start none. The server then admits
*everything* until its backlog is 12 ms of work, and *nothing* until it is 6 ms. Independent decisions with a probability p would admit a trade of three reads with p cubed.
A commit with a version check is always admitted.

`CLIENT OVERLOAD REFUSE` lets a client that knows its own resends have tokens refused too, with a reply of their own.

## What failed

One gateway core, 10 clients, single runs on a shared machine whose speed varied twofold. Thousands of operations per second that were on time.

| Attempt | Result |
| --- | --- |
| A backlog limit of the current rate times 10-20 ms | With 640 connections, 1-5 of 38. A lower limit lowered the rate, which lowered the limit, until the core only refused. The rate now falls slowly, and the limit is at least two requests for each active connection: 19, and 34 in a later run |
| Intervals that end at any input | At 3x the overload was never found, and the goodput was 0. One iteration took several intervals, and its time counts only at its end |
| A larger backlog, for fuller batches | It was slower. With 20,000 queued requests one took 25 us instead of 8-10, in cache misses |
| Huge pages against those misses | 101 and 108, against 89 and 105. Within the noise |
| Every connection with a full queue is a bulk | Ten stock connections at 1.5x filled theirs before the overload was found: 0 |
| The same test for connections in the default ordering | An independent test sent one pipeline command by command, and got `-TRYAGAIN`, against the promise of 0.2.1. The two cannot be told apart, so such connections are never refused; see [below](#the-default-ordering) |
| Refusing stock tokens with `-UNKNOWN`, once refusing all else is not enough | 2 and then 0 at 3x, against 76-89 without such refusals |
| [`BacklogMonitor`](admission.md#the-client), to spare a large closed loop | Not built. It needs 0.75 s, and it cannot count arrivals that wait in a socket. So multiplexed callers with over 100 ms of work in flight are refused, although their number is constant |

## Results

One gateway core and ten clients, single runs on a shared machine. Thousands of operations per second that were on time, after the first half second; the trades are scaled by five.

| Clients | Peak | About 1.5x: all; trades | About 3x: all; trades |
| --- | --- | --- | --- |
| One connection each, key ordering, `CLIENT OVERLOAD REFUSE` | 100 | 88-110; 84-103 | 63-87; 58-82 |
| The same without that command | 70-100 | 68-75; 45-54 | 76-89; 18-34 |
| Pools of 64 that pipeline when they are exhausted, `CLIENT OVERLOAD REFUSE` | About 35 | 16-24; 2-7 | 13-15; 0-1 |

**The goal of 90% at up to 10x, with refusals within 20 ms, is missed.** Three runs of `bench/gateway.py` on a starved 32-core host were too noisy to add anything, except that the goodput at 10x was below 30% in two.

| What stands in the way | Evidence |
| --- | --- |
| A refusal is parsed and interpreted like any request | About 0.9 us for an operation, against 8-10 for a served one. At 10x refusals alone need the core. A scanner that only finds the end of a request would be needed |
| Replies are in order, so a refusal waits for the admitted requests before it | Its median is 24-40 ms. A backlog of 3-6 ms gave 11-22 ms, and 63-71 at 2.5x |
| Writes with tokens from stock libraries are all admitted | They leave the reads of a trade little |
| The reads of a trade on three pooled connections are handled in different iterations | They often get different decisions, and 640 connections take about 10 ms of system calls for each round |

## The default ordering

Nothing may be refused, and replies are in order. So a connection that gets less than it sends has only late replies, and any goodput at 3x needs *unequal* shares.
There were two collapses. All figures are single runs on a shared machine, with one gateway core and three or four nodes.

**Failed checks.** A longer backlog has more outdated versions, and each failed block cost its connection about five synced round trips in a row. I had blamed conflicts between the connections,
but a collapsed run had 94 conflicts and 3,649 split groups. Versions only grow, so a block that starts by checking for an older version fails at any position. `StaleBlockFilter` reads the
versions of up to 128 queued blocks, and runs the outdated ones concurrently.

| Ten connections, closed loop | Without | With |
| --- | --- | --- |
| One read of all checks of a block; 8,192 callers; beside another test | 19,600 ops/s | 29,000. A failed read of several buckets locks its keys |
| **One read for each key**; 4,096 callers | 31,700 | 56,000 |

**Equal shares.** `BacklogScheduler` delays only connections whose next command has waited 35 ms, and serves the newest backlog first. Goodput in percent of the stated peak, in three consecutive seconds.

| Limit on the backlogs | 40 connections | Pools of 64 that pipeline, 3 x 27,000: keys; trades |
| --- | --- | --- |
| None | Not run. Ten connections at 3 x 50,000: 51, 0, 0 | 29, 17, 4; 1, 0, 0 |
| Running tasks, 8 ms of work ("Keep connections in the default ordering on time") | 2 x 75,000: 71, 24, 16. Every call stayed slow, so further connections fell behind | 124, 91, 73; 18, 4, 3 |
| Running calls, from 2, halved at each new backlog | 2 x 75,000: 53, 54, 55 with a threshold of 25 ms; 95, 89, 89 with 40 ms | 16, 10, 9; 1, 0, 0 |
| **The same, from a share of the backlogs** | 3 x 60,000, a tenth, 35 ms: 80, 66, 66 | A quarter, 25 ms: 92, 96, 95; 1, 0, 0 |

The constants, a fifth and 35 ms, lie between those runs. With them, 40 connections at 3x on eight nodes of a quiet 32-core host gave 107, 76, 74 for keys and 86, 75, 75 for trades.
Two runs on a starved host gave 75, 20, 0 of 19,500 and 170, 147, 137 of 7,800.

**The goal of 90% is missed,** and the price is that the oldest backlogs almost stop. `SET` on 500 connections of 16 gave 49,000 and 55,000 per second with both changes, and 55,000 and 51,000 without.

| What stands in the way | Evidence |
| --- | --- |
| Ten connections at 3x each send about as much as one can carry, so none catches up | 0 from the second second on, in every variant. At 1.5x: 116, 75, 65 |
| A trade through an exhausted pool needs four connections that are on time | 0-4% of the trades |
| A backlog must be served after the overload | Trades were still late 3 s later |

### Why a trade through an exhausted pool stays late

At 3x, without refusals and with replies in order, at most a third of the connections are on time. An exhausted pool of the benchmark picks a connection at random, and a trade needs about four of them.
So at most (1/3)^4 of the trades are on time, which is 1.2% of the offered ones and 3.7% of the peak, under any schedule that does not know a trade's connections. The 0-4% above are that bound.
Only a refusal, or a client that keeps a trade on one connection, can raise it.

## The timeout of a pipeline that waits for the core

An independent test sent 24 pipelines of 200 trades on three hot keys through a gateway that 64 pipelines of reads saturated. Without any fault, some got `-UNKNOWN` for all their remaining blocks.
One write had timed out, and a timeout refuses the commands behind it, as it must in an outage. That write had got 300 ms, for four reasons:

| Cause | Change | Test |
| --- | --- | --- |
| Only a commit restored a late pipeline's time | Every answer does, also a failed check | `AFailedCheckIsProgressOfALongPipeline` |
| Progress counted only in the last 300 ms before the deadline, so a call that started at 1.39 s got 310 ms, and one at 1.41 s got 1,275 | Earlier progress counts up to the 0.5 s that an outage may add to a queued command | `ACommandShortlyBeforeItsDeadlineGetsTheTimeOfQueuedCommands` |
| A failed group waited 400 ms for the `BacklogScheduler` again, and so did each half | Its first task keeps the grant, so each wait ends with a reply | `TheBlocksOfAFailedGroupDoNotWaitForTheCoreAgain` |
| Those waits used up the timeout | A grant restarts it | `WaitsForTheCoreDoNotShortenTheTimeoutOfAWrite` |

| All processes on two cores of a shared machine | Runs with a refused pipeline |
| --- | --- |
| 0f132aa3 | 9 of 12 |
| The first three changes, with a grant as ordinary progress | 4 of 40, some beside a compiler |
| All four | 0 of 33, in turn with the first row |

I had taken the first cause for the only one. A trace of the middle row showed a write that lost seven lock conflicts in 717 ms: an attempt takes over 100 ms on such a gateway, and other pipelines keep the key locked.
**That starvation remains,** and now has to last 1.7 s. A write in one bucket waits for the lock at its retry. One with a token has two buckets, and may not wait while it holds the token's lock.
