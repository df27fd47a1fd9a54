# Overloads that credits do not cover

[admission](../admission.md) has the design and the runs. These are speeds, which no test asserts.

| Case | Measured | Cause | What to try |
| --- | --- | --- | --- |
| The first two seconds at three times the capacity | 18-26% and 48-80% of the trades are on time | A surge has little queue delay at first, and raises the rate of the first cut | The reverted bound on the sustained rate; counting unanswered requests |
| A burst at 85% load | In simulation a limit makes 6-12% more trades late than none | A call cannot use another client's tokens | Deeper buckets while the load has not risen |
| Many trades on one hot key that saturate its home | A goodput of 0 in one of three runs of 25,000 scripted trades per second | Votes queue in the peers' channels, while requests are read promptly, so no limit starts | The median age of the attempts that await votes as a second signal |
| Closed loops of many small clients | `ClosedLoopScenario.IsNeverRefused/5` had 46 refusals with another order of replies | Probably calls that starve until their timeout before a client knows that its backlog is constant | Let the nodes add up their clients' growth |
| A gateway's own cores are the limit | At 3x, trades keep 58-82% of their peak with `CLIENT OVERLOAD REFUSE`, 18-34% without, and almost none through exhausted pools. At 10x little is on time | See [gateway-overload](../gateway-overload.md#results) | Skip a refused request without parsing it; decide once for each loop iteration |
| A cold start, or a reset of all connections, at 70% load | Trades are late for 1.2-1.9 s | After a reset, about 0.5 s passes, probably in handshakes and whole maps, and the nodes' credits then hold back a part of the new calls until the backlog has drained | Send a digest of the map instead of the map; upgrade to datagrams sooner |
| The first refusals of an overload | Up to 2.2 s late | Until then the backlog may be a closed loop's | Let the nodes add up their clients' growth, which is significant within milliseconds |
| A closed loop with switching callers on 1,000 clients | A p99 of about a second. On a starved host, 461 of 255,000 operations failed | Each client queues separately for each node, and cannot tell soon that its backlog is constant | The same |
