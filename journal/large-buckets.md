# Large buckets

## Problem
A bucket's image was encoded, digested, written, decoded and freed in one loop iteration each. A
bucket may hold 1,000,000 keys, but 240,000 got healthy nodes evicted. The formats of 0.1.0 had to
stay: an image is one record of one batch, preceded by its size.

## Result
`bench/large_bucket.py --cluster-flag=--buckets=256`: 999,000 keys of 120 B under one tag on four
nodes. The figure is the slowest `PING` to any node in each phase.

| Phase | 0.1.0 (one run, a loaded machine) | Now (three runs, an idle machine) |
| --- | --- | --- |
| Load | 578 ms, and 3 evictions | 3.0 ms (2.6-3.1) |
| Compaction | 417 ms | 2.6 ms (2.6-3.2) |
| `pairkv verify` | 674 ms | 4.1 ms (3.4-4.5) |
| `SCAN` | Not measured | 4.3 ms (4.2-4.5) |
| Planned move | 515 ms | 3.9 ms (3.3-3.9) |
| Kill of a holder | 456 ms | 4.2 ms (2.7-6.0); writes resume after 0.54 s |

A `PING` also waits for the Python probe, so these are upper bounds of one iteration. On the loaded
machine the same script gave 3 to 40 ms with huge pages, 4 to 13 ms without, and no eviction.

## Decisions
The alternatives were rejected by reasoning, not built.

- **A cursor needs an ordered table.** An iterator of `absl::flat_hash_set` does not survive an
  insertion. The [new table](memory.md) is sorted by hash, so a cursor is one hash value.
- **Copy-on-write by encoding early.** The order of an image's records has no meaning. A record that
  is about to change ahead of the cursor is encoded at once, and its key is skipped later. Nothing
  keeps old versions, and a write without a running encoder pays one test. `fork` was no option:
  copying the page tables is itself a stall, and the simulator cannot run it.
- **The exact size is maintained on every write,** because the size precedes the bytes and the
  checksum is computed as they pass.
- **Images are staged in the next segment.** Slicing the encoder is not enough: a write of 120 MB in
  the log holds up every commit behind it. Snapshot files, or an image in several records, would
  change the format. But a batch does not exist for recovery until its header does. So the payload is
  written to the prepared next segment while commits continue in the current one, and the header
  follows at the switch. The images then supersede what their buckets gained meanwhile, so those
  records are repeated in the batch. 0.1.0 recovered and verified a cluster from logs written this way.
- **All compaction is staged,** not only large images, so that the simulator and every crash test run
  this code. One batch holds many images and ends when either segment is almost full.
- **A received image above 4 MiB is staged before it is installed.** Installing it first would have
  been simpler for the receiver, but the node could then become the source of a newer epoch and
  report a marker as durable on top of an image that is not.
- **The digest runs on both members in step.** Keeping it current on every write would cost two hashes
  of the value, which is 4 MiB for one field of a large hash. Delaying the backup's acknowledgement
  would block all buckets of the link. Instead each slice on the primary sends a confirmation with a
  payload, which has the backup compute a slice too, and which 0.1.0 ignores.
- **A SCAN page** read the whole table: 73 ms. It now uses the cursor too.

## Found by measuring
The records that arrived during an image were kept in one buffer and copied at its end. At 40 MB/s of
writes to the bucket, growing and copying that buffer took up to 29 ms. They are now a queue that is
drained in slices.

## What remains
One value is still encoded and freed in one step (at most 4 MiB). A digest hashes the stored results
in one step, and an encoder copies what remains of them if they are trimmed (at most 64 MiB). Fresh
huge pages cost [8-11 ms each](tail-latency.md#what-remained-after-those-changes) on this virtual machine.

## Tests
`sliced_image_test` runs overlapping encoders against random writes. `persistence_test` crashes the
log 150 times amid staged, cancelled and refused images. `test_large_bucket.py` compacts, verifies,
scans, moves, fails over and recovers a full bucket, and asserts that no other node is evicted.
Three temporary mutations were caught in 400 simulator seeds: no repeated entries (125 seeds failed),
none of those that arrive during an image (1 seed), and no copy-on-write (9 seeds). The log's tests
caught the first two as well.
