# The reference run

## After credits, and without pacing

Eight pinned nodes, 4M accounts, 1,000 clients on 100 threads, versioned trades, 10 s for each rate, on a 32-core
virtual machine that ran nothing else. 8d9099d and eb4ab06 ran alternately, three times each. Every audit was exact.

| Offered ops/s | Program | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades | Goodput, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 8d9099d | 5.7, 5.7, 5.5 | 9.5, 9.5, 9.3 | 17, 16, 16 | 0 | 30 |
| | eb4ab06 | 0.37, 0.43, 0.39 | 1.42, 1.51, 1.41 | 2.5, 15, 8.7 | 0 | 30 |
| 100,000 | 8d9099d | 8.5, 7.7, 7.3 | 12.6, 11.5, 11.0 | 28, 26, 23 | 0.001%, 0.0005%, 0 | 100 |
| | eb4ab06 | 2.4, 2.2, 2.7 | 4.5, 4.0, 4.8 | **37, 9.3, 139** | **0.23%, 0, 1.65%** | 100, 100, 99 |
| 150,000 | 8d9099d | 16, 15, 11 | 32, 29, 20 | 187, 94, 53 | 5.0%, 0.64%, 0.01% | 147, 150, 150 |
| | eb4ab06 | 5.9, 6.0, 4.0 | 11, 11, 8.2 | 28, 30, 21 | 0, 0.0007%, 0 | 150 |
| 300,000 | 8d9099d | 55, 60, 221 | 120, 137, 946 | 2,500 | 55%, 63%, 99.9% | 166, 169, 44 |
| | eb4ab06 | 27, 28, 28 | 46, 49, 52 | 2,500 | 32%, 33%, 32% | 209, 210, 220 |

The goal is 300,000 ops/s with a trade p99 within 10 ms. That limit holds to about 100,000 at best, and the capacity is about 215,000.
A busy node now spins, so the CPU time of an operation at 30,000 ops/s rose from 80-90 to 251-268 us.

### The late trades at 100,000 ops/s
My guess was that a stall starts a credit limit, which then holds calls back. So I ran the same program alternately with a
build whose limit never starts, three times each, with one phase at 30,000 and two at 100,000 ops/s.

| Build | Phases with late trades | Trade p99 at 100,000 ops/s, ms |
| --- | --- | --- |
| With credits | 0 of 9 | 10.9, 9.3, 7.3, 9.9, 6.3, 7.1 |
| Without a limit | 2 of 9 | 12.4, 14.5, 86, 5.7, 5.7, 6.1 |

The guess was wrong, or at least not the whole cause. Both late phases had one stall of 136-200 ms, one of them at 30,000 ops/s,
and no failover. A slow sync of the shared disk would look like that, but it was not traced, and 8d9099d had no such stall in its
three runs. Next: record the longest sync of each phase.

### Where the time went
At saturation an operation costs 36-39 us of a node's core, and the goal allows 27 with slack to spare. `sendmmsg` takes 36% of the
core, nearly half of it to wake clients, and the [user code's profile](node-profile.md) is flat. So neither side alone can reach the goal.
Not started: fewer packets for each trade, GSO and GRO, passes over a batch, and the CPU time of clients and gateways.

## After client polling, offload and read receipts

2d7e2cf, which has the code of eb4ab06, and e2f5059 ran alternately, three times each. The host was quiet except in the first run of 2d7e2cf. Every audit was exact.
Each change's own gain is in [client-wakeups](client-wakeups.md), [sync-path](sync-path.md) and [instruction-count](instruction-count.md).

| Offered ops/s | Program | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades | Goodput, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 2d7e2cf | 0.39, 0.34, 0.40 | 1.43, 1.23, 1.44 | 103, 2.3, 6.7 | 1.0%, 0, 0 | 30 |
| | e2f5059 | 0.28, 0.27, 0.28 | 1.20, 1.17, 1.30 | 2.4, 5.3, 22 | 0, 0, 0.11% | 30 |
| 100,000 | 2d7e2cf | 3.4, 1.6, 2.4 | 6.0, 3.0, 4.3 | 16, 6.0, 22 | 0 | 100 |
| | e2f5059 | 0.81, 0.71, 0.78 | 2.4, 2.8, 2.4 | 4.8, 9.0, 4.7 | 0 | 100 |
| 150,000 | 2d7e2cf | 6.1, 4.3, 3.5 | 10, 8.3, 7.4 | 23, 16, 15 | 0.0003%, 0, 0 | 150 |
| | e2f5059 | 1.5, 1.5, 1.3 | 3.8, 3.7, 3.6 | 8.1, 7.1, 7.2 | 0 | 150 |
| 200,000 | 2d7e2cf | 12, 7.2, 7.9 | 23, 15, 16 | 154, 37, 39 | 1.3%, 0.50%, 0.01% | 198, 199, 200 |
| | e2f5059 | 1.9, 1.4, 1.7 | 4.7, 4.4, 4.6 | **11.5, 8.6, 9.5** | 0 | 200 |
| 250,000 | 2d7e2cf | 30, 40, 39 | 54, 459, 573 | 2,500 | 39%, 63%, 66% | 162, 132, 127 |
| | e2f5059 | 3.2, 2.4, 1.9 | 12, 7.6, 6.5 | 55, 17, 15 | 0.11%, 0, 0 | 250 |
| 300,000 | 2d7e2cf | 28, 16, 29 | 50, 40, 60 | 2,500 | 30%, 31%, 36% | 218, 234, 215 |
| | e2f5059 | 25, 33, 26 | 139, 92, 96 | 2,500 | **53%, 49%, 49%** | **179, 175, 183** |

8d9099d and 5755095 then ran the same way on a busy host, whose virtual CPUs waited 37-405 s in each run. That mostly shows in the tails.

| Offered ops/s | Program | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades | Goodput, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 8d9099d | 6.5, 7.4, 6.0 | 10, 11, 9.8 | 53, 301, 30 | 0.01%, 12%, 0 | 30, 28, 30 |
| | 5755095 | 0.32, 0.31, 0.31 | 1.4, 1.4, 1.2 | 54, 9.8, 5.5 | 0.11%, 0, 0 | 30 |
| 100,000 | 8d9099d | 8.3, 7.9, 7.2 | 12, 12, 11 | 424, 272, 22 | 7.6%, 4.6%, 0 | 95, 97, 100 |
| | 5755095 | 0.92, 1.0, 0.76 | 2.7, 2.9, 2.3 | 7.2, 356, 4.7 | 0, 3.4%, 0 | 100, 98, 100 |
| 200,000 | 8d9099d | 54, 128, 47 | 94, 391, 129 | 1,100-2,500 | 49%, 95%, 73% | 108, 69, 161 |
| | 5755095 | 2.1, 1.8, 2.0 | 5.8, 4.4, 5.0 | 26, 29, 103 | 0, 0.43%, 1.0% | 200, 199, 199 |
| 300,000 | 8d9099d | 237, 35, 138 | 676, 61, 418 | 2,500 | 60%, 38%, 99.7% | 130, 191, 71 |
| | 5755095 | 20, 28, 5.6 | 54, 78, 25 | 1,800-2,500 | 34%, 46%, 29% | 219, 187, 252 |

### The profile of 2d7e2cf

The profile is of 2d7e2cf at 190,000 ops/s, from 3 s of samples on two node cores. The [full-size job](time-breakdown.md) has its own table.

| | Limit | 2d7e2cf | e2f5059 |
| --- | --- | --- | --- |
| Node CPU for each operation at saturation | 12 us, for 2.6 datagrams in and 2.0 out; the goal allows 27 | 32-37 us | 28-29 us, or 2.4 times the limit |
| A read at 190,000-200,000: typical; slowest 1% | 0.12 ms, the prototype's without load | 7.7; 23 ms | 1.4-1.9 ms; not recorded |
| A trade | 0.8 ms, likewise | 14; 36 ms | 4.4-4.7; 8.6-11.5 ms |
| A node's core | | 52% user code, 17% waking clients, 15% other sends, 5.5% receives, 5% TCP, 2% disk, 0% idle | Not profiled again; [waking clients](client-wakeups.md) fell to 2% |
| The eight nodes | Equal | User time 42-49%, steal 3-6%: no straggler | |
| The disk | One queue for all | 352 MB/s, 4,100 flushes/s, 82% busy | |
| The load | 22 cores | 73% busy, with 16 points of steal | 17-18 cores at 250,000 |

### Just above the capacity

The goodput has a dip. It is higher at 450,000 offered than at 275,000 or 300,000, so the nodes could carry more than they do. Three runs each, alternately, with and
without the [bound on the sustained rate](admission.md), bf401ad. The host was moderately busy.

| Goodput, thousands, at | 225,000 | 275,000 | 300,000 | 450,000 |
| --- | --- | --- | --- | --- |
| 79e7f01 | 225, 224, 225 | 202, 191, 250 | 200, 196, 220 | 256, 273, 280 |
| With the bound | 225 | 258, 275, 267 | 158, 195, 166 | 280, 261, 286 |

The bound moves the dip and does not remove it, so it stays reverted. My guess, not tested: near the capacity few calls are refused, and the admitted ones wait in the clients' credit queues until they are late.

### With faults

5755095 at 200,000 ops/s for 60 s, with a kill, a pause, a partition and an empty disk, three runs on the busy host: **51%, 39% and 32% of the trades were late**, against a goal
of 0.01% at 300,000. Seven nodes then carry the load and rebuild 4,096 buckets, which probably takes them into that dip; the generators also lagged by 16-124 ms. The kill, which came
first, cost 16,000-343,000 late trades, and each later fault 181,000-389,000. It was not profiled.

### What stood in the way

1. The dip. It turns a small loss of capacity into a third of the trades, and so decides the result with faults.
2. User code: 14.7 us for each operation, over 800 functions. A profile-guided build saves 7-13% of it, and fewer events for each trade would save more.
3. Client datagrams: about 10 us for each operation. None has been removed.
4. The load generator, which would need most of its 22 cores at 300,000.

## After newest-first admission

8d9099d and 57ce431 ran alternately, three times each. Their virtual CPUs waited for the host for 28, 24 and 4 s, and for 1.7, 1.9 and 1.0 s. Every audit in this section was exact.

| Offered ops/s | Program | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades, % | Goodput, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 8d9099d | 5.7, 5.7, 5.6 | 9.6, 9.5, 9.4 | 17, 17, 17 | 0 | 30 |
| | 57ce431 | 0.25, 0.26, 0.28 | 1.1, 1.3, 1.2 | 5.4, 6.5, 6.2 | 0 | 30 |
| 100,000 | 8d9099d | 8.4, 7.2, 7.1 | 12, 11, 11 | 27, 23, 22 | 0 | 100 |
| | 57ce431 | 0.64, 0.56, 0.65 | 2.7, 1.9, 2.1 | 19, 4.1, 4.5 | 0 | 100 |
| 200,000 | 8d9099d | 81, 85, 54 | 244, 249, 180 | 1,900-2,500 | 99.6, 99.3, 88 | 114, 106, 143 |
| | 57ce431 | 1.5, 1.5, 1.3 | 4.0, 4.0, 4.1 | 7.9, 8.1, 9.2 | 0.0007, 0, 0 | 200 |
| 250,000 | 8d9099d | 95, 177, 189 | 285, 573, 754 | 2,500 | 77, 100, 100 | 113, 11, 16 |
| | 57ce431 | 2.4, 2.5, 1.9 | 6.4, 6.5, 6.1 | 18, 31, 16 | 0, 0, 0.0002 | 250 |
| 300,000 | 8d9099d | 64, 78, 170 | 191, 222, 762 | 2,500 | 64, 87, 99.9 | 161, 148, 50 |
| | 57ce431 | 10, 6.9, 4.6 | 28, 18, 20 | **2,500, 47, 1,245** | **5.5, 0.15, 4.4** | 288, 299, 293 |

Then dc16175 and 9acdb3e, whose nodes are those of 57ce431, on a new machine. The waits were 169, 3.5 and 0.7 s, and 6.3, 1.4 and 0.8 s, so the host starved the first run of dc16175.

| Offered ops/s | Program | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades, % | Goodput, thousands |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | dc16175 | 2.5, 1.8, 1.3 | 7.7, 4.4, 6.2 | 21, 8.8, 15 | 0 | 200 |
| | 9acdb3e | 1.6, 1.4, 1.6 | 4.6, 6.2, 5.8 | 13, 14, 25 | 0, 0, 0.006 | 200 |
| 250,000 | dc16175 | 5.4, 3.4, 2.7 | 14, 8.2, 7.6 | 218, 16, 23 | 1.5, 0, 0.0006 | 247, 250, 250 |
| | 9acdb3e | 2.2, 2.2, 1.8 | 5.5, 9.2, 5.4 | 11, **174**, 11 | 0, **2.5**, 0 | 250, 247, 250 |
| 300,000 | dc16175 | 25, 172, 31 | 56, 221, 307 | 2,500 | 34, 56, 63 | 202, 141, 163 |
| | 9acdb3e | 8.5, 8.7, 4.5 | 23, 23, 16 | 103, 1,761, 44 | 1.0, 8.0, 0.004 | 298, 285, 300 |
| 450,000 | dc16175 | 37, 30, 31 | 75, 79, 84 | 2,500 | 45, 41, 43 | 254, 294, 298 |
| | 9acdb3e | 23, 21, **1,393** | 58, 68, **1,425** | 2,500 | 31, 34, 57 | 326, 332, **202** |

The dip at 300,000 is gone. **The goal of a p99 of 10 ms at that rate is missed**: the best of six runs had 44 ms, and the limit held at 200,000 on only one of the two machines.

### Four faults at 100,000 ops/s

`bench/reference.py --rates 100000 --duration 60 --faults kill,pause,partition,empty-disk`, alternately. The host starved the first pair: the waits were 513, 2.6 and 7.3 s for dc16175, and 159, 2.8 and 3.4 s
for 3175fe4, whose waits include an overload run. The columns of the faults count late trades. **The goal of 0.01% is missed**, even at a third of its rate. [Higher rates](busy-failover.md#results) were not run again.

| Program | Late trades, % | Trade p99, ms | Kill | Pause | Partition | Empty disk |
| --- | --- | --- | --- | --- | --- | --- |
| dc16175 | 1.36, 0.42, 0.13 | 120, 52, 39 | 890, 109, 68 | 4,618, 1,068, 974 | 5,459, 353, 340 | 5,329, 106, 163 |
| 3175fe4 | 0.16, 0.065, 0.10 | 45, 39, 31 | 1,360, 11, 4 | 385, 291, 312 | 206, 96, 211 | 9, **387, 692** |

The ranges of the totals overlap. A pause costs a third as much, but an empty disk cost more in both quiet pairs. In 3175fe4, all late trades of the last three faults came in the first 0.3 s.

### Where the time goes

User and kernel time are the run's CPU time for each operation, split by 4 s of `/proc/stat`. The shares of system calls are from 2 s of samples on two node cores at 450,000 offered.

| | Limit | dc16175 | 9acdb3e |
| --- | --- | --- | --- |
| Node CPU for each operation at 450,000 offered, us | 12; the goal allows 27 | 32, 27, 27 | 25, 24, 26 |
| Of that, user | | 22, 19, 18 | 18, 17, 19 |
| Of that, kernel | | 9.3, 8.4, 8.6 | 6.5, 7.0, 7.0 |
| User + kernel at 300,000 offered, us | | 20+9, 21+9, 19+10 | 19+9, 18+9, 17+11 |
| `sendmmsg`, % of a core | | 13, 14, 14 | 7.9, 12, 7.7 |
| `recvmmsg` | | 7.4, 8.7, 8.3 | 8.1, 8.1, 8.2 |
| `sendto` and `recvfrom` | | 4.1, 4.7, 5.2 | 4.7, 7.2, 5.1 |
| Writing files | | 1.5, 1.1, 1.8 | 1.5, 1.3, 1.7 |
| A read at 200,000, p50 | 0.12 ms | 1.3-2.5 ms | 1.4-1.6 ms |
| A trade at 200,000, p50; p99 | 0.8 ms | 4.4-7.7; 8.8-21 ms | 4.6-6.2; 13-25 ms |
| The load's 22 cores at 300,000, % busy | | 85, 91, 91 | 81, 82, 79 |

### What stands in the way

1. No slack. An operation costs 27-28 us at 300,000 ops/s, which is all of the eight cores, and gets cheaper only through longer queues and larger batches.
2. User code is 61-73% of a saturated core. [Removing outcomes, stored results and undo records](event-costs.md#what-stands-in-the-way) would leave 80% of it.
3. The kernel's 7-11 us are mostly datagrams. [Fewer of them cost latency](client-datagrams.md#what-stands-in-the-way).
4. [A queue of over a second](newest-first.md#on-eight-nodes) in some runs at 450,000 offered. It is not traced.
5. With faults, [the survivors' spare capacity](busy-failover.md#what-stands-in-the-way): seven nodes must carry the load and the repair.
6. The [feed](feed-archive.md#on-eight-nodes), when it is on, adds 6-10 us to an operation at saturation.

## The release

8d9099d and bcf32383 ran alternately, three times each. Their virtual CPUs waited for the host for 896, 14 and 2.3 s, and for 39, 2.6 and 1.4 s. Each wait covers a run of this table and one with faults.
17529c8, the first version, ran on a second machine, with waits of 81, 17 and 5.7 s. All these audits were exact.

| Offered ops/s | Program | Read p50, ms | Trade p50, ms | Trade p99, ms | Late trades, % | Goodput, thousands | Server CPU, us per operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 | 17529c8 | 0.50, 0.47, 0.50 | 3.0, 2.8, 3.0 | 5.5, 16, 5.7 | 0 | 30 | 191, 184, 190 |
| | 8d9099d | 5.6, 5.6, 5.7 | 9.3, 9.3, 9.4 | 16, 16, 17 | 0 | 30 | 77, 78, 78 |
| | bcf32383 | 0.28, 0.28, 0.27 | 1.24, 1.25, 1.10 | 6.2, 6.5, 2.1 | 0 | 30 | 267, 258, 236 |
| 100,000 | 17529c8 | 96, 5.6, 2.7 | 350, 22, 10 | 2,834, 266, 34 | 77, 6.7, 0.001 | 48, 99, 100 | 77, 79, 80 |
| | 8d9099d | 6.9, 7.0, 7.5 | 10, 10, 11 | 21, 22, 26 | 0, 0, 0.0005 | 100 | 57, 56, 57 |
| | bcf32383 | 0.64, 0.61, 0.41 | 2.0, 2.0, 1.6 | 4.2, 4.3, 3.4 | 0 | 100 | 82 |
| 200,000 | 8d9099d | 45, 43, 44 | 123, 113, 126 | 786, 692, 1,696 | 69, 62, 70 | 161, 168, 159 | 40, 41, 41 |
| | bcf32383 | 1.7, 1.5, 1.3 | 4.4, 3.9, 3.7 | 10.4, 8.9, 7.6 | 0 | 200 | 41 |
| 250,000 | bcf32383 | 3.1, 2.1, 1.7 | 7.8, 5.5, 5.0 | 16, 10.8, 9.5 | 0 | 250 | 33 |
| 300,000 | 8d9099d | 121, 78, 147 | 385, 214, 831 | 2,500 | 99.3, 87, 99.95 | 92, 151, 70 | 35, 39, 29 |
| | bcf32383 | 4.4, 3.5, 2.5 | 18, 16, 8.0 | **45, 57, 37** | 0.0017, 0.078, 0.0013 | 300 | 28 |
| 450,000 | bcf32383 | 23, 18, **285** | 58, 52, **2,343** | 2,500 | 36, 25, **74** | 309, 356, **171** | 26, 23, 32 |

**The goal of a p99 of 10 ms at 300,000 is missed.** The 15-19 ms of [shorter runs](prefetch-groups.md#result) did not repeat. **One run at 450,000 lost half of its goodput**, on the quietest host, so the [dip](bounded-open-loop.md#the-dip)
or another collapse remains. Neither was traced.

### The release with four faults

60 s each; the columns of the faults count late trades. Every audit was exact. 88445163 differs from bcf32383 only in when expired results are trimmed. It ran on the second machine, with waits of 364, 96 and 162 s, which include the next section's runs.

| Offered ops/s | Program | Late trades, % | Read p50; p99, ms | Trade p50; p99, ms | Goodput, thousands | Kill | Pause | Partition | Empty disk |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100,000 | 8d9099d | 89 | 2,507; 2,507 | 2,507; 2,507 | 23 | 283,306 | 295,086 | 282,695 | 195,739 |
| | | 0.65 | 7.8; 47 | 13; 84 | 100 | 1,583 | 3,296 | 1,427 | 1,542 |
| | | 0.33 | 6.4; 33 | 10; 64 | 100 | 355 | 2,754 | 610 | 294 |
| | bcf32383 | **0.091** | 0.65; 5.3 | 2.2; 33 | 100 | 1,088 | 0 | 0 | 0 |
| | | 0.0026 | 0.70; 4.8 | 2.3; 16 | 100 | 0 | 1 | 3 | 27 |
| | | 0.0043 | 0.61; 6.0 | 2.4; 34 | 100 | 50 | 0 | 1 | 1 |
| 300,000 | 88445163 | **42** | 30; 2,507 | 69; 2,507 | 186 | 430,284 | 255,483 | 532,154 | 167,121 |
| | | **22** | 17; 2,500 | 47; 2,501 | 252 | 252,102 | 202,525 | 147,244 | 185,529 |
| | | **24** | 18; 2,500 | 51; 2,500 | 250 | 127,853 | 200,886 | 289,716 | 257,599 |

Two of three runs meet 0.01% at 100,000 ops/s. **At 300,000 the goal is missed by a factor of over 2,000.** The first run was one stall of 60 s. In the other two, at most five were late before the kill,
and one stall lasted from the kill to the end of the run.

### A closed loop, and invalid runs

88445163 with `--concurrency 2048`, 16 clients on 16 threads and 3 s after a warm-up of 1 s, on those eight nodes: 268,000, 326,000 and 285,000 ops/s, or 41,300, 42,800 and 37,700 for each server CPU-second, against a goal of 200,000.
That includes the time that nodes spin. The 85,000 of 8d9099d were not measured again with this method.

I then ran guarded and scripted trades on the same accounts, which had been loaded for versioned ones. That was a mistake, since each style has its own format of values. In all three runs, both styles failed with wrong types
and corrupt values, and so did the overloads at 1.5x and 3x, the cold start and the large closed loop after them, and the final audit. They gave no figures and were not repeated, and the loop of 2,048 has no valid audit.
TLS and five minutes at 100,000 ops/s were not run.

### Where the release's time goes

These runs had no profile. The [latest split](prefetch-groups.md#where-the-time-goes), of `591123bd`, is 14-16 us of user time and 11-13 us of kernel time.

| | Limit | bcf32383 |
| --- | --- | --- |
| Server CPU for each operation at 300,000, us | 12 | 28, or 43% of the roofline |
| The same at 450,000 offered | 12 | 26, 23, 32 |
| A read at 30,000; at 300,000, p50, ms | 0.12 | 0.27-0.28; 2.5-4.4 |
| A trade at 30,000; at 300,000, p50, ms | 0.8 | 1.10-1.25; 8.0-18 |
| Generator lag at 300,000, p99, ms | 0 | 0.7-1.1 |
| The slowest read or write after a fault at 100,000, ms | 30, to detect a silent fault | 66-214 |
| The share of late trades that came in the first 0.3 s of a fault | | 88-100% at 100,000; 5-7% at 300,000 (88445163) |

### What stands in the release's way

1. No spare capacity at 300,000. The best goodput was 356,000, of which seven nodes would have 311,000 before any repair. So the overload after a fault decides the result, not the takeover.
2. That overload did not end within the 5 s between a return and the next fault. It was not traced, nor run on a quiet host.
3. The tail at 300,000 is 2.5-4.6 times the median, and the median itself exceeded 10 ms in two runs. [A sixth less CPU time](prefetch-groups.md#what-stands-in-the-way) was the last estimate of what is needed.
4. The collapse in one run of three at 450,000.

## Overloads, guarded trades and the bank

These repeat the invalid runs above with a cluster for each trade style, at 9b5c5a6. No older program ran beside them. Every audit was exact, and no overload caused a failover. The virtual CPUs
waited 39, 1.1 and 1.9 s for the host, so it was busy in the first run.

`bench/overload.py --capacity 330000 --duration 4`. The goodput is in percent of that capacity, for each second. The nodes' real peak was higher, up to 420,000.

| Load | Single keys | Trades | Refusals over 20 ms, %: all; from 2 s | Late trades afterwards | Generator lag p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1.5x | 57 72 115 110 | 20 69 113 110 | 34; 0.2 | 114 in 0.2 s | 174 |
| | 126 118 112 126 | 116 103 109 120 | 43; 13 | 123 in 0.3 s | 2 |
| | 127 128 127 129 | 116 118 119 122 | 37; 0.3 | 96 in 0.1 s | 2 |
| 3x | 51 73 111 118 | 16 64 111 116 | 23; 0 | 408 in 0.2 s | 461 |
| | 74 89 131 123 | 23 77 130 101 | 26; 0.6 | 410 in 0.3 s | 424 |
| | 86 78 122 125 | 43 67 113 124 | 25; 1.9 | 442 in 0.3 s | 281 |

A cold start then made **84,882**, 6,201 and 8,200 trades late, over 4.0, 0.8 and 0.7 s.

| Run | Trade p50, ms | Trade p99, ms | Late, % |
| --- | --- | --- | --- |
| Guarded, 300,000 ops/s for 4 s, at 27 us for each | 3.2, 2.8, 3.4 | 7.6, 5.7, 10.2 | 0 |
| Guarded, 400,000, at 21 us | 5.5, 6.6, 7.6 | 14, 55, 18 | 0, 0.045, 0 |
| 5,000 scripted trades a second on one bank, through eight gateways, for 6 s | 2.5, 2.4, 2.4 | 4.6, 3.8, 3.8 | 0 |
| The other trades beside them | 2.1, 2.0, 2.1 | 3.7, 3.3, 3.4 | 0 |

The manual no longer has two earlier figures for that bank: a p99 of 7.5-10.0 ms at 10,000 scripted trades a second, and of 3.0 s at 1,000 versioned ones.
