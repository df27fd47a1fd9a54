# The reference run after credits and without pacing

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

## The late trades at 100,000 ops/s
My guess was that a stall starts a credit limit, which then holds calls back. So I ran the same program alternately with a
build whose limit never starts, three times each, with one phase at 30,000 and two at 100,000 ops/s.

| Build | Phases with late trades | Trade p99 at 100,000 ops/s, ms |
| --- | --- | --- |
| With credits | 0 of 9 | 10.9, 9.3, 7.3, 9.9, 6.3, 7.1 |
| Without a limit | 2 of 9 | 12.4, 14.5, 86, 5.7, 5.7, 6.1 |

The guess was wrong, or at least not the whole cause. Both late phases had one stall of 136-200 ms, one of them at 30,000 ops/s,
and no failover. A slow sync of the shared disk would look like that, but it was not traced, and 8d9099d had no such stall in its
three runs. Next: record the longest sync of each phase.

## Where the time goes
At saturation an operation costs 36-39 us of a node's core, and the goal allows 27 with slack to spare. `sendmmsg` takes 36% of the
core, nearly half of it to wake clients, and the [user code's profile](node-profile.md) is flat. So neither side alone can reach the goal.
Not started: fewer packets for each trade, GSO and GRO, passes over a batch, and the CPU time of clients and gateways.
[Read receipts](read-receipts.md) are built, and wait for a margin in one overload test.
