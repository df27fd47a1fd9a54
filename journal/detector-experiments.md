# Four changes to failure detection, none of them merged

Each answers a defect of [scaling-0.2.0.md](scaling-0.2.0.md). Together they passed the detector's unit tests and
1,000 seeds, and ran on 40 machines, but they [fail scenarios](#why-they-were-not-merged). The defects are still open.

## A kill's verdict takes 58 ms on 200 nodes, and 16 on 40

Linux closes a killed process's sockets from the highest descriptor down. The control and partner connections
are the oldest, so their FINs follow one for each client. A duplicate of each such socket at descriptor 12,288 or
above (`F_DUPFD_CLOEXEC` in `SetHighPriority`) reverses that. A script killed a process on loopback, twice for each cell:

| Sockets | The oldest closes after | With a high duplicate |
| --- | --- | --- |
| 240 | 3.8, 3.3 ms; last | 1.8, 1.8 ms; first |
| 1,200 | 17.1, 17.2 ms; last | 1.9, 1.4 ms; first |

At 22,000 packets per second in a tunnel, 1,200 FINs would take 55 ms. That fits, but was not confirmed on 200
machines, and the controller was not profiled.

## Only one or two partners report

A busy link is pinged only when its peer stalls, so the mean round trip of the pings measures stalls. Each late pong
raises it by up to 37%, and a longer timeout causes fewer pings that could lower it. This comes from reading the code.

The change pings one partner every 100 ms, whatever its state. The timeout follows the lower median of the
partners' last such round trips.

## The timeout rises to 2 s

Any one node's long heartbeat sustains the backoff, and the fault count multiplies it. Both grow with the cluster.
The change removes the backoff. The timeout is at least 1.25 times the stall that one node in 20, and at least 3, had in the last
8 s. Each further fault adds one base timeout, and less above 64 nodes. Three pauses of just under 1 s within 8 s would
still raise it to 1.25 s in a cluster of 40.

In the controller's model with 200 nodes, stalls of 45-400 ms twice a second and a pause every 2 s, all 8 paused nodes were
down within 130 ms. The old rule did not run in that test. The latency model with 200 nodes gave no result within 400 s.

## A starved node stays

Each node reports the round trip to its median partner. After 2 s above the 75th percentile of all nodes, by half
and by at least 5 ms, it swaps roles and is only a backup. After 10 s it is drained by planned moves, one node at a time.
A node that the heartbeat score excludes first still fails over.

## Results of all four together

`pairkv_latency_model --only-trades --duration 24 --poll-interval-us 0 --fault silent`, seeds 1 and 2. The builds also differ
in other commits.

| | `d39bf17` | Changed |
| --- | --- | --- |
| 1.5% stalls: wrong verdicts | 6, 5 | 2, 2 |
| 1.5% stalls: late trades in outages | 466, 437 | 677, 640 |
| 0.1% stalls: wrong verdicts | 2, 1 | 0, 2 |
| 0.1% stalls: late trades in outages | 227, 157 | 180, 207 |
| 0.1% stalls: median ordinary trade | 23.3, 23.4 ms | 19.7, 18.7 ms |

Forty machines, one run each, in a build with other changes too:

| Run | Result |
| --- | --- |
| 1M accounts per node, 60,000 ops/s: 6 kills | Verdict in 12-20 ms. Writes resume after 49 ms (median), at most 57. Up to 340 late trades |
| The same run: 6 pauses and partitions | Verdict in 38-47 ms, each with 6 to 8 reports. Writes resume after 74 ms, at most 78. Up to 54 late trades |
| The same run, apart from the faults | 7 further verdicts, 6 of them on nodes that had restarted empty. 8 exclusions, the limit, none from the new signal. 0.076% late trades in all |
| 300,000 ops/s with 4 faults | Writes resume after 99-120 ms for a kill, and 145-167 for a pause or partition. 5 further verdicts; 1.0% late |
| 300,000 ops/s without faults | 3.9% late, against 2.9% at `d39bf17` |

In the last run a node was demoted 81 ms before its heartbeats excluded it. So it was drained and did not fail over, and
13,494 of the 35,274 late trades involved it. A severely slow node must fail over even if it is demoted.

## Why they were not merged

| Scenario | Cause |
| --- | --- |
| `ContendersCommitNearlyAsOftenAsOneCallerAndNoneStarves` | One of 48 callers commits nothing, without any verdict. The extra pings probably only change the random schedule. `TryFollowOwner` never leaves a queue for one with a higher home, and a call that gets no lock attracts no other. Joining a queue after five conflicts changed nothing. Leaving one after six gave 5 commits where the test needs 6, on a later base |
| `FourWritersAndReadersDelayNoSmallWriteOfTheirClientAndLink` | Large values raise a healthy node's peer round trip to 9.6 ms, and it is demoted. The signal cannot tell a busy link from a starved machine |
| `TransactionWithTwoLargeValuesDelaysNoSmallWriteOfEitherLink` | The transaction ended unknown. It passed on a later base; the cause was not established |

Seeds 1138990 and 1148816 fail at `d39bf17` and pass with the changes. That proves no fix, since their schedules differ too.
