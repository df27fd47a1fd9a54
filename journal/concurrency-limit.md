# One concurrency limit in the client

## Problem

Six places in the client delayed or refused a call: the admission window ([overload.md](overload.md)),
a window for each pair and the age of its queue ([route-discovery.md](route-discovery.md)), the retry
budget, the eviction of calls, and the full table. Three faults came from them.

| Fault | Cause |
| --- | --- |
| 1,000 `Update` callers of one key committed 25 times a second | The retry for which the home held a reservation waited in the pair's window, behind the requests that waited for that retry |
| A disjoint write on a healthy pair waited 1.7 s and was refused | Trades that waited for a failed participant filled the window of their healthy home |
| After one fast second in its life, a client refused 61-75% of its calls at 60% of the capacity | "Queued" meant slower than 8 times the least latency ever seen |

The first two are one mistake: a queue of *requests* cannot know what a request waits for. So only
whole calls wait now, before they hold anything, and a request never waits for another.

## Design

| Question | Before | Now |
| --- | --- | --- |
| What is measured | A mean weighted by latency, and the share of queued calls | The median, which a slow minority, a hot key or a failed pair does not move |
| When does overload start | Backlog growth against its noise, over 3 to 16 intervals, unless the rate was normal | The median is above `max_queue_delay` and has risen by another quarter, and arrivals exceed answers |
| When are calls refused | After 1.5 s | Once a waiting call has timed out or the table is full |
| Calls that wait for a failure | Two kinds of expiring slot, and eviction | A slot expires after six medians. The last eighth of the table is for healthy pairs |
| A node's `kOverloaded` | A budget, and a halved window | One or two retries, 200-400 ms apart |

Rising latency is the better signal for small clients. All of them see it at the same time and without
noise, whereas a client with 200 calls a second needs over a second to tell 20% of growth from chance.

## The base latency

A target of 10 ms is out of reach on a slow network, so the limit needs the latency without queueing.
That was the hard part. The figures are from `overload_test.cc`: a queue with a fixed rate, 1 to 60
clients, and simulator seeds 1-4 or 1-6. The losing variants were tuned with trace output in the code,
and were not kept as commits.

| Option | Result |
| --- | --- |
| The latency that remains at the smallest size, as before | 60 clients took the draining backlog for it (890 ms, then 55 ms), and no trade was on time |
| That, only while the latency is flat | Passed the old tests with seed 1. In an overload of 55 s, a client that was squeezed to its smallest size measured the others' queue and raised their target: goodput 0-8% in 3 of 6 seeds |
| No base, but a floor on the rate that grows until the latency rises | The worst: 11 of 28 tests failed. A size of rate times latency feeds itself once slots expire |
| A target of 30 ms until the first refusal, to drain a short backlog in larger batches | Clients with different targets starve each other: one ran 300 calls and another 3. Goodput fell to 17% |
| **All overloaded clients drain during the same 150 ms of every 3 s of Unix time; the base is the least median of the last 3-6 s** | Chosen |

Ending the limit as soon as the backlog stopped growing also failed. The first client to do so sent its
whole backlog, and the others shrank to their floor. Now only the order changes to oldest first, and
the limit ends after 1 s without a waiting call.

## Results

| Test | Before | Now |
| --- | --- | --- |
| The 20 earlier cases, with seeds 1-6 | 1 failure (634 refusals in a closed loop, seed 3) | 1 failure (goodput 69.7% instead of 70%, seed 4) |
| Calls refused of 30,000 after a fast prelude, 10 and 60 clients | 17,249-23,309 | 0 |

I expected the cold start to be a defect of its own. In the model it is the third fault above: with a
fifth of the capacity for 1 s and a load of 80%, both designs lose some of that second's backlog and
then recover, unless the old one had seen a fast reply. Clients that start cold on a real cluster do
see some.

## Limits

Clients whose clocks differ by more than about 100 ms do not drain together, so their base can rise by
30% every 3-6 s of an overload. That was not measured. A failover that halves the capacity for more
than about 3 s now leads to refusals; before, a load that had been normal was exempt for 10 s.

## On real processes

A shared machine with a load average of 50-70, so only large differences count.

| Callers of `Update` on one key, 4 nodes, 5 s, one run each | 0.1.3: commits/s; p99 of reads of their other keys | Now, with this release's nodes |
| --- | --- | --- |
| 100 on one client | 2,602; 8 ms | 2,149; 10 ms |
| 1,000 on one client | 106; 251 ms | 1,357; 37 ms (36 ms for unrelated keys) |
| 1,000 on ten clients | 2,964; 540 ms | 1,290; 9 ms |

Three nodes on one core (92,000 ops/s in a closed loop), offered 150,000 by 12 clients. Goodput in
thousands for each second, with the same nodes for both clients:

| Client | First run | Second run |
| --- | --- | --- |
| Before | 52, 68, 90, 89, 79, 66, 62 | 45, 64, 81, 83, 94, 84, 82 |
| Now | 15, 25, 69, 74, 76, 64, 58 | 50, 5, 73, 89, 91, 71, 89 |

The steady goodput is alike, and both recover within a second. The onset costs about one second more,
because overload now needs a median of 310 ms instead of a mean of 50 ms. I kept that, since a false
start after a failover would make trades late in normal operation. The client's CPU time for each
operation, with both running at once, was 8.7-10.4 us against 8.3-9.2 at 128 concurrent operations, and
7.5-7.9 against 7.3-8.1 at 2,048.
