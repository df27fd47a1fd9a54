# The memory limit

## Problem

Under `ulimit -d`, writes ended the nodes with `bad_alloc`. So did one failover into nearly full nodes,
on all four survivors, and they ended again at each restart. No check saw it: the simulator's memory is
unlimited, and every test cluster was far smaller than its machine.

All figures are single runs on a shared machine, with 400 MiB for each node's data segment.

## What to count

| Option | Verdict |
| --- | --- |
| Resident memory | Huge pages are never returned, so a deletion would not end the refusal |
| Live bytes in `operator new`, as Redis counts | Exact, but a burst of large replies would refuse writes, no bucket would have a size for the controller, and the simulator could not run it |
| The image size, which already existed | Up to 9 times too low; see below |
| **An estimate for each record, summed like the image size** | Deterministic, and known for each bucket |

Only the last was built. A record counts its allocator size class and 12 B of slot; an expiry 56 B and
the key; a field of an unpacked hash 96 B. The growth of one node 13 s after a load, in MiB:

| Data | Image size | Estimate | Resident |
| --- | --- | --- | --- |
| 1,000,000 keys of 20 B with 100 B values | 122 | 134 | 144 |
| 400,000 of those with a TTL | 49 | 87 | 103 |
| 16,000 values of 8 KiB | 125 | 156 | 186 |
| 200,000 hashes of 8 fields | 62 | 75 | 79 |
| 6,000 hashes of 200 short fields | 13 | 124 | 112 |

## The estimate alone still crashed

I had expected a fifth of the limit to cover fragmentation. Filling two nodes with 1,000 B values,
deleting nine of every ten, and filling them with 4,000 B values ended one with `bad_alloc`. The other
had an estimate of 102 MiB and 340 MiB resident: no page had become free.

A limit on resident memory would stop that, but for good, also after one burst of replies. So once more
than its capacity is resident, a node sums the allocator's pages that hold a live block, and lowers its
growth limit by what they exceed the estimate. That falls again when pages become free. The same input
now gets `-OOM` at 232 MiB resident. The price: small values that would fit into the holes are refused
too, until a restart compacts the node. The run also showed that `ulimit -d` counts about 60 MiB that
are never touched, which the default now subtracts.

## Room for a failure

Placement evens out bucket counts, so it cannot keep room by itself; only refusing growth can. After a
host fails, each node's share of the buckets rises by a factor that follows from the host labels in the
map. Each node therefore computes its own growth limit, and needs no controller for it.

The limit rises with the copies that the node really has. Counting only the nodes that are up would
reserve for a second failure during the first: four hosts would refuse writes at half of their capacity
after one failure, instead of three quarters. A drain has the same effect, and is not in the map.

The default divides the machine among the nodes at one address. Each node taking the whole machine would
be no limit at all with one node for each core.

## The backup's memory

A primary with room would overrun a smaller backup. A cluster-wide flag from the controller would refuse
unrelated writes, and stop working without it. Every acknowledgement instead carries the backup's level,
in a field that was unused. A refused write is confirmed like a read, so it refreshes the level.

The error is `kBucketFull`, which clients of 0.1.3 already show as `-OOM`. They would show a new code as
an invalid operation.

## Copies

Nodes report the size of each copy. The controller adds them up over the routes, so planned copies count
before they arrive, and skips a target without room. The receiver checks again, at a higher threshold.
Scenarios found two mistakes in my first version:

- Sizes were rounded up to KiB. With 5 KiB buckets, the last one of a failover found no node.
- A node reported only after a change of 1/64 of its *capacity*. Large nodes then left the sizes stale for
  10 s, and a small node received 1.4 times its capacity. A change of 1/64 of its data now suffices.

An image that replaces a complete copy is accepted over the limit if it is small. Otherwise nodes that
restart with less memory than their data could not repair a bucket, and so not delete from it.

## Limits

The balance is by count, so a much smaller node or a very large bucket refuses growth early. Buffers share
the remainder through the [memory pool](memory-pool.md). The random seeds run without a limit,
because the history checker has no model of a refused write; four scenarios cover it.
