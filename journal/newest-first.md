# The dip just above the capacity

## Problem

On the [reference run](reference-run.md#just-above-the-capacity) the goodput at 275,000-300,000 offered operations per second was far below that at 450,000.
Four nodes on two cores with 300 clients reproduce it. At 110,000 offered they **committed 108,000 a second, and only 76,000, 57,000, 26,000 and 22,000 were on time** in four
successive seconds, with 156 refusals. A read took 143 ms and a trade 186 ms, against 17 and 50 ms at 160,000 offered. So the nodes kept their throughput, and an operation waited once, before its first request.
The guess that a trade queues twice was wrong. I did not time the stages of single trades.

The second controller of [admission](admission.md) gave old calls the credit of new ones in three ways:

| Rule | Why it fails near the capacity |
| --- | --- |
| Oldest first if the backlog is constant | An open loop within 3% of the capacity has a constant backlog too |
| From 35% of the timeout on, oldest first at a discount, unless the backlog grows | A client with 300 calls a second needs 20 s to tell 5% of growth from chance |
| Old calls get the tokens of a nearly full bucket | That is no spare capacity. The node lowers the rate until other clients' new calls lack as many |

## Design

- **The newest call goes first.** Goodput then does not depend on knowing whether the load is an open loop. A call that has waited for 25 ms needs a token of a second bucket,
  which fills only while the rate exceeds 1.5 times that of the prompt calls.
- **The node decides on refusals.** Clients add their arrivals and completions to a request every 100 ms, and the node sums them. Callers that switch clients cancel out in that sum.
  The client's statistics and its discount are deleted. It only checks that its own backlog grows too, since callers that repeat refused calls would otherwise sustain an overload.
- **Nothing starves below an overload.** From 68% of its timeout a call goes first, and from 80% it needs no token. A closed loop on many small clients passes its test by this rule instead of by chance.
  A client whose backlog is constant to a quarter of the random variation serves in order.
- **The rate rises in inverse proportion to the delay.** In a trace of a cold start, a node idled at 0.2 ms for 900 ms while its limit still bound. This replaces the gain that grew with time.
- **A surge is a surplus of requests:** 60 ms worth above the sustained rate. The requests that queued in a stall only cancel its deficit. In a trace at 3x the first cut had come after 130 ms, at a delay of 62 ms.

## Each change's gain

The first three points are 92b0e92. It and its parent ran alternately on the quiet 32-core machine, three times each, for 5 s at each rate. Every audit was exact.

| Offered | Goodput before, thousands | After | Late trades before | After |
| --- | --- | --- | --- | --- |
| 275,000 | 259, 245, 166 | 244, 275, 244 | 11, 22, 54% | 16, 0.5, 17% |
| 300,000 | 178, 270, 208 | 271, 290, 276 | 53, 17, 39% | 15, 5.7, 11% |
| 450,000 | 327, 304, 284 | 330, 325, 254 | 37, 46, 48% | 36, 37, 49% |

The later changes have no such run. The simulator's figures are of one seed and 200 clients, in percent of the capacity, and differences below 3 are noise. The others are single runs of the small cluster on a shared machine.

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| The surplus as the sign of a surge | Simulated trades on time in the first 0.5 s at 1.5x; at 3x. Without any rule for surges | 71; 51 | 89; 81 |
| That and the faster rise | Trades are late after a cold start, on the small cluster | 0.9 s | 0.3-0.5 s |
| An overtaken call costs four tokens of the second bucket | Simulated late calls in three bursts with 100 clients | 3,303 | 2,800 |
| Two old calls are refused for each new one, instead of all at once | The worst 100 ms of trades after the refusals start at 3x, on the small cluster | 1% of the throughput | 66%, 84% |
| The normal rate leaves out the last 200 ms before a limit | Simulated trades on time in 8 s at 1.1x and 1.15x | 88, 88 | 95, 95 |
| Starvation from 68% of the timeout instead of 55% | The worst half second at 1.5x, simulated | 76 | 88 |
| A proportional gain of 0.25 instead of 0.14; it is now 0.2 | The first half second at 3x, simulated | 79 | 85 |
| Order in an evident closed loop | Its slowest call, with one simulated client and 200 ms of queueing | 1.96 s | 0.68 s |
| No probe in a client with under 200 excess calls a second, and a weaker test in the others | The slowest call of `OpenLoopScenario` cases 2 and 5 | 207, 265 ms | Under 125 ms |

The program before these changes, dc16175, and the final code then ran alternately on the small cluster, three times each at four rates. The shared machine's load moved the capacity between 60,000 and 145,000,
so only the share of the commits that were on time compares. Its lowest value was 62% before, and 89% after. Both came at 95,000 offered, just at the capacity of their run.

A scripted bank that saturates its home no longer collapsed in one run with native clients: 17,000, 18,000 and 21,000 operations a second were on time at 22,000, 30,000 and 60,000 offered.
Votes do not queue apart from requests, as I had guessed, because a node reads its peers' input in full in each iteration. So no second signal was built.

## On eight nodes

The final code in the [reference run](reference-run.md#after-newest-first-admission), for 10 s at each rate, alternately with dc16175. It also has other changes to the data path.

| Offered | Goodput of dc16175, thousands | Of 9acdb3e | Late trades before | After |
| --- | --- | --- | --- | --- |
| 300,000 | 202, 141, 163 | 298, 285, 300 | 34, 56, 63% | 1.0, 8.0, 0.004% |
| 450,000 | 254, 294, 298 | 326, 332, **202** | 45, 41, 43% | 31, 34, 57% |

**At 450,000 offered, the median trade took 0.9-1.7 s in four of six runs**, on a quiet host: the last one above, and all three [with the feed off](feed-archive.md#on-eight-nodes), whose load had 20 cores instead of 22.
Their goodput was 195,000-222,000. dc16175 had 75-84 ms in its three runs. The rule that a call near its timeout goes first would look like that, but the cause was [another](bounded-open-loop.md#the-dip).

`bench/overload.py --capacity 300000` with 3175fe4 and 1,000 clients, three runs. The virtual CPUs waited 159, 2.8 and 3.4 s, so the host starved the first. No older program ran beside it, and none of this was traced.
Every audit was exact, and only the kill caused a failover. Goodput is in percent of the capacity, for each of six seconds.

| Load | Single keys | Trades | Refusals over 20 ms, %: all; from 2 s | Late trades afterwards | Generator lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1.5x | 90 85 91 93 93 93 | 38 56 84 87 84 77 | 32; 1.0 | 305 in 0.3 s | 25 |
| | 127 125 119 114 105 100 | 109 106 105 89 102 77 | 31; 12 | 474 in 0.3 s | 2 |
| | 117 115 108 104 112 105 | 99 103 96 99 111 94 | 19; 6.1 | 320 in 0.2 s | 2 |
| 3x | 26 24 51 76 89 94 | 7 4 43 67 82 79 | 21; 3.6 | 690 in 0.3 s | 1,098 |
| | 56 73 92 107 106 103 | 16 56 82 107 103 97 | 18; 0.8 | 679 in 0.4 s | 204 |
| | 48 71 102 99 104 105 | 12 19 56 53 55 73 | 20; 4.6 | 725 in 0.3 s | 297 |
| 3x with a kill | 79 87 79 85 90 88 | 37 69 59 75 86 86 | 16; 1.1 | 498 in 0.6 s | 75 |
| | 59 81 69 85 80 85 | 18 67 50 77 76 85 | 16; 0.7 | 763 in 0.7 s | 180 |
| | 57 81 61 77 84 79 | 12 43 43 70 80 74 | 16; 1.5 | 816 in 0.5 s | 264 |
| 10x | 13 2 2 3 4 2 | 4 0 2 2 3 1 | 53; 49 | 58,439 in all 3 s | 5,308 |
| | 24 3 5 7 9 9 | 8 1 3 4 7 7 | 49; 43 | 44,148 in all 3 s | 4,014 |
| | 27 2 2 3 5 7 | 13 0 1 3 4 5 | 51; 45 | 48,692 in all 3 s | 6,193 |

**At 10x the goodput collapses.** The generator, which contains the clients, was then seconds behind its schedule, so the run does not show what the nodes could carry. Its lag exceeds the 100 ms of a late trade in five of the six 3x runs too.

At 210,000 ops/s, a cold start made 18,689, 22,390 and 18,071 trades late, over 1.5, 3.6 and 1.5 s. A reset of about 8,000 connections made 23,269, 24,080 and 25,080 late, over 3.0, 1.3 and 1.7 s.

## What failed

These were tuned through environment variables, and not committed.

- A flag in the credit that stops late calls while the delay is above its target. Recovery was no better.
- Buckets of 1.5 tokens instead of 3, and twice the integral gain. Neither changed a score.
- Ending the limit at twice the node's requests, as before. With the faster rise one client still had its bulk then, sent it at once, and lost 2,076 of 16,000 calls. The factor is 16 now.
- Putting a call that a node refused at the nearer end of its queue. It hid older calls, which timed out. The queue is now sorted.
- A backlog whose mark follows each decline. Periodic disk stalls then counted as growth, and refusals never ended.

## What stands in the way

[overload-limits](bugs/bug-overload-limits.md) has the list. The greatest cost is the promise that a loss of capacity for three seconds refuses nothing: calls that near their timeout must then
displace new ones, and the simulated goodput at 1.05x falls to about 80% from the third to the fifth second. The capacity also depends on the delay, through the size of batches. The nodes carried 330,000 a second with
reads of 25 ms, but started limits at 275,000.
