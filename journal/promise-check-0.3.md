# The promise check of 74c00b3c

An independent model-run check listed what the brief and the manual promise, recorded real clients under faults, and checked
the record. At 74c00b3c it found no lost write and no wrong value. Two calls got a false conflict, and one missed a time bound.

## Method

Six nodes in three zones, three controllers, etcd, two gateways and an archiver shared four cores; four of six runs also had a standby.
C++ and RESP clients sent transactions, updates, scripts and resent tokens. Every write appends its ID to a list, so the
final lists give the order of writes. The checker searches for a cycle of dependencies and real time. It also replays
the feed, and compares that with the record, the cluster, exports and the promoted standby.

The runs had 553 s of load, 1,432,278 calls, and 139 faults of 37 kinds, with new seeds. Nodes, gateways, clients and controllers
were killed or paused, links were cut, and disks were erased or replaced by old copies. Sixteen faults hit a whole zone, ten the archiver,
and five were overloads, in which nodes refused 66,130 requests. One run exempted all keys from tokens, and one skewed clocks by up to 5 s.

## Results

| Promise | Checked | Violations |
| --- | --- | --- |
| Acknowledged writes are durable and atomic | 494,636 writes | 0 |
| Calls are strictly serializable, and checks hold | 1,432,278 calls | 0 |
| A failure never applies | 44,316 writes | 0 |
| An unknown write applies whole, at most once | 30,172 without a final outcome; 89 applied | 0 |
| A token's outcome is final | 350,751 calls, 89,440 replays, 21,682 lookups | 0 |
| An expired token does not apply again | 264 late sends | 0 |
| A write without a token is refused | 1,735 | 0 |
| Scripts are transactions | 307,963 calls | 0 |
| Versions increase; expired keys never return | 517,720 versions; 132,781 reads | 0 |
| Pipelines apply in order | 470,676 pairs | 0 |
| A stop answers what it applies | 132 writes without a reply | 0 |
| A gateway replies within 3 s | 377,126 replies, outside overloads and client faults | 0 |
| A returned call causes no conflict | 33,326 calls on private keys | **2** (find 5) |
| No native call fails 2 s after a single fault | 857,976 sends, most beside other faults and so exempt | **1**, an update of two hot keys, a known issue |
| Copies are equal, and no lock remains | The end of each run | 0 |
| The feed is complete, whole and serial | 812,904 events | 0 |
| Backups and exports to a time are consistent | 12; 42 | 0 |
| A standby shows a prefix of the feed, refuses writes, and is promoted without loss | 18,533 reads, 603 writes, 4 promotions | 0 |

A separate load cut the power of ext4 file systems on disks with a volatile cache, in 89 faults with 444 disk cuts, of which 72 lost cached bytes.
It lost none of 153,589 acknowledged writes. In one of its two runs the archive lost power too, and kept all 97,148 events. Also,
1,242 random scripts matched the same commands in `MULTI`.

## Planted violations

The checker caught all of 43 planted changes of a valid record.
The power-loss load caught an omitted and a partial write. The first replay check missed a dropped transaction that a later write of the whole value hid, and was corrected.

## Finds

| | Trigger and effect | State |
| --- | --- | --- |
| 1 | A cluster returns to a copy of its files, and keeps its archive. Exports and standbys from a new backup replayed the undone transactions, in 3 of 3 runs | Fixed in 6b713841, and retested |
| 2 | After the same step, the feed could omit acknowledged writes without a gap, in 3 of 3 runs | The same |
| 3 | With one clock, unrelated transactions within 1 ms swap in the feed | The manual now says so; the checker exempted 10 |
| 4 | Three clients write two values of 1.5 MB to the same keys, and abort each other. Of 75 writes, 54, 0 and 0 failed; at 8d9099d, 15, 0 and 2; on disjoint keys none | Open |
| 5 | A token is replayed while a node stops, and the next write without retries gets a conflict: 13 of 24,995; none of 20,520 without the replay; 3 of 12,883 at 8d9099d | Open; the known issue named only pauses |

Reading found 1 and 2. The shortened manual kept every promise of guarantees.md. It had dropped five details of the feed and the standby, which are back.

## Not checked

Several machines, and the brief's scale and rates; TLS, passwords, shards, upgrades and memory limits; the client
packages; forced recovery, `feed rollback` and `restore --until`; power loss of etcd. No run had an applied `-UNKNOWN` write with a later commit on its connection, so that ordering is unchecked.

## Repeated after the last fix

Commit 88f2c2d changed the trimming of stored results. The author of that fix ran the check's two commands once more at 1d55956, with new seeds and beside other tests.

| Run | Result |
| --- | --- |
| Four recorded runs with 977,458 calls | No lost write and no wrong value. **Twelve calls on hot keys timed out** later than 2 s after a single fault. The three that the checker printed followed a long pause. They are not traced |
| Planted violations | 43 of 43, and both in the power-loss load |
| Power loss | None of 107,379 acknowledged writes was lost |
| 570 random scripts against `MULTI` | Equal |
