# The packets of the commit protocol

## What can be saved

The aim was half of the packets per operation. At 1,500 ops/s per node, 0.1.3 has 10.1 packets at the
servers. Requests and replies are 3.9 of them, and no protocol among the nodes changes that. Batches and
their acknowledgements are 5.0, and follow the number of partners and the poll interval. The commit
protocol's own share is small: 0.45 lone outcomes from clients, and 0.02 each for prepares, votes, partial
votes and decisions. Its clean-up messages already share other packets. **So it cannot halve the total.**

| Option | Verdict |
| --- | --- |
| **A one-round commit's outcome waits for the client's next request to that node** | Built, see below |
| One outcome to the home, which forwards it | Not built. A packet between nodes counts at both ends, and most links between primaries are idle |
| A read goes to the backup, on to the primary, and back | Not built. It saves an acknowledgement that batches already share. Its request and reply use different connections, so over TCP each needs an acknowledgement of its own |
| The backup replies to a write | Not built. It would have to wait for the primary's sync first |
| No partial votes | Rejected: 0.04 packets, for a third more late hot trades ([speculative-values.md](speculative-values.md)) |

## Outcomes that wait

A client whose requests to a node are less than 100 ms apart on average holds a commit's outcome for at most
that long. The keys stay locked meanwhile. So a node whose request meets such a lock asks the client, which
costs one round trip. Aborts are sent at once.

Eight nodes on a shared machine, `bench/open_loop_costs.py`, two alternating runs; and the latency model
with the main job's mix and no slow hosts, seeds 1 and 2:

| Delay | Packets in | Packets out | Reads that met a lock | Late ordinary trades |
| --- | --- | --- | --- | --- |
| None | 3.95, 4.00 | 3.41, 3.44 | 527, 481 | 0.098%, 0.072% |
| 100 ms | 3.63, 3.68 | 3.51, 3.52 | 891, 915 | 0.082%, 0.073% |

That is 8% of a node's input and 3% of all its packets; the CPU time did not change. I expected the longer
locks to show in the late trades, and they do not. A larger cluster gains less, since each client sends to
each node less often.

This was reverted; `1264e9d` has it. The first run on machines that included it had a
[collapse on the guild banks](overlapping-writes.md#the-queue-captured-the-guild-banks), which a longer lock can
start. Its share in that was not measured, and 3% of the packets did not justify the risk.

## Calls with a token in one round

Feasible, and not built. A token's record holds the joined results, which no bucket has when it prepares.
The token's bucket would be the home, and get them with the client's outcome. If the client dies, which is
when the token matters, the recovery must join them from the votes. So every bucket would keep its results
until the home's commit is durable, and a backup's cut would have to join them too. That changes two log
entries, their undo records and the backup format. It saves four hops and a sync, and no packet: 20
messages instead of 19 for three keys.
