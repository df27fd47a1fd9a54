# When to ask for an outcome

## Problem

A participant never unlocks on a timer, so it must ask the home about a lock whose outcome was lost.
It could not tell a lost outcome from a late one, and asked every 40 ms. In an overload every outcome is
late: [48 nodes](scaling-large-cluster.md#the-fix-on-48-nodes) sent 17,000 queries each per second, even
after idle one-round locks had got a backoff.

Messages between two nodes are only lost with their link. So a two-round outcome is only lost if that
link is reset or the home's route changes, and the participant sees both. Time is the only evidence
when the client of a one-round commit has died, and a waiting read needs a query so that the home
[releases a queued attempt](reservations.md).

## Options

| Option | Verdict |
| --- | --- |
| A flat 400 ms | Measured on 48 nodes: few queries, but stranded locks last too long |
| A doubling interval for every lock | Still two or three queries for each lock of 500 ms, and a lock outlasts its failover by up to the failover's length |
| A budget of queries for each node | A hard bound, but the thousands of locks of a dead load machine would take seconds. Not built |
| Queries only after a failure | Leaves the locks of a paused client forever |
| **At once after a failure; else after four mean lock lifetimes, then doubling** | Chosen |

The mean leaves out locks that met a failure, so a failover does not delay later queries. The home of a
one-round commit also watches the routes of its other buckets, whose votes it needs.

## Result

The [latency model](latency-model.md) with `--nodes 12 --duration 3 --slow-host-interval 1`, one seed.

| `--slow-latency-ms` | Queries before, after | Ordinary trades before: p50, p99 | After |
| --- | --- | --- | --- |
| 10 | 295,545; 5,398 | 322, 606 ms | 320, 770 ms |
| 25 | 539,700; 1,326 | 1,974, 3,146 ms | 1,761, 3,031 ms |

The model has no CPU limit, so it shows the price and not the gain. The higher p99 in the first row is
probably reads behind the locks of queued hot trades, which are now released later.
