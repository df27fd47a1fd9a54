# Version 0.2.0 on real machines

## Method

`docs/scaling.md` at `0f132aa3` describes the machines. A script on each machine ran a fixed schedule: it set
its clock from one reference, started its process, and injected its own faults. Each experiment started with empty disks, loaded
its data, and ended with the audit. A load of 40M accounts took 20 s, so several commits and switches could take turns
on one cluster. Clusters differ, so only compare the runs of one.

- A partition is a packet filter on the node's machine. A kill is SIGKILL, and a process of 2 GB needs 30-50 ms to exit.
- The clocks were compared with the reference every 8 s. Fault times are corrected by that, and each history's skew bound
  (5-23 ms) was computed from it before the check.
- The times of a fault come from the slow log and the controller's log, and the images' from its metrics.
- With 8M accounts at 300,000 ops/s, `--skew 0.55` keeps the top player as busy as among 40M.
- A fault on a node that held no bucket is left out of the medians.

## Failover: what each change gained

40 nodes, 8M accounts, 3,277 buckets, 60,000 ops/s. Medians of the late trades per fault, and of the time until writes resume.

| Cluster | Commit | Change | Faults | Kill | Pause or partition | Late trades |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | `34557e2` | | 12 | 264; 205 ms | 422; 292 ms | 0.34% |
| 1 | `0b2669c` | Log-only backup, 16 partners | 12 | 0; 61 ms | 264; 213 ms | 0.14% |
| 1 | | The same, 6 partners | 12 | 0; 69 ms | 312; 235 ms | 0.15% |
| 3 | `5006707` | Quorum detection, the new client, poll pacing | 8 | 1; 55 ms | 15; 89 ms | 0.0098% |
| 4 | `bcbd9c3` | Early epochs, 8 partners | 4 | 0; 35 ms | 12; 78 ms | 0.0066% |
| 5 | `77b3000` | One-round retries, no pacing in a failover | 12 | 0; 38 ms | 3; 75 ms | 0.0033% |

The log-only backup alone removed the cost of a kill, but only a third of a pause's: 177 ms of detection remained.
Its first images took 4.5 s with 16 partners and 7.4 s with 6; at twice the pace they take 2-4 s with 8.

With 1,000,000 accounts per node and 16,384 buckets, on cluster 5:

| Commit | Faults | Kill | Pause or partition | Late trades |
| --- | --- | --- | --- | --- |
| `34557e2` | 4 | 1,224; 293 ms | 1,320; 715 ms | 1.17% |
| `77b3000` | 12 | 2; 57 ms | 68; 126 ms | 0.062% |

Two of those pauses and partitions needed 156 and 311 ms until the verdict, with only one or two reports.

## The whole job on 40 machines

40M accounts, 300,000 ops/s, 1,000 clients, a fault every 15 s, 60 s.

| Cluster | Commit | Trades | Late | Main causes |
| --- | --- | --- | --- | --- |
| 5 | `34557e2`, 30 s | Versioned | 3.6% | 15,000-21,000 for each fault, and 1.5% before the first |
| 3 | `5006707` | Versioned | 0.71% | Half on two starved nodes, which the score found after 11 and 50 s |
| 4 | `bcbd9c3` | Versioned | 0.24% | 53% retries, 31% failovers |
| 4 | The same, 3,277 buckets | Versioned | 0.67% | A starved node and a starved load machine. Four buckets took 2.5 s, because their base had just been left as slow |
| 5 | `77b3000`, 200,000 ops/s | Versioned | 0.116% | 44% failovers; 18% on one load machine |
| 6 | `6c3768c` | Versioned | 2.2% | A cascade; see below |
| 6 | `6c3768c` | Guarded | 10.7% | The guild banks, with a median of 2.1 s, and the same cascade |
| 8 | `4c000d9`, after three reverts | Versioned | 0.21% | 36% failovers, 31% retries; 21% on one starved node |
| 8 | `4c000d9` | Guarded | 0.28% | 74% failovers. Two verdicts took 185 and 297 ms with one report each, and one of them came 3 s after a slow node had been left, so its last bucket took 4.4 s |
| 8 | `4c000d9`, 180,000 ops/s | Versioned | 0.032% | 79% failovers |

### A cascade

Two changes each answered a finding above. `816209f` made partners report a stalled node sooner, and `0b5a393` scored a node by its
acknowledgements. Together they gave 7 wrong verdicts in 60 s, each for a stall of 35-60 ms, and 8 nodes gave up their buckets,
which is the limit. Each such failover leaves 820 buckets with one complete copy for over 12 s. They overlapped, up to 4,000 buckets, so later
verdicts hit survivors, and their buckets stopped for 2.5-16 s. A failover is only cheap while images are rare. The simulator's
scenarios probably have too little data for images to overlap. `6e090d5` reverts both changes; they were not measured one by one.

The guarded trades of that commit were slow for another reason: after one conflict, a bank's trades went to the lock owner's home and ran one
after another. No earlier run had guarded trades at this rate and round trip. `4c000d9` keeps a hot key as the home and reverts `1264e9d`,
and the median of the banks' trades fell from 2,081 to 29 ms.

### Wrong guesses about the latency

At 7,500 ops/s per node a read takes 16-21 ms, although a node uses half a core.

| Guess | Test | Result |
| --- | --- | --- |
| The nodes' packet spacing | `--max-packet-spacing-ms 0` | The same median: 16.6 against 16.5 ms |
| The load machines' tunnels, at 22,000 packets per second | 40 machines instead of 27 | No lower, on another cluster |
| Too many partners | 6 instead of 16 | 13 against 16 ms, and 0.25% against 0.39% late |
| Poll pacing | [0, 1 and 2 ms](poll-pacing.md#forty-machines) | 16.5, 16.8 and 18.6 ms |

What remains is the queue in each server's tunnel, which a client's round trip crosses once and a peer's twice. That was inferred, not
measured inside the tunnel.

## 200 machines

`4c000d9`, 120 load machines, each run on fresh data. Both audits passed, as did the histories of 233,937 and 52,473 calls.

| Faults | Late trades | 0.1.3, without its 14 worst load machines | Per kill; per pause or partition |
| --- | --- | --- | --- |
| 20 in 300 s | 0.025% | 0.076% | 34; 64 in the next 2 s, of any cause |
| 29 in 60 s | 0.36% | 0.31% | 38; 100 |

- Failovers and moves made 699 trades late in 300 s, against 7,354 with 0.1.3. That alone is 0.004%. The target of 0.01% is missed because of
  slow hops (2,414) and retries (1,459). Three load machines had 1,434 of the slow hops. Node 99 had 698, and gave up its buckets only at second 267.
- A kill's verdict took 58 ms, against 16 on 40 machines. The cause was not found.
- With a fault every 2 s, about 7,600 of the 13,011 late trades fell between seconds 14 and 22. The controller's adaptive timeout had risen to
  1,119-2,000 ms, so node 75, which fell silent without an injected fault and had 32 reports, stayed in service for 2.6 s
  until its planned kill. Those buckets were out of reach meanwhile; in the whole run 3,172 calls were refused and 396 ended unknown. Why it rose was not established. `0d8a852` and `cb386f5` change that rule, and have not run on such machines. About 4,300 more fell into the last
  11 s, and one load machine had 3,579 with slow hops. The other 41 s had 0.044%.

## Stress

Cluster 3, `5006707`, one run each. `docs/scaling.md` at `0f132aa3` has the results. In the cold start the banks built a backlog that took 7 s
to clear, and 389 trades timed out.

## Open defects

| Defect | Evidence |
| --- | --- |
| A node with an empty disk stalls for 60-110 ms during its refill, is evicted, and then counts as slow | In most runs that lasted 5 s past such a restart, also at `4c000d9`. The stall's cause is unknown |
| A verdict that rests on one or two reports takes 145-310 ms | 5 pauses and partitions with 1,000,000 accounts per node. `816209f` addressed it, and caused the cascade |
| A starved node is left late or never | The score sees its heartbeats, and not its data queues |

## Gateways

One gateway on each of 30 load machines, 8M accounts, 210,000 ops/s, 30 s with a kill and a pause.

| Commit | Trades | Late | Cause |
| --- | --- | --- | --- |
| `bcbd9c3` | Versioned | 64% | `GETV` and `CHECK` get no reservation, so the banks had a retry storm. Untagged tokens made every write a two-phase commit |
| `6c3768c` | Guarded, with tagged tokens | 6.7% | 97% on the guild banks; 0.19% of the other trades were late |
| `4c000d9` | The same | 0.073% | Half of them in one second on one load machine |

## Backups

One `pairkv backup create` of 8M accounts began 8 s into a run at 300,000 ops/s, at `6c3768c`. 0.50% of the trades were late before it
and 0.38% in the next 20 s, so its cost is below that noise. The run was cut off before the backup ended, and had no audit.

## Not measured

An MTU of 1,500 and TLS were measured [on one machine](poll-pacing.md#one-idle-machine) only. 1,000 machines were not run.
