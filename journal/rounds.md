# Rounds and held flushes

## Problem

At 128 concurrent operations a node spends 77% of its time in the kernel, and an operation costs
3.8 TCP data segments. [The roofline](roofline.md) said that only fewer segments could reach twice
Valkey. Polling less often had not helped, because every poll uses every socket.

## Rounds

If all processes work in phases, each socket is used once or twice in a round: the clients send, the
nodes exchange batches, sync, exchange acknowledgements, and reply. By arithmetic that gives 1.35
segments and about 26 us for an operation, which is the target. To get an upper bound without a
distributed barrier, the prototype (`1df60f1`) aligns the phases to the clock of the one machine.

Six nodes, 100 B values, versioned trades, an idle machine; median (range) of three 2 s runs.

| Round | 1,000 ops/s | Segments per operation | 1,000 ops per server CPU-second | Trade p50, ms |
| --- | --- | --- | --- | --- |
| None | 100 (90-103) | 3.75 | 17.6 (15.6-18.1) | 2.4 |
| 1.0 ms | 47 (44-47) | 2.02 | 16.2 (14.2-16.3) | 6.0 |
| 1.4 ms | 41 (40-43) | 1.73 | 16.7 (16.5-18.7) | 7.0 |
| 2.5 ms | 29 (29-30) | 1.43 | 20.4 (18.2-22.5) | 12.5 |

The segments fell as predicted, and the CPU time did not. The wrong guess was that a sleep is cheap.
A node sleeps four times in a round of ten operations. In a profile on a loaded machine, the sleeps
took 14% of the time, and the user time of an operation doubled from 13 to 26 us. The likely cause
is that a virtual CPU loses its caches while it halts; there were no hardware counters to confirm
it. At best rounds buy 16% for 71% of the throughput, so they were not kept.

## Cheaper ways to enlarge a segment

`c4f6716`, measured as above. The six runs without a change ranged from 13.2 to 19.0.

| Attempt | Data segments | With bare acknowledgements | 1,000 ops per server CPU-second |
| --- | --- | --- | --- |
| No change | 3.75 | 4.79 | 16.6 (13.2-19.0) |
| Poll again before sending, for up to 100 us | 3.44 | 4.48 | 16.5 (16.3-16.8) |
| The same for 300 us | 3.37 | 4.44 | 16.8 (16.4-17.3) |
| Reply to clients at most every 200 us | 3.55 | 4.65 | 15.1 (14.9-15.9) |
| Send to peers at most every 150 us | 3.43 | 4.34 | 15.1 (13.6-17.1) |
| Clients sleep 100 us between polls | 3.49 | 4.34 | 15.5 (12.8-16.7) |
| `MSG_PEEK`, and consume the input after the send | 3.74 | 4.43 | 16.1 (14.6-16.1) |
| `TCP_QUICKACK` off before each receive | 3.75 | 4.60 | 16.7 (13.7-16.8) |
| CUBIC instead of BBR | 3.78 | 4.83 | 16.5 (15.4-17.4) |
| The log in memory, as a bound on what a faster disk gives | 3.31 | 3.91 | 14.1 (13.9-17.2) |
| One load thread instead of four | 2.68 | 3.52 | 19.2 (17.5-20.9) |

Once reads no longer waited for peers, holding peer output until the running sync ends looked free
(`195a2a7`). In two runs on a loaded machine it saved 0.4 segments and gave 21.3 and 20.5, against 21.9
and 19.1 without it. Starting a sync at most every 600 us gave 20.3.

## Side by side

Two clusters that run at the same time share the machine's noise, so they can show a gain of a few
percent. One 3 s pair for each cell, on a loaded machine; the change in operations per CPU-second.

| Attempt | 128 concurrent | 2,048 concurrent |
| --- | --- | --- |
| Reno instead of BBR | -1% | +1% |
| Poll again for up to 150 us; 600 us | +2%; +1% | -3%; +2% |
| `TCP_QUICKACK` off before each receive | -2% | +3% |
| `--io-uring-network` | 0% | +1% |
| `--poll-interval-us` 300; 600; 1,000 | | +6%; +8%; +9%, for 8%, 23% and 32% of the throughput |

## What it teaches

In a closed loop, an operation that is held leaves the batches that it would have joined, so a delay
saves almost nothing. Removing a hop does the opposite: the same callers send more messages through
the same sockets. [Parallel confirmation](read-confirmation.md) removes two, and gained 39%.
