# Large values

## Problem

A value of 4 MiB takes 335 ms on a link of 100 Mbit/s. It crosses two, and everything behind it on each
connection waited: the same client's other requests, the other buckets' batches, and the answers that show
that a node runs. Four writers got links cut. The simulator's links had no bandwidth, and every real test ran on loopback.

## First design: preloaded values

| Option | Verdict |
| --- | --- |
| Count received bytes as evidence of life | Stops the evictions, but small writes still wait for seconds |
| A second replication link for buckets with a large entry | My first plan, not built. A link's order also defines what a log-only failover may drop, and what a snapshot's cut holds. Two orders would put tuning into that code |
| **Send the values ahead, and let the batch refer to them** | The backup's channel restores the identical batch, so replication is unchanged. A reference is only made after a comparison of all bytes, and any miss sends the value again |

The one new thing that the protocol sees is that a later request may overtake a large one. Only a `kResolve`
must not, since it would deny a write that then applies. It queues behind the fragments at the client, and
makes the node run that session's delayed writes first. Seeds with random settings fragment frames from 16
bytes on: 400 seeds sent 107,000 background frames and used 40,000 preloaded values.

The fragments have no acknowledgements. A node stops reading from a client that does not read its replies, and
would then never get them. The window follows the kernel's unacknowledged bytes instead, as copies do.

My first version decoded the operations without their count, and so preloaded almost nothing. The seeds passed,
since a miss is safe. The scenario with a limited bandwidth failed, with an eviction and a wait of 368 ms.

### Measurements

`bench/large_values.py` on an idle machine with 4 nodes, `34557e2` against `93f7fb4`; three runs. The last row adds three runs of `92c0037`.

| Load | Small writes, p99 in ms | Large writes, p50 in ms |
| --- | --- | --- |
| None | 1.3-1.6; 1.4-1.6 | |
| One writer, loopback | 11-13; 12-13 | 14-15; 22-24 |
| Four writers, 100 Mbit/s | 850-1,140; 32-38 | 970-1,370 with 2, 9 and 2 failures; 870-960 with 0, 0, 0 and 22 |

Those writes take up to 1.5 s, which is near the time that the RESP front end allows. I did not look at the
errors. On a machine with a load average of 56, the last row was 809 against 87 ms, and the new version had one
failover and 7 failed large writes of 21. It also had one failover there with one writer on loopback. I did not
find out whether the machine's load or the values caused those.

On a fast network nothing improved: the goal was twice the usual p99, and it was eight times. I attributed
that to small syncs that queue behind 4 MiB in the log, which was wrong.

## Where a small write waited

With the data in tmpfs, the p99 of a new cluster was 32 ms against 44 ms on the disk. `bench/disk_interference.py`
gives the floor of the device, with two plain files:

| Synced writes to another file, 270-400 MB/s | None | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
| --- | --- | --- | --- | --- | --- |
| p99 of a small sync, ms | 0.26 | 0.31 | 0.36 | 0.50 | 1.06 |

A preloaded library then timed each large `memcpy`, comparison and checksum, and each loop iteration. One write
made about 23 passes over 4 MiB, of 0.2 to 0.35 ms each. Eleven were in one iteration of the primary, and a small write
can wait at the gateway, the primary and the backup in turn. A pass over memory that the hypervisor had not backed took up to 12 ms.

## Second design: uploads in the bucket's log

| Option | Verdict |
| --- | --- |
| Shared buffers, and a local log record that refers to a value written ahead | Not built. The batch, the entry window, the log, the staged batch and recovery would each need to know the references |
| **Commit the value in parts, as entries that change no key** (`8d6499e`) | All those layers see only short entries, and are unchanged. The commit paces the network and both disks together. It replaces the three frames of the preloaded values, which `3614710` has last |

Uploads are replicated state: images and digests include them, and each entry has an exact undo record. A mutation
refers to one only after a comparison of all bytes, and otherwise carries its value.

`3614710` against `8d6499e`, on an idle machine with 4 nodes and one RESP writer. The ranges cover all periods
of 2.5 s in three runs.

| Load | p99 without the writer, ms | With it, before | After | Large write p50, before | After |
| --- | --- | --- | --- | --- | --- |
| 4 MiB beside small RESP writes | 1.3-1.5 | 9.7-21 | 4.1-5.9 | 25-30 | 36-48 |
| 1 MiB beside small RESP writes | 1.3-1.8 | 4.5-5.9 | 3.3-4.6 | 8-9 | 10-12 |
| 4 MiB beside the main job's trades, 6,000 ops/s | 11.6-11.9 | 15-29 | 9.8-13.4 | 30-37 | 41-78 |

The writer has a closed loop, so it also sent fewer bytes afterwards. The last row's usual value includes paced polls, which an
upload suspends. The old version had one failover in these runs.

The other cases ran once against `d39bf17`, on a loaded machine whose usual p99 was 4-10 ms. Writers of 256 KiB stayed within that range in both
versions. A reader of 4 MiB gave 7-12 ms; its path did not change. With four writers at 100 Mbit/s the p99 was 37-104 ms before and 41-43 ms after,
with 553 failed large writes against one. With one writer it rose from 37 to 48 ms.
A native writer of 2 MiB showed no gain: the p99 was 6-10 ms before and 7-14 ms after, against a usual 2-3 ms, and its own
p50 rose from 10-12 to 14-30 ms. A native reader gave 3-4 ms against a usual 1.6 ms.

One part commits at a time, so a slow link idles during each sync. A transaction with two large values then just
missed its vote timeout at 100 Mbit/s. That timeout had counted one link, and now allows four times as long for each byte.

## What is not solved

On an idle cluster the p99 is still three to four times its usual value. These passes over a whole value remain:

| Process | Passes in one iteration |
| --- | --- |
| Client or gateway | Three copies, to encode the operations and the frame |
| Primary | One copy of the request. Later the comparison, the undo record of the old value, and the new record |
| Backup | The new record |
| Both members | One copy for each value that compaction encodes. A prepared write also copies its value twice |

A record that adopts the upload's buffer, and an undo record that adopts the old one, would remove most of those on the
nodes. I did not measure how much of the remaining wait they cause, and how much the longer batches do.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Large values

A request, reply, prepare or vote above 128 KiB travels in fragments of 16 KiB. A window keeps about
4 ms of them in the network, and other messages overtake them.

Neither the batches of a link nor those of a log can overtake each other. So a primary first *uploads* the
large values of a write: it commits them in parts, as entries that change no key.
Then it runs the write, whose entry refers to the uploads.

```
client            primary            backup
  |-- fragments --->|                  |
  |                 |------ part ----->|    small writes share these batches and syncs
  |                 |<------ ack ------|
  |                 |       ...        |
  |                 | runs the write   |
  |                 |-- part, entry -->|
  |                 |<------ ack ------|    after both syncs
  |<---- reply -----|                  |
```

Each link commits one part at a time. A part has at least 128 KiB, and grows while its commit takes less
than 1.5 times the link's fastest one. A write therefore takes up to 32 commits.
