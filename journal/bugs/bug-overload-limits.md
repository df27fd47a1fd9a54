# Overloads that credits do not cover

[admission](../admission.md), [newest-first](../newest-first.md) and [bounded-open-loop](../bounded-open-loop.md) have the design and the runs. Only the last row has a test, the expected failure in `QueueModelTest`.

| Case | Measured | Cause | What to try |
| --- | --- | --- | --- |
| The first second at three times the capacity, and all of an overload of ten times | With 1,000 clients, 40-75% of the capacity is on time in that second, and 0-9% at 10x | The load generator, which contains the clients, lacks CPU time. The first 0.6 s of excess calls wait in it | A refusal before the call is built; a quicker verdict |
| A lasting excess of 2-25% without a rise of the load | In simulation 70-85% of the capacity is on time from about the third to the fifth second | Until refusals start, calls that near their timeout displace new ones | Refuse sooner, which would end the promise for a loss of capacity of 3 s |
| A slowdown to a fifth for 100 ms at 85% load | One failover in `BurstScenario`, with other gains of the controller | Not traced | Bound the work for peers in one loop iteration |
| A gateway's own cores are the limit | At 3x, trades keep 58-82% of their peak with `CLIENT OVERLOAD REFUSE`, 18-34% without, and almost none through exhausted pools. At 10x little is on time | See [gateway-overload](../gateway-overload.md#results) | Skip a refused request without parsing it; decide once for each loop iteration |
| A cold start, or a reset of all connections, at 70% load | With 1,000 clients, 3,600-7,200 trades are late in 0.6 s, and 11,000-21,000 in about 1 s | Requests over TCP and handshakes, and then a cut far below the demand. The reset itself takes 0.3-0.6 s | Upgrade to datagrams in the handshake |
| The first refusals of an overload | Those of the first 1-2 s take up to as long | Until then the backlog may be that of a growing closed loop | An option with which the caller declares an open loop |
| A closed loop whose callers switch between many clients | With 200 ms of queueing and 200 simulated clients, the slowest calls take 1.4 s, and up to 2 s in the first seconds | The callers gather in a few queues, and the node needs 1.2 s to see a constant backlog | Credit in proportion to a client's backlog |
| An open loop that limits its pending calls to under 550 ms of the capacity, and reaches that limit within 1.4 s | About 60% of the capacity is on time | It cannot be told from a closed loop | The option with which the caller declares an open loop |
| A caller starts a batch of calls in one loop iteration, always with the expensive ones first | In a model, 37% of the operations that the offered mix would allow | The first calls take the tokens. 0.2.1 admitted a batch as a whole | One decision for each iteration |
