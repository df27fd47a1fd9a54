# 6.10: a healthy node on a busy machine was evicted

**Found by** repeated CI runs: `test_many_readers_of_large_values_cause_no_error_and_no_failover` failed in 16 of 40 runs with four copies on four cores.

**Cause.** The stall log shows loop iterations of 30-120 ms with only 0-22 ms of CPU time. The loop's budgets held, but its thread
waited for a CPU or for a page. The controller could not tell that from a paused process, and gave its verdict after 30 ms.

| Option | Result |
| --- | --- |
| No huge pages, whose faults were in many stacks | 4 of 24 runs failed, against 5 of 24 with them |
| Smaller loop budgets | Not built: some stalls used no CPU time at all |
| A longer timeout for nodes that report load, or after near misses | Not built: the first stall can precede any report, and every failover of a busy node would be slower |
| **A second thread answers for the process** | 0 of 40, with stalls of up to 90 ms |

**Fix.** Each node has a thread with its own connection to each controller. The controller pings it only when a suspected node owes a
heartbeat. A sleeping thread gets a CPU quickly, and a killed, paused or cut-off process cannot answer. After an answer the
verdict waits until the heartbeat is 300 ms old. [loop-fairness.md](../loop-fairness.md) rejected such a thread because it vouches for a loop that
serves nobody; the bound limits that. A controller of 0.2.0 ignores the connection.

**Cost.** A hung event loop fails over after 300 ms instead of 30. Each node has one more thread, and each controller twice the connections.

**Tests.** The CI test is unchanged. `StallResponderScenario` checks both bounds. The random seeds run without the thread.
