# U2: trades that only checked a key starved its writer, and conflicted with each other

Found by three independent tests: of the game's workloads, of users' reports and of earlier leads.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Up to 78% of trades with disjoint writes failed while other keys of a checked key's bucket expired | Any expired key of the bucket made every lock request exclusive | Only the operation's own expired key does |
| A wallet in the checked key's bucket could never trade | A part that wrote any key locked all its keys exclusively | From format 4 on, each key has its own mode |
| `SET price` failed for as long as the trades ran | New shared locks were granted while a writer waited | `StarvedWrites` |

Once the writers of a key have met shared locks for 40 ms without a change of its version, the next one waits for the present owners. While it waits,
a further shared prepare gets a conflict, as it would from the writer's lock.

| Rejected | Why |
| --- | --- |
| Every writer waits at once | Two transactions that each check what the other writes would wait for each other until a timeout, every time |
| New checks queue behind the writer | A writer of two checked keys would deadlock with the trades that hold one of them |
| Refuse checks for a fixed time after a writer's conflict | A call that has returned would cause conflicts |

The cost: such a write takes about 60 ms, and the trades that arrive during its wait retry.

## Tests and results

The four tests of `SharedLockScenario` and `StarvedWriteScenario` failed before. All five reproductions pass (one run each): the three `SET`s took
62-66 ms, and no trade failed.
