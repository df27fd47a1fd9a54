# The dip at 450,000 ops/s, closed loops and cold starts

This follows [newest-first](newest-first.md). Real runs have eight nodes and 1,000 clients on a 32-core machine that ran nothing else.
Simulated figures are of one seed of `tests/simulation/scenarios/overload_test.cc`, in percent of the capacity, and differences below 3 are noise.

## The dip

At 450,000 offered, most runs had a goodput of about 200,000 and a median trade of 0.9-1.7 s. I counted why each call got its credit, with 0f132aa3:

| `--max-pending` of the generator | Goodput; throughput, thousands | Dropped by the generator in 8 s | Refused by the clients | Started because they neared their timeout, in 13 s |
| --- | --- | --- | --- | --- |
| 200,000, the default | 213, 208; 329, 324 | 968,000, 1,010,000 | Under 2,000 | 1.1 million each |
| 2,000,000 | 346, 325; 351, 332 | 0 | 1.8, 2.1 million | Under 2,000 |

**The generator reached its own limit before the nodes had decided on an overload.** From then on it started one operation for each completion. That is a closed loop with 0.6 s of queueing,
which is never refused. The rule for calls near their timeout only showed the symptom: by Little's law, no order keeps more than about 70% of such a loop on time.
`bench/overload.py` raises the limit, and so had not seen this. My other guesses, hot keys and a saturated generator, were wrong.

Real callers have such limits too, so the generator is unchanged. Only the time before the limit tells the two loops apart, and three things wasted it:

- A client began to watch its own growth only after the node's verdict. It now does so from its first call without credit.
- The node summed the growth since the first report, and so missed the backlog of a cold start. Clients now report their unfinished calls, which give the mean latency.
- The quick verdict needed a backlog of 750 ms. It needs 550 ms now, just above the 500 ms of the growing closed loop that 0.2.1 accepts.

A verdict also outlived its overload until the next report. With the first change, that refused calls in an unrelated burst eight seconds later, so it now expires.

I did not build the refusal of any backlog that is long and constant. It would break the promise for closed loops. The promise for a loss of capacity of 3 s is a test of 0.2.1, and was not the cause.

## Each change's gain

0f132aa3 and the code with all these changes ran alternately, three times each. The runs at 450,000 took 7 s from a cold start, with the default limit. Every audit was exact.

| Real processes | Before | After |
| --- | --- | --- |
| Goodput at 450,000, thousands | 202, 243, 262 | 282, 256, 294 |
| The same from the third second on | 193, 231, 255 | 310, 281, 321 |
| Median trade, ms | 1,343, 104, 89 | 66, 106, 72 |
| Late trades in a cold start at 210,000; their duration | 13,600-18,500 in six runs; 0.8 s | 7,175, 3,623, 4,598; 0.6 s |
| The same, with the upgrade after eight frames as before | | 15,523, 17,126, 14,759; 0.7-0.8 s |
| Late trades in a reset of all connections | 21,845, 15,202, 17,714 | 21,421, 11,453, 18,113 |
| Goodput in the first second at 900,000, thousands | 115, 350, 167 | 229, 156, 129 |

The nodes found the overload in all three runs after the change, and in none before. In the second run, a node's commits averaged 150 and 235 ms in two seconds, which I did not trace. The last two rows show no gain.

The reference run of b856a6d7, which also has faster nodes, then had no dip in six runs of 6 s with the default limit. No older program ran beside it, and the virtual CPUs waited 12-40 s for the host in each run.

| Offered | Goodput, thousands | Median trade, ms | Late or refused trades, % |
| --- | --- | --- | --- |
| 450,000 | 316, 323, 333 | 60, 65, 47 | 33, 32, 27 |
| 600,000 | 340, 326, 328 | 62, 83, 76 | 44, 48, 47 |

| Change | Simulated | Without | With |
| --- | --- | --- | --- |
| The earlier verdict | Trades on time at 1.5x, with a limit of 620 ms of pending calls | 50 | 94 |
| The node reports the latency of a constant backlog. A call goes first after 2.7 times that, and older ones cost less credit | The slowest call of callers that switch between 4, 16, 60 and 200 clients, s | 1.8, 1.9, 1.9, 2.1 | 0.6, 0.8, 0.8, 1.4 |
| | Their calls within 100 ms, which is the price | 77-86 | 56-63 |
| The target delay falls to a third while commits take 22-27 ms | Trades on time with syncs of 16 ms | 70 | 105 |
| Gains of 0.16 and 0.6 instead of 0.2 and 0.8 | Only trades, through one client. The loop had oscillated between 0.3 and 18 ms, five times a second | 87-98, by chance | 99 |
| The peak delay decays after a cut | No score changed. In a real trace at 3x, a queue had stood at 30-40 ms for a second without a further cut | | |

Real commits took 8-17 ms in a steady overload, so the target stays at 4 ms there. The closed loops were not run on real processes.

## The cold start

The clients of the benchmark have their connections before the first call, so handshakes and maps were the wrong guess. **Each of the 8,000 channels carried its first eight replies over TCP.**
A node then had a delay of up to 58 ms at a load that it otherwise carries with under 1 ms. It cut the rate to 10 calls a second against a demand of 37, and idled for 400 ms while the rate rose.
A channel now upgrades to datagrams after its first frame. On four nodes of a shared machine, counts of 1, 8 and 40 made 35-570, 3,100-5,000 and 7,600-10,300 trades late;
a later series with 1, 2 and 3 was too noisy to rank them. The eight frames were meant to spread the upgrades after a mass reconnect. A reset on eight nodes is no worse, and 200 nodes were not run.

## The tests of 0.2.1

The ports start without a warm-up again, two have only trades, the slowdown has 2,100 callers, and syncs of 16 ms are an assertion. Only that last one had failed before the changes above.
The capacities for only trades, 3,900 a second through one client and 3,200 through 60, come from a rising rate in steps of 100.

The reviews assumed that slower disks make a trade nine times as long as a read. They do not: with 16 ms a read took 24 ms and a trade 91. So `QueueModelTest` has the original model of one queue, with the real
controller. Its reads of a trade share an `AdmissionGroup`, as those of `Update` do; 0.2.1 grouped all calls of a loop iteration by itself.
**It fails, and is an expected failure.** The two trades of each millisecond come first and take the tokens, so the queue is full and nothing is late, but only 37% of the operations complete instead of 90%.
With the trades at a random offset it is 99%. One decision for a whole iteration would fix it, but a large batch would then exceed the greatest debt of a bucket. I did not build that.

## What failed

The first two are the reverted commit "Set the credit from the requests that the node has handled". The others were tuned through environment variables.

| Attempt | Simulated result |
| --- | --- |
| After a drained queue, jump to 80% of the request rate of the busy period | A surge starts more requests than it finishes. The first 0.7 s at 10x fell from 66 to 47 |
| Lower an unused rate to the actual load once the delay rises | No gain, and two scenarios got worse. It was aimed at real runs, where it is untested |
| In a constant backlog, old calls need no credit at all | They flood the node, which lowers the rate, so that more calls grow old. The throughput fell to 46 |
| A discount by the cube of a call's age | The same collapse with 16 clients |
| A target delay of 2.5 ms for all disks | Too long for syncs of 16 ms, and it cost 2-3 points with 200 clients |
| A proportional gain of 0.12 | `OpenLoopScenario` with 200 clients missed its 90 |

## What stands in the way

- **The generator's cores, at 3x and 10x.** The admitted 330,000 operations take 19.8 of its 22 cores. In the one 3x run in which its p99 lag was 12 ms, the goodput was full from the first half second;
  the other five lagged by 120-330 ms, which alone makes calls late. At 10x on six shared cores it refused 800,000 operations a second, at about 6 us each, and would need a fraction of that.
  The profile is flat and mostly cache misses: allocation 11%, the generator's attribution 8%, the delivery of results 5%, and then no function above 3%. I built nothing for it.
  A refusal before the call exists would need another interface, and the benchmark would have to use it.
- **A reset** takes `ss -K` itself 0.3-0.6 s, and trades are late for about 0.4 s after that. The nodes' profile over that time has no peak.
- **The rate still swings on real nodes**, between 42 and 123 calls a second in a steady overload, with mean delays of 3-15 ms. The delay is 0.4-1 ms from 30% to 90% of the capacity, so it says little about the room.
  While refusing, the nodes committed 300,000-360,000 a second in the alternating runs, against 300,000-390,000 from a standing backlog.
- **A limit of pending calls below 550 ms of the capacity**, which a load reaches within 1.4 s, still makes a closed loop.
- **At 300,000**, the earlier runs with a p99 of seconds did not recur: two runs had 24 and 26 ms, and one at 320,000 had 76 ms. The rate is near the capacity, which varies with the host.
