# Overloads that credits do not cover

[admission](../admission.md) and [newest-first](../newest-first.md) have the design and the runs. These are speeds, which no test asserts.

| Case | Measured | Cause | What to try |
| --- | --- | --- | --- |
| The first second at three times the capacity | Trades on time are 61-92% of the later throughput, in three runs of a small cluster on a shared machine. The reference run was not repeated | The queue of the first 50 ms, and a first cut to the earlier load | A first cut to a remembered capacity |
| A lasting excess of 2-25% without a rise of the load | In simulation 70-85% of the capacity is on time from about the third to the fifth second | Until refusals start, calls that near their timeout displace new ones | Refuse sooner, which would end the promise for a loss of capacity of 3 s |
| A slowdown to a fifth for 100 ms at 85% load | One failover in `BurstScenario`, with other gains of the controller | Not traced | Bound the work for peers in one loop iteration |
| A gateway's own cores are the limit | At 3x, trades keep 58-82% of their peak with `CLIENT OVERLOAD REFUSE`, 18-34% without, and almost none through exhausted pools. At 10x little is on time | See [gateway-overload](../gateway-overload.md#results) | Skip a refused request without parsing it; decide once for each loop iteration |
| A cold start, or a reset of all connections, at 70% load | Trades are late for 0.3-0.5 s with 300 clients. With 1,000 it was 1.2-1.9 s before [newest-first](../newest-first.md), and was not measured since | Probably handshakes and whole maps | Send a digest of the map instead of the map; upgrade to datagrams sooner |
| The first refusals of an overload | Those of the first 1-2 s take up to as long | Until then the backlog may be that of a growing closed loop | An option with which the caller declares an open loop |
| A closed loop whose callers switch clients, or pass a gateway | With 200 ms of queueing, most calls are fast and the others take 1.7-2.1 s | No client sees that the backlog is constant, so the newest call goes first | Let the node tell a constant sum from a load at its capacity |
