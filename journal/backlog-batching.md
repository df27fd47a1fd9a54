# Batching by backlog

## Problem

[Poll pacing](poll-pacing.md) halved the CPU time of a lightly loaded node, but added no capacity, and made a trade seven times
slower. The measure is now the rate that a core carries within a latency limit. In the reference run at `8d9099d`, one run each:

| Ops/s | Paced: read p50; trade p50, p99, ms | Not paced |
| --- | --- | --- |
| 30,000 | 6.3; 10.2, 19 | 0.43; 1.3, 4.4 |
| 100,000 | 7.3; 10.9, 26 | 0.89; 1.8, 4.7 |
| 200,000 | 23; 48, 159 | 11; 25, 69 |

So the pacer and its trials are deleted. The simulator keeps late polls as a fault.
