# Small hashes

## Problem

At 2,048 concurrent operations, guarded trades reached 121,000 operations per server CPU-second, and
versioned trades 141,000, although a guarded trade sends no reads. I had put that down to noise,
because every earlier profile was of versioned trades, which use only strings.

A profile of guarded trades had `HashValue::Put`, the B-tree's search, `StagedKey::Replace` and
`EncodeFields` at 6% of a node's time, and more in `memmove` and the allocator. An inventory is a hash
of two fields. Its record pointed to a `HashValue`, that to a B-tree node, and that to the value: three
dependent cache misses after the last step of the [prefetcher](cache-misses.md), on both copies.

## Options

| Option | Verdict |
| --- | --- |
| Three more prefetch steps | Not built. Each step costs a memory latency for every packet, and the memory stays |
| A sorted vector in place of the B-tree | Not built. It removes one of the three misses |
| **The fields inside the record, encoded as in an image** | Chosen. The record's prefetch covers them, and an image or a digest copies them as they are |

A lookup is linear, and a write moves the fields after its own. So a hash is packed up to 16 fields
and 4 KiB, which holds 99% of the main job's inventories by their distribution. Other limits were not
measured. A hash that outgrows them stays a B-tree until it is next copied or replayed from an image.
Both forms have one encoding, so no format changed.

## Gain

Six nodes with and without the change, side by side on a loaded machine; guarded trades, 100 B values,
3 s runs. Thousands of operations per server CPU-second.

| Concurrency | Before | Packed |
| --- | --- | --- |
| 2,048, one pair | 86.1 | 100.3 |
| 128, two pairs | 23.9, 20.6 | 24.7, 21.1 |

One million hashes with a 20 B key, a 10-digit integer and a 100 B value take 181 B for each copy,
instead of 374-379 B (resident memory of two nodes, 15 s after the load).

Five runs in turn of 0.1.2 and 0.1.3 on an idle machine did not show the gain: 124 (118-132) against 119
(99-144) at 2,048. Side by side the two versions differed by +8% and +12% for guarded trades, and by -3%
in each of three pairs for versioned ones, which use no hash. That loss is not diagnosed.
