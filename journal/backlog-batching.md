# Batching by backlog

## Problem

[Poll pacing](poll-pacing.md) halved the CPU time of a lightly loaded node, but added no capacity, and made a trade seven times
slower. The measure is now the rate that a core carries within a latency limit. In the reference run at `8d9099d`, one run each:

| Ops/s | Paced: read p50; trade p50, p99, ms | Not paced |
| --- | --- | --- |
| 30,000 | 6.3; 10.2, 19 | 0.43; 1.3, 4.4 |
| 100,000 | 7.3; 10.9, 26 | 0.89; 1.8, 4.7 |
| 200,000 | 23; 48, 159 | 11; 25, 69 |

So the pacer and its trials are deleted. The simulator keeps late polls as a fault.

## Where the time goes without it

Eight pinned nodes, 1,000 clients on 100 threads, at `7450d7f`, on a slower machine than the table above. It saturates near
180,000 ops/s, at 44 us for an operation. Three runs at 200,000 offered:

| Share of a node's core | |
| --- | --- |
| `sendmmsg` | 35-37%, of which 15-17 points wake the clients' threads |
| `recvmmsg` | 5-6% |
| TCP sends and receives | 4-5% |
| Submitting syncs; `epoll_pwait2`; the timer heap | 1.2%; 0.1%; under 1% |

No UDP buffer overflowed and no connection fell back, so both guesses were wrong. The tail at these rates is the length of an iteration: about
0.3 ms at 100,000 ops/s and 2 ms at 140,000, and a versioned trade passes through about eight. Syncs of 0.5 to 2.5 ms add to it.

## Changes

| Change | Reason |
| --- | --- |
| Share datagrams over the whole iteration | The queue was sent at 32 datagrams, so two replies to one of 100 destinations seldom met |
| Other nodes first | They then work while this node answers its clients |
| Send only the 24 oldest datagrams to clients before the next poll, and any older than 2 ms | Only the last hop waits, and collects further replies. An idle loop empties the queue at once |

The same kind of machine, 140,000 ops/s for 3 s, with the variants switched in one running cluster. Three runs, the worst first:
the host withheld 258, 90 and 9 CPU-seconds from the upper rows, and 105, 11 and 8 from the last two, which ran in other
clusters and so compare less well.

| Variant, each added to the one above it | Trade p50; p99, ms | Datagrams sent per operation |
| --- | --- | --- |
| Before | 42; 1,065 and 30; 930 and 10.1; 26 | 1.74, 1.80, 2.06 |
| Sharing | 963; 2,507 and 20; 41 and 10.4; 22 | 1.01, 1.49, 1.84 |
| Other nodes first | 56; 1,098 and 17; 39 and 10.2; 22 | 1.13, 1.51, 1.87 |
| A backlog, 8 for each iteration | 21; 40 and 18; 45 and 9.7; 18 | 1.19, 1.27, 1.82 |
| 3 instead | 79; 1,237 and 16; 48 and 10.6; 20 | 0.91, 1.37, 1.69 |
| **24 instead** | 14; 27 and 9.2; 18 and 7.5; 14 | 1.43, 1.76, 1.98 |
| 8, and writes of up to 11 datagrams over UDP | 17; 39 and 8.6; 15 and 8.6; 15 | 1.59, 2.16, 2.08, with almost no TCP |

Sharing saves a tenth of the packets or more. The other steps are each within the noise. I had expected the backlog to halve
the packets and so to shorten the iterations greatly; probably too few replies of this size fit one packet. With 8 it raised the median at 100,000 ops/s
in two of three runs, and so the count is 24. More UDP between nodes showed no clear gain and is not kept. Segmentation offload was not built:
TCP's whole share bounds its gain at 5%. 200,000 ops/s still overload this machine, with a goodput of 128,000-159,000.
What remains is the number of packets that the protocol needs, and user code.

## Spinning

[An earlier attempt](datagrams.md#what-failed) was judged by CPU time. By latency it pays. The same runs, at 30,000 ops/s:

| Polling before a sleep | Read p50, ms | Trade p50, ms | Server CPU, us per operation |
| --- | --- | --- | --- |
| None | 1.03, 0.52, 0.48 | 2.77, 1.66, 1.55 | 183 |
| 200 us | 0.52, 0.36, 0.38 | 1.78, 1.38, 1.39 | 266, which is the whole core |

That experiment always spun. The product does so only in a node that is pinned to one core, has no throttling quota, last slept for
at most 1 ms, and has not, within 10 s, waited an eighth of its time in the run queue while spinning. An unpinned node cannot know whose core it takes.
My first test for a shared core compared CPU time with the time awake, and missed two nodes on one core: each slept before it was
preempted, and the other's wait counted as sleep. They used the whole core, at a read p50 of 3.5 ms.

With those conditions, at `c572518`, alternately, with 1,000,000 accounts and runs of 3 s:

| | `--spin-us 0` | Default |
| --- | --- | --- |
| 30,000 ops/s: read p50, ms | 0.44, 0.43, 0.42 | 0.30, 0.29, 0.29 |
| Trade p50, ms | 1.74, 1.54, 1.57 | 1.44, 1.39, 1.45 |
| 100,000 ops/s: trade p99, ms | 13.0, 8.1, 13.1 | 9.6, 7.6, 7.5 |

Two nodes on one core now take 184 us for an operation, against 185 with `--spin-us 0`.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Batching

No timer delays a node's poll. An idle event loop answers at once. A busy one finds more input in each iteration, whose
messages then share packets and a sync. So a lightly loaded node uses much of its core: judge its load by its latency.

| Topic | Behavior |
| --- | --- |
| Order | Output to other nodes leaves first. Then 24 datagrams to clients are sent. The rest wait for later iterations, and collect further replies; any older than 2 ms is sent. `datagrams_postponed` counts them. |
| Spinning | A busy node that is pinned to one core polls for 200 us before it sleeps, which uses the whole core and shortens a read by a quarter. It stops while it shares that core. `--spin-us 0` turns it off, as does a CPU quota. |
| Busy clients | From 5 requests in flight and 1,000 replies per second, a client's loop polls at an interval instead of waking for each reply. That is at most a fifth of the round trip and 1 ms. New calls and TCP streams do not wait. The outcome of a commit waits up to 3 ms for another datagram to its node. |
