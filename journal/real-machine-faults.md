# Faults on real machines

## Problem

SIGKILL keeps the page cache, so no test on one machine shows that an acknowledged write was synced.
The simulator shows it only for its own model of a disk.

## Power loss and partitions

13 virtual machines: 8 nodes, 3 for etcd and the controllers, and 2 that ran `pairkv chaos load`
(12 sessions each, native and RESP) for 66 s. A power loss kills every process without closing its
connections and drops the unsynced writes. Commit `c1161ac`, one run.

| Time (s) | Fault |
| --- | --- |
| 4-8 | Power loss of one node |
| 12-17 | Two partners are cut off and then lose power |
| 24-27 | Power loss of all nodes, and 0.4 s later of all controllers and etcd members |
| 37-41 | One node is cut off |
| 45-49 | 3 nodes, a controller, an etcd member and a load process are cut off from the rest |
| 53-57 | One node's packets to the other nodes are dropped |

33,124 calls, of which 29,433 committed and 159 ended unknown. The checker found no violation with
a clock skew bound of 50 ms. All 16,384 buckets had two equal copies, with no lock or outcome record
left.

The larger clusters of [scaling.md](../docs/scaling.md) had kills, pauses, partitions and empty
disks only.

## The skew bound

With a bound of 5 ms, the same history has one dependency cycle: a read on one load machine that
misses a write which, by the other machine's clock, had returned 7.7 ms earlier. The offset between
those two clocks was not measured. In later clusters of the same kind, the logs show messages
arriving up to 38 ms before they were sent, so 5 ms was not a valid bound. Calls on one machine are
still compared exactly, and no history had a violation among those.

## Again, with one clock

That cycle left a doubt, so the test was repeated on `d03aba0` with a single load machine, whose
history needs no skew bound: 7 nodes, 3 machines for etcd and the controllers, 48 sessions, 115 s.

| Time (s) | Fault |
| --- | --- |
| 10-14 | Power loss of one node |
| 22-28 | Two partners are cut off and then lose power |
| 40-45 | Power loss of all nodes, controllers and etcd members |
| 60-65 | One node is cut off from the cluster, but not from the clients |
| 72-77 | Likewise two nodes, a controller and an etcd member |
| 84-89 | One node's packets to the other nodes are dropped |
| 98-101 | Power loss of all nodes |

108,821 calls, of which 91,835 committed and 219 ended unknown. There was no violation, all 16,384
buckets had equal copies, and no lock or outcome record was left.

## Again, with staged compaction

Compaction now writes beside the commits, and a node compares a file's change time after a crash, so
the power losses were repeated on `022455c`. Four nodes had 4 MB segments and wrote 586 to 760
compaction images each after their last start. One machine ran `pairkv chaos load` and `pairkv bench`
for about 90 s. One node lost power at 20 s, and all nodes, controllers and etcd members at 35, 55
and 75 s.

The cluster returned by itself each time. The history of 59,478 calls had no violation, coins and
items were conserved, and all 256 buckets had equal copies with no lock left.
