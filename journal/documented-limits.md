# Documented limits and contradictions of 0.2.0

The list of bugs in 0.2.0 has entries from the project's own records, and the list of its promises has
contradictions (X). Those that became fixes have their own files. This one records what became of the others.

## Contradictions

| ID | The stronger statement | Result |
| --- | --- | --- |
| X19 | `SCAN` and `DBSIZE` are strictly serializable | False; see [its record](bugs/bug-x19-dbsize-is-no-snapshot.md) |
| X26 | Counters change at the memory limit; a bucket takes 1,000,000 keys; buffers take 1 GiB | Counters do, and the deployment guide now says so. The README gave an upper bound, and now names fields too. 1 GiB of buffers on a node with less than 4 GiB would break the memory limit, which is the stronger promise |
| X27 | Only the loss of all etcd members needs a restore | False, and cannot be made true. A change is confirmed by two of three members. If those two are lost, the third is an older snapshot, and may name a holder that lacks acknowledged writes. The README now says "two" |
| X28 | `plan` refuses hosts beyond loopback without TLS | True by default. `--allow-insecure` is released and documented, and removing it would stop clusters on isolated networks. The security guide now names it |

## Limits

| ID | Entry | Result |
| --- | --- | --- |
| 4.1 | etcd has no authentication without TLS | Unchanged. By default that is possible only on loopback, so it takes a user of the same machine |
| 4.3 | No permissions for keys, and no encryption at rest | Unchanged: these are features, and no document promises them |
| 4.4 | `CopyReceiver` reserves an announced size; four parsers have no fuzz target | The reservation needs room under the memory limit (`CanBufferImage`). The four parsers are libraries', and still have no target |
| 5.1 | Unrelated writes wait for a large writer, a backup's hold or a merged group | Unchanged. Each wait is bounded, and fails no call by itself. A backup without a hold needs versions in storage |
| 5.4 | Two virtual machines on one physical machine get different host labels | No fix is possible: a guest cannot see its host. The operator sets the label |
| 5.5 | The published figures are from earlier commits | They say so; see [the cost of the fixes](cost-0.2.1.md). Many machines were not available |
| 5.8 | Procedures that were never run | Not examined: the units under a running systemd, and the settings of Lettuce and StackExchange.Redis |

## Tests

| ID | Entry | Result |
| --- | --- | --- |
| 6.1 | `test_large_bucket.py` used a failure timeout of 150 ms | It uses the default again. Since the [stall responder](bugs/bug-6-10-busy-node-evicted.md), 4 of 4 runs passed at twice as many runnable threads as cores |
| 6.8 | The history checker misses some anomalies | Unchanged. The independent tests use checkers of their own |
| 6.9 | The models are unfinished | Unchanged |
