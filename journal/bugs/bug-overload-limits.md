# Overloads that credits do not cover

[admission](../admission.md) has the design and the runs. The first two rows are regressions from 8d9099d, and have expected failures in
`overload_test.cc`. The others are speeds, which no test asserts.

| Case | Measured | Cause | What to try |
| --- | --- | --- | --- |
| Disks stall for 150 ms twice a second, at 80% load | In simulation, 11% of the calls of one client are refused, and 0-0.3% with 10 or 60 clients (`RecoversFromAColdStartAtFullLoad`) | The work that each stall releases looks like an overload, and the first cut halves the rate | Cut less while the arrivals have not risen, or return to the earlier rate at once when the queue has drained |
| The capacity falls below the load for 1-3 s | Calls are refused that 8d9099d served late (`LossOfCapacityForThreeSecondsCausesNoRefusal`) | It is an overload of 40% to the client, and the price of early refusals | A larger `max_queue_delay` postpones them |
| A gateway's own core is the limit | One gateway with a capacity of 21,000 operations per second: a goodput of 6,000 at 24,000, and 0 from 26,000 on | Its calls wait in the sockets and pipelines of its connections, where no credit applies. Its nodes have room | Refuse new commands by `Runtime::GetInputDelay`, with a `BacklogMonitor` that spares deep pipelines. The separate `GETV`s of one trade also get separate decisions |
| A cold start, or a reset of all connections, at 70% load | Trades are late for 0.7-2.4 s | After a reset, about 0.5 s passes, probably in handshakes and whole maps, and the nodes' credits then hold back a part of the new calls until the backlog has drained | Send a digest of the map instead of the map; upgrade to datagrams sooner |
| The first refusals of an overload | Up to 2.2 s late | Until then the backlog may be a closed loop's | Let the nodes add up their clients' growth, which is significant within milliseconds |
| A closed loop with switching callers on 1,000 clients | A p99 of about a second. On a starved host, 461 of 255,000 operations failed | Each client queues separately for each node, and cannot tell soon that its backlog is constant | The same |
