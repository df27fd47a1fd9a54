# Admission control

## Problem

At three times the capacity, goodput (operations finished within 100 ms) was zero: a queue limit of
250 ms made every call wait 250 ms. A limit of 10 ms refused nearly every trade, since a trade is
three to five calls, and refused bulk loads too. Any remedy must leave alone closed loops, slow
disks and failovers, because a refused trade is a late one.

## Options

| Option | Verdict |
| --- | --- |
| Nodes refuse | Not built. With many clients a refusal costs a node the same system calls as a read |
| A smaller window for each pair | Not built. At 200 nodes a client sends each pair about one request a second |
| CoDel: refuse once a queue has stood for a while | Not built. A closed loop also has a standing queue, and repeats each refused call at once |
| A window for the whole client, oldest first | `--overload oldest-first`: the wait only moves into the client |
| No limit | `--overload unlimited`: the highest throughput, through larger batches, and no goodput |
| **A window for the whole client, newest first, only while the backlog grows** | Chosen |

A closed loop's backlog is constant, however slow it is, so growth is the signal. Calls are only
deferred for the first 1.5 s. A trade is admitted once: its reads start together because they are
made in one loop iteration, and a transaction with a version check is never deferred.

## Measurements

Three nodes whose event loops share one core, 300,000 accounts, the main job's mix, and 10,000 ops/s
before and after the overload. The machine's load average was 40 to 60, and the capacity of that
core varied by 40% between runs, so a ratio to the peak is rough. Figures are thousands a second,
from 1.5 s after the onset.

| Clients | Offered | Policy | Goodput | Trades on time | Recovery | Peak goodput, a few seconds earlier |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 120 | Newest first | 47 | 8.8 | Under 0.5 s | 38 |
| 8 | 120 | Oldest first | 0 | 0 | 1 s | 38 |
| 8 | 120 | Unlimited (67 committed) | 0 | 0 | Over 2 s | 38 |
| 8 | 160 | Newest first | 32 | 5.7 | 1 s | 42 |
| 8 | 140 | Newest first, final code | 38 | 6.6 | 1 s | 50 |
| 200 | 75 | Newest first | 27 | 4.9 | Under 0.5 s | About 20 |

With 8 clients that is 76%, 76% and 124% of the peak, so the goal of 80% is not reliably met on real
processes. Trades keep 17 to 19% of the goodput, against 20% of the offered load. Goodput is low for the first
1 to 2 s, while the backlog from before the detection drains. `tests/unit/client/overload_test.cc`
checks the same cases without noise, against a queue with a fixed rate: goodput is above 90% of the
capacity for one client, and above 80% for 60.

## What failed

- **Treating latency that one decrease did not remove as the base latency.** Trades on popular keys
  queue for longer than one decrease takes, so the limit rose with them, from 40 to 190 ms in 3 s.
  Only latency that remains at the smallest window counts now.
- **Accepting that latency after one interval.** Of 200 clients, the first to reach its smallest
  window measured the others' queue, and raised the next one's. No trade was on time after 3 s. It
  now takes 8 consecutive intervals.
- **A growth test over 6 intervals.** A client with 200 calls a second missed an overload of 15%.
  Small clients now look back up to 1.5 s.
- **Limiting after a failover near saturation.** With 6 nodes at 75,000 ops/s, a kill and a pause,
  two runs of three refused 2% and 11% of the operations, while the runs without a limit refused none. Short
  queues mean small batches, so the limited cluster stayed below the offered load and the backlog
  sustained itself. A load below 1.5 times one that was served promptly in the last 10 s is now
  exempt, and three more runs (75,000 to 100,000 ops/s) refused nothing. The price is that a real loss of capacity, or a slow ramp, is handled 10 s late.

## The onset

Calls that started before the detection waited in the queues of their pairs, up to 16,384 in each
client, and every call admitted later waited behind them. When the limit starts, calls that have not
been sent now return to the deferred ones. In the unit test's model at 5x, goodput from 0.7 to 1 s
after the onset went from 0 to over 80%.

Three nodes on an idle 32-core machine, offered 1,200,000 ops/s by 12 clients. Median (range) of three
alternating runs. The peak is a closed loop of 4,096. The second row has every change since 0.1.0.

| Commit | Peak, k/s | Load | Goodput from 1.5 s on | Goodput of 2 s of overload and 1.3 s at 60k/s | Recovery |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 269 (268-292) | 4.5x | 200k, 74% (71-74) | 82k (80-92) | 0.9 s (0.8-0.9) |
| 2b28f81 | 379 (370-393) | 3.2x | 313k, 82% (80-85) | 198k (194-225) | 0.5 s (0.3-0.5) |

About 6 points of the loss are operations that commit late. The rest is fewer commits per server
CPU-second (101k against 114k). Trades are 12-13% of the goodput, against 20% of the load.

## Late commits

Version 0.1.2 kept 51-85% of its peak. Counting showed that it committed 90% or more of the peak on a
loaded machine, but that 15-30% of those commits were late, for two reasons.

| Cause | Evidence | Change |
| --- | --- | --- |
| The clients were saturated by refusals | 11.3 of 12 cores, nearly all cache misses, and a generator lag of 180-260 ms at p99. Each client held 16,384 calls that newer ones would always overtake | Once it refuses calls anyway, it keeps only one window of them, and at least 512 |
| Reads hid the trades' latency | A commit takes five times as long as a read, so a mean of 25 ms put trades near 100 ms. 7.5% of the trades were on time, against 17% of the reads | The mean weights each call by its latency, up to 50 ms |

The floor of 512 is for closed loops. A caller that repeats a refused call at once would spin, and the
wait of 250 ms is its only backoff. A lower plain target would also have worked here, but it is below
the unloaded latency of a real network, where reads and commits differ far less.

Three nodes on an idle machine, 12 clients, 3.2 times the peak just measured, from 1 s after the onset.
Recovery is the time until the last late operation, after the load falls to 60,000 ops/s.

| Variant | Goodput, k/s | Share of the peak | Trades in the goodput | Recovery |
| --- | --- | --- | --- | --- |
| Both changes | 335, 324, 312 | 94, 81, 75% | 19.9% | Under 0.1 s |
| Without the short queue | 343, 341, 321 | 78, 84, 78% | 19.7% | 0.4-0.6 s |
| Without the weights | 269, 272 | 78, 73% | 13.5% | Up to 0.1 s |

So the weights are the gain. On an idle machine the clients keep up either way, and the short queue only
speeds up the recovery and saves half a core.

At 1,300,000 ops/s, as in `bench/run-experiments overload`, `57cdae2` kept 75%, 95% and 85%, and 0.1.2
64%, 72% and 85% in the same alternating runs. All twelve runs of this design, at 3.1 to 4.7
times the peak, have a median of 84% (75-95), and three are below 80%. The peak itself moved between 274,000 and 421,000.

Next to no commit is late now. What is lost is commits per server CPU-second, with the same log bytes
and at most 4% more requests for each. It is not compaction, since the loss remains when the overload
runs first. The eight busy cores of the clients may slow the nodes' cores down; that is a guess. A target
of 15 ms kept 85%, 95% and 92%, which is within the noise.

## A minority of slow nodes

On [two large clusters](scaling-0.1.3.md#limits) that started cold, clients went on refusing up to a
fifth of their calls, although most nodes were healthy. About 15% of the machines were starved.

The model reproduces it: replies take 10 ms, a random 15% of them 150 ms longer, and an overload of 5 s
is followed by 60% of the capacity. The slow replies keep the mean above its target at any window. The
base latency does not absorb them, because it is a minimum over intervals of a few calls. The window then
stays too small for the load, so the backlog grows, and that keeps the limit on.

| Calls refused from 3 s after the overload | 10 clients | 60 clients |
| --- | --- | --- |
| The plain mean, as in 0.1.2 | 62% | 23% |
| The weighted mean | 77% | 60% |
| **That, if more than half of the calls have queued** | 0 | 0 |

A call counts as queued above 8 times the client's least latency, or above 20 ms. Other values were not
tried. A median alone would let slow commits hide behind reads again. Weights by the kind of call would
be worse here, since a commit meets more nodes. The fix has not run on a large cluster, so it is not
proven that this was the only cause there.

## Callers that switch clients

A closed loop whose callers change client after each operation is an open loop to each client. In
the model (60 clients, 200 ms of queueing) about 6% of its calls were refused. The loop's first burst
raises the backlog and the latency, and random growth in the next period completes the signs of
overload for a few clients. Such a client starts fewer calls than the others pass to it, so its
backlog then does grow, without any overload.

| Option | Result, with 4 to 200 clients and 120 to 600 ms of queueing |
| --- | --- |
| Refuse only once the latency has followed the window | The deferred calls time out instead |
| End the limit unless calls arrive faster than they were answered before it | Fixes most cases. But a small client measures both rates from about 100 calls; the false exits released their backlogs, and a real 3x overload lost all goodput in 4 of 6 seeds |
| End it only if arrivals have fallen significantly | The same loss in 6 of 6 seeds |
| Share one window between the clients of a thread | Not built. It would fix the benchmark and no application |
| **A stricter start:** growth of 4 instead of 2.5 times the noise in a short period, and latency that is still rising | No refusal in 96 runs at 120 and 200 ms; refusals in 3 of 48 at 400 ms. Without the latency condition, 5 of the 96 have refusals. The overload tests pass with all 12 seeds |

The benchmark's closed loop, which had been changed to avoid the defect, switches clients again.

## Limits

A closed loop whose callers switch clients can still be refused in two cases. If it grows gradually
to 200 ms of queueing within 400 ms, every client sees a real overload at first. In the next 10 s, 31%
of the calls were refused with 16 clients, 0.8% with 60, and none with 4 or 200. If its latency exceeds
twice `max_queue_delay`, the windows of the pairs shrink unevenly, with a similar effect. A caller that
sends only version-checked transactions, without reads, is never limited.

A second look, with ramps of 0.4-1 s and up to 1 s of queueing, found no safe remedy. Once most
clients refuse, every refused caller arrives at another client at once, so the loop is a real overload
and sustains itself: 16 clients then answered at the full rate within 100 ms, and refused 30-65% of
the calls. A pause in the refusals would end that only if all clients paused together. A floor on the
window at the client's earlier rate of answers would keep it from shrinking in a real overload,
whose goodput has no margin. Neither was built.
