# Credits from the nodes

[newest-first](newest-first.md) has since replaced the order of waiting calls, the decision to refuse and the rise of the rate.

## Problem

On the reference run, 200,000 offered operations per second gave a goodput of 197,000-200,000, and 300,000
gave 4,000-51,000. Each of 1,000 clients could have 384 calls in flight at each node, and needed a median
latency of 310 ms to notice an overload ([concurrency-limit](concurrency-limit.md)). By then votes had missed their
timeout, and nearly every attempt aborted.

Two facts shape the answer. With many clients a request costs a node mostly its packets, so refusing
a read costs as much as serving it: the clients must not send the excess. And at capacity each client sends each
node 25 operations per second, so it has a tenth of a request in flight there.

## Options

| Option | Verdict |
| --- | --- |
| A limit on the attempts of a coordinator | Restored over 90% of the goodput in an experiment, but 87-97% of the trades were late |
| Nodes refuse by queue delay, and tell nothing | Not built alone: at 3x the refusals take the whole node |
| A window for each client | Not built. A window of one is ten times too much |
| An admission probability | Not built. A client that offers more gets more, and a caller that repeats its refused call defeats it |
| **A rate for each client, from each node** | Chosen. It does not depend on the offered load, and a client below it is not limited |

## The node

The *queue delay* of a request is the time from its arrival at the host until its handling. The loop reads
every socket in each iteration, so input that a busy poll finds has waited half the previous iteration on average.
A connection in the input backlog keeps the times of its oldest and newest bytes, and interpolates. That needs no kernel
timestamps, and no further clock reads. A node that sleeps between its polls has no delay, whatever its disk does.

`AdmissionController` starts a limit when the mean delay has been above 16 ms for six intervals without falling,
and then holds it at 4 ms. If the requests have also risen by half, 8 ms and three intervals suffice. Below 2,000 requests per second it
does nothing, since so few are not the cause.
A new request that has waited for 40 ms is refused during a limit. That only clears the queue of the onset.
One-round prepares, requests with a version check, retries and the messages of other nodes are never refused.

The table is of the first controller. [The second](#the-second-controller) changed how the rate is cut.

| What I tried | Result |
| --- | --- |
| The first rate is half of the requests that the congested node has handled | Three times too high: 130 against 38 calls per second. Requests arrive in batches then, and their work comes later. It took 1.2 s to come down. The first rate is now the load before the congestion, within 20-50% of the handled requests |
| The mean delay of single intervals | It alternated between 10 and 60 ms, because the backlog is handled in bursts, and the overload was found about 200 ms late. It is now averaged over 20 ms |
| A gain that grows as soon as the delay is below its target | The delay is 0.5 ms at 80% of the capacity, so the rate overshot by half, and the delay reached 50 ms. The gain now grows after 200 ms |
| An overload is 20 ms of congestion above 10 ms, and the integral uses the averaged delay | On a host that withheld a fifth of the CPU time, each stall started or lowered a limit: 90,000 of 150,000 operations per second were on time. A random burst at 95% load started one too. It now takes four intervals, a stall counts as one, and the integral uses each interval's own delay |
| A target of 6, 4 and 2.5 ms; one run each on 32 cores | At 3x, trades kept 84-87%, 79-97% and 90-93% of 220,000 operations per second from the second second on. I had expected the larger batches of a longer delay to win |

## The client

A client has a token bucket for each node that limits it. One node decides on a call, or on all calls of an `Update`,
and all its nodes are charged. Needing a token of each would admit a trade far less often than a read.

What to do with a call that has no token was the hard part, again. An open loop wants a refusal at once. A closed
loop or a bulk must wait, and in its first moments looks the same. `BacklogMonitor` therefore holds the
excess until its growth is significant in two periods, and the backlog is 0.75 s long or 1.25 s old. **Those first
calls get their refusal late.** A closed loop that grows for a second, which an earlier test protects, cannot be told apart any sooner.

| What I tried | Result |
| --- | --- |
| Oldest first until growth is significant | On 32 cores loads of 1.1-1.25x had 70-81% of the goodput, and a backlog that drained at 70% load kept trades late for 1.4-2.4 s. New calls now go first unless the backlog is provably constant |
| Growth of twice the noise | One of 200 clients of a closed loop with switching callers began to refuse, and its callers then overloaded the others. It is four times now |
| Equal rates for all waiting calls | The callers of a closed loop gather in a few of the 8,000 queues, and timed out there: 210 in 4 s on 32 cores. A call now costs less from 35% of its timeout on |
| That discount as a step, which ended at 75% of the timeout | A queue that had passed the end never recovered |
| That discount until the growth is conclusive | In a mild overload of small clients the oldest calls took all the credit: 15,000 of 53,000 operations per second were on time, against 34,000-40,000 once twice the noise ends the discount |
| The reads of an admitted trade are repeated at once after a node's refusal | A livelock: 15,000 of a bulk of 16,000 calls failed. They now wait for credit again |

I wanted to delete the closed-loop probe. Its class is gone, but two states remain: callers that repeat their refused calls after a
real overload would be refused for ever, so every 4 s a client holds its excess until it has seen growth again.

## Results

`tests/simulation/scenarios/overload_test.cc` charges four nodes for each byte of input. With 60 clients, trades on time from the
second to the fourth second, as a share of the capacity:

| Load | The client of 8d9099d | Credits |
| --- | --- | --- |
| 1.5x | 0% | Over 90% |
| 3x | 27-68% | Over 90% |

`bench/overload.py`, without poll pacing. Each cell is the trades on time, as a share of the peak's: in the first second;
then in each later one. No overload started a failover, and every audit was exact.

| Setup | Program | 1.5x | 3x | Trades are late afterwards for |
| --- | --- | --- | --- | --- |
| Two nodes on one core of a busy machine, 600 clients, three alternating runs | 8d9099d | | 1-7%; 0% | 2.3-2.5 s |
| | Credits, with peaks of 38,000-47,000 | 48-65%; 72-97% | 22-69%; 58-121% | 0.2-0.5 s |
| Eight nodes on 32 quiet cores, 1,000 clients | 8d9099d, three runs | 8-17%; 0% | | 1.9-3 s |
| | An early controller, one run, a peak of 189,000 | 77%; 90-98% | 85%; 92-113% | 0.3 s |
| | That with a target of 2.5 ms, against 220,000 | 75%; 80-101% | 82%; 90-93% | 0.4 s |
| | That, with a node killed in the third second | | 90%; 90, 51, 71, 71% | 1.8 s |
| The same on a host that withheld a fifth of the CPU time | 8d9099d, three runs | | 0-1%; 0% | 3 s or more |
| | Before the change for stalls, one run, a peak of 138,000 | 73%; 76-96% | 59%; 51-102% | 1.8-3 s |

These figures are of the first controller. In the small setup, at 3x, 2-7% of
the refusals from the third second on took over 20 ms, and at 1.5x 2-52%: its clients make only 100 calls per second, and need seconds to be sure.
Trades were late for 0.7-1.7 s after a cold start, and for 0.8-2.4 s after a reset; the goal is 0.5 s. Its closed loop had no failure. At 10x the
load generator lagged by 1.7 s, so only the simulator shows that case. [overload-limits](bugs/bug-overload-limits.md) lists what to try next.

## The second controller

The first one cut the rate to at most half of the handled requests. That suits an overload, but most congestions of the main job are
bursts after a stall, at a load that the node can carry. The test for it slows all nodes to a fifth for 100 ms at 85% load. **53% of the trades were
on time with that cut, and 91% without any admission control.**

- The first cut now leaves the *sustained rate*, which is the load before the congestion. It is divided by each session's recent
  requests, since a congested node hears from only some of its clients. The node sends it to all active clients at once.
- A further cut takes 30%, and only once requests that were sent under the previous one still meet a growing queue.
- One proportional term replaced the separate factor for draining.

The figures are the calls on time in the simulator, in percent, with 150 clients and one seed, or two in the last rows. Differences below 3 are noise.
The first three columns are trades in the first 1.5 s of an overload; the last two are reads at 3x with stalling disks.

| Change, each added to the row above | 1.5x | 3x | 10x | Slowdown | Stalls, 60 clients | 1 client |
| --- | --- | --- | --- | --- | --- | --- |
| No admission control | 16 | 5 | 1 | 91 | 0 | 0 |
| A cut to half, as in the first controller | 85 | 85 | 72 | 53 | 69 | 65 |
| A cut to the earlier load, a broadcast, a faster rise after it, refusals after 40 ms instead of 20 | 87 | 88 | 71 | 76 | 82 | 65 |
| One cut for each round trip; few handled requests no longer end a limit; no drain factor | 85 | 87 | 71 | 79 | 87 | 81 |
| A surge counts twice | 86 | 91 | 83 | 79 | 78 | 82 |
| Six intervals instead of four; a surge from 1.5x counts three times; without the faster rise | 88 | 88 | 81 | 78 | 82 | 79 |

Each of these was then measured alone. A target of 4 ms instead of 3 gained 1-2 points in the overloads, and a surge that counts twice instead of three times
gained 4 in the slowdown and lost 4 at 10x. A smaller step upwards raised the read share of `StopsRefusingAfterAnOverload/2` from 0.72-0.74 to 0.79, and with an
integral that runs until the first cut it is 0.81-0.85. A gain that stops growing while the load follows the rate took the goodput of 0.7-1 s at 1.5x from 0.78 to 0.83-0.86.

Wrong guesses, which were tuned through environment variables and not committed:

- A slow start after the cut, as in TCP. Gains of 1 to 6 per second scored alike.
- No integral while the queue drains, and a proportional term of the unaveraged delay. Neither changed a score.
- That a limit shortens a burst. It still costs 6-12 points against none, because a call that waits for a token of its own client
  cannot use another client's.

In the client, a backlog whose calls arrive no faster than they were served before it is a loss of capacity, and is not refused for 4 s.
A decaying *maximum* of that rate was too high for small clients: an overload of 1.2x counted as normal, and kept 57% of the goodput. It is now an average
over the times without a backlog. Refusals also end after 250 ms in which every call had credit; before, each later burst renewed them.

Restoring the tests of 0.2.1 found three more faults. Calls that a node had refused got the discount of old calls, which sustained that
node's queue. The second of two such calls went to the end of the client's queue, and timed out. And a nearly full client refused the
commit of an admitted trade if its pair was slow.

### On real processes

`bench/overload.py --duration 4` with eight nodes on 32 cores and 1,000 clients; three alternating runs of 8a57a3e and f236cd5, which also has read receipts. The
peaks were 241,000-259,000 and 228,000-266,000 operations per second. The host withheld CPU time in one run of the first controller. Shares are trades on time, of the peak's.

| | First controller | Second |
| --- | --- | --- |
| 1.5x: first second; second; later | 85-90%; 9, 84, 88%; 80-99% | 95-105%; 86-95%; 86-106% |
| 3x | 15-39%; 52, 93, 95%; 92-122% | 18-26%; 48-80%; 82-124% |
| Refusals over 20 ms from the third second on, at 1.5x; at 3x | 3-13%; 1-2% | 17-68%; 2% |
| Trades are late after 1.5x; after 3x | 0.3-0.4 s; 0.2-0.4 s | 0.4, 0.4, 1.2 s; 0.2-0.4 s |
| 3x with a kill: that second; the next; late afterwards | 52-67%; 63-84%; 0.6-3.0 s | 35-49%; 67-91%; 0.4-1.1 s |
| Trades are late after a cold start; after a reset | 0.9-1.1 s; 1.4-1.9 s | 1.3-1.9 s; 1.2-1.9 s |

**The goals are missed, and the second controller is worse in the first two seconds at 3x, in cold starts and in the speed of refusals at 1.5x.** It stays because it
alone passes the fault tests. No overload started a failover, and every audit was exact. At 3x the load generator's p99 lag was mostly 150-580 ms, which by itself
makes trades late, so 10x was not run. The slowdown at 85% load was measured only in the simulator.

What stands in the way is the queue delay as the only signal. In a trace of two nodes at 3x, a node handled 230,000-330,000 requests per second for 130 ms with a delay below
7 ms, although it could sustain about 100,000. The simulator has no such phase. The sustained rate rose from 45,000 to 150,000
meanwhile, so the first cut was twice too high. The commit "Bound how fast the sustained rate rises" prevents that and passes the scenarios. It is
reverted, since three runs with a saturated load generator showed no gain, and should be the first to get a reference run.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Overload

A node measures how long requests wait for its event loop, including the time in its socket buffers. Once that
exceeds 16 ms and does not fall, it gives all its clients the same *credit*, a rate of new calls. That starts at the node's
earlier load, and then holds the delay at 4 ms. A client that sends less is not limited, and neither is a call to other nodes.
A slow disk, a lock and a failover do not lengthen that delay. There is no setting.

A call without credit waits in the client, and holds no lock. An `Update` gets one decision for all its calls,
and a transaction with a version check needs no credit. Nodes never limit each other.

| Situation | What the client does |
| --- | --- |
| It is new, or has lost all connections | Starts 16 calls at each node, and 500 per second, until that node replies |
| Calls wait | Starts the newest first. One that has waited for 25 ms gets only spare credit, unless it nears its timeout or the client's callers form a closed loop |
| The backlog of all clients keeps growing: for 0.4 s in a surge, for 1.4 s at 1.25 times the earlier load, and otherwise, as in a failover, for 3.6 s | Refuses each call without credit within 4 ms, and the waiting ones gradually. A client whose own backlog does not grow, as in a closed loop or a bulk, refuses nothing |
| An overloaded node refuses a new request that has waited there for 40 ms | Lets the call wait for credit again |
| A node lacks memory | Retries after 200 to 400 ms, unless the call is older than `max_queue_delay` |
| A connection has over 1 MiB unsent | Keeps requests above 128 KiB in the client, and sends the oldest that can still arrive in time |
| A node owes 16 MiB of replies | Keeps further reads that last had a large reply in the client |
| Seven eighths of `max_pending_calls` are in use | Refuses new calls that need a failed pair, so that it cannot block the others |

The node's events `requests_in_overload` and `requests_refused_by_queue_delay` show a limit.
