# The write-ahead log

## Problem
Every write waits for a sync on two nodes, so the log sets both commit latency and much of the CPU
cost. It must also bound its size, install a copied bucket atomically, and start small enough for
1,000 nodes on one disk. All figures are from one 32-core virtual machine with a virtio disk, while
builds and other tests ran on it.

## The write path

| One 4 KiB sync | CPU |
| --- | --- |
| `pwrite` and `fdatasync` | 76-112 us |
| `O_DIRECT` and `O_DSYNC` | 58-65 us, plus the hand-off to a thread |
| The same through io_uring | 36-41 us |

Appending, or writing into space from `fallocate` alone, was 2-3 times slower than overwriting. So
segments are zero-filled or reused, and written through io_uring. A thread remains for systems that
refuse io_uring or `O_DIRECT`.

`log_benchmark DIRECTORY 10 io_uring|thread` runs the whole log: 100 MB of live data, one 16 KB
commit at a time, compaction running. One run each, at the same time as the network benchmark:

| Path | Commits in 10 s | p50 | p99 | p99.9 | Max | CPU per commit | Loading 100 MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| io_uring | 31,560 | 245 us | 1.6 ms | 5.6 ms | 10.6 ms | 79 us | 408 ms |
| Thread | 24,614 | 314 us | 2.0 ms | 5.2 ms | 13.2 ms | 173 us | 329 ms |

The CPU column includes compaction and zero-filling. Recovery took 1.8 s for 286 MB and 1.2 s for
333 MB. It reads each segment twice, so that the node sees nothing of a log that turns out to be
damaged, and so that superseded images are never decoded.

Recovery later changed to `O_DIRECT` (`7d4c805`), because clearing and copying pages of the cache was
its largest cost. On a loaded machine, a node with a million keys and 205 MB of log listened after 2.2
and 2.3 s instead of 3.0 s (2.6-3.3). On an idle one, right after a load (149 MB), it takes 0.38 s
(0.37-0.41). Reading the next segment on a thread was not tried.

## Decisions
The alternatives here were rejected by reasoning, not built.

- **Images in the log, not snapshot files.** One mechanism gives snapshots, truncation and the
  atomic, durable installation of a copy, with no ordering between files to get wrong. A commit
  could queue behind an image until images were [staged](large-buckets.md).
- **Pad each batch to a block.** Rewriting a partly filled block would save space, but a torn
  rewrite could destroy acknowledged records. Padding counts towards the compaction target.
- **A random salt in the file name.** Seeding checksums with the sequence alone handles reuse, but
  fails twice: a user's value could imitate a future header, and a segment that holds only a torn
  write keeps its sequence after a restart.
- **A new segment at each start.** Writing over a torn batch can complete it, if the new write has
  equal sectors and is torn too. Erasing the remains would make recovery write, and need its own
  crash analysis. Renaming the prepared segment to a new salt is atomic.
- **The retained position and the identity in every header.** No manifest needs a second sync, a
  missing oldest segment is detectable, and compaction cannot lose the identity.
- **A generation in the file name.** Quarantine renames many files. A crash after renaming only the
  newest would leave a valid but old log, which is worse than an empty one. With generations, the
  single creation of the new log's first file retires all of them.
- **Compaction by credit.** Compacting a whole segment at once would put up to 64 MiB in front of a
  commit. Each write instead earns image bytes in proportion to its size, and the images are encoded
  while that write is on the disk. A bucket is rewritten at most once after the last ordinary
  append, so that an underestimate of the live size cannot keep an idle node writing.
  [tail-latency.md](tail-latency.md) has the measurements that set the proportion.
- **A lock on each written file.** An io_uring write can outlive a killed process. It holds the
  file's `flock`, which the next process takes before reading.

## Tests
`persistence_test` crashes the log 1,000 times over 40 seeds, with operations that complete out of
order and writes torn into random sectors. Each recovery must equal the model at a position no
older than the durable one. It found no bug in the first version.

The tests failed, as they should, for each of three temporary mutations: releasing a segment before
its replacement images are durable, leaving the salt and sequence out of the checksum, and renaming
damaged files before the new generation exists.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Segments

A segment is a file named `v<version>-<generation>-<sequence>-<salt>.wal`.

| Field | Meaning |
| --- | --- |
| `version` | Always 1. A node refuses to start on a version above those that it reads, and changes no file. |
| `generation` | Starts at 1, and grows when a damaged log is replaced. Only the highest is read. |
| `sequence` | 10 decimal digits, consecutive from 1 within a generation. |
| `salt` | 16 random hexadecimal digits, new each time the file is created or reused. |

The next segment is prepared ahead of time, by zero-filling a new file or renaming a released one.
New segments are up to a sixth of the log's size, between 1 MiB and 64 MiB. They are filled at the
pace of the commits, and the part that compaction will write is only allocated. If the next segment is
not ready, the current one is extended. Each process start begins a new segment. The space of a removed
segment returns at 8 to 32 MB/s.

### Batches

A segment is a sequence of batches. Each starts at a multiple of 4,096 bytes and is padded with
zeros to the next. It is one synchronous write, unless it is staged. Its header is
written only after the previous batch is durable, and it is never rewritten. Its header is little-endian:

| Offset | Bytes | Field |
| --- | --- | --- |
| 0 | 8 | XXH3-64 of bytes 8 to 55, with seed `salt ^ (sequence << 32) ^ file offset` |
| 8 | 8 | XXH3-64 of the payload |
| 16 | 8 | Start position: the total size of all earlier payloads |
| 24 | 8 | Retained position: recovery needs no record that starts before it |
| 32 | 8 | Cluster ID |
| 40 | 4 | Node ID |
| 44 | 4 | Incarnation |
| 48 | 4 | Payload size |
| 52 | 4 | The incarnation's tag; 0 if it was issued before cluster format 4 |

The payload is whole records. A record is three LEB128 integers (type, bucket, size) and `size`
bytes.

| Type | Record | Effect at recovery |
| --- | --- | --- |
| 0 | Entry | Applied to the bucket |
| 1 | Image | Replaces the bucket and supersedes its earlier records |
| 2 | Drop | Deletes the bucket and supersedes its earlier records |
| 3 | Identity | None; it gives a change of the header's identity fields a position |

After half a second without a write, the node puts an empty batch behind the last one, which shows that
the last one was durable. The next batch overwrites it.

### Local records

The bytes of an entry record may start with one of these types instead of an
entry type. They support failovers, and never leave the node.

| First byte | Content | Effect at recovery |
| --- | --- | --- |
| 64 | The number of preceding entries that are still revocable, and an entry | Applies the entry, and computes its undo record |
| 65 | Undo records | Those of the last entries of the preceding image |
| 66 | Undo records | Takes their entries back |
| 67 | A position, and the entries after it | Replaces the copy by a log-only one |
| 68 | An image at one of those positions | Makes that copy complete |
| 69 | A number | Takes back that many revocable entries. It replaces 66 above 4 MiB |
| 70 | An epoch, a position, and the entries after it | Applies them to a copy that they do not continue, and then the forced marker of that epoch |
| 71 | A position, the entries from there to the preceding image, and optionally a record 65 | Keeps them for a partner that lacks them. From format 5 on |

An undo record is a sequence of steps that run in reverse; `src/store/undo_record.h` lists them.

### Staged batches

Commits do not wait behind the images of compaction, or behind a received image above 4 MiB. Those are
written in pieces of 256 KiB to the start of the next segment, while commits continue in the current
one. Each record that a compacted bucket gains meanwhile is also added to that batch. When either
segment is almost full, or the work is done, the batch gets its header and the log continues after it.
Until then recovery does not see it.

### Compaction

The target size is the larger of 64 MiB and three times the live data. Above the larger of 64 MiB and
twice the live data, the node writes new images of the buckets whose last images are oldest:

| Size of the log | Image bytes per byte of other writes |
| --- | --- |
| Up to the target | 0.5 |
| Above it | 1.5 more for each target size of excess, at most 8; also at least 6.5 MB/s without writes |

If the log is a third above the target and compaction has fallen a 32nd of the target behind that pace, size takes priority
over latency: compaction no longer waits for zero-filled segments, and other writes wait while 8 MiB of
its images are unwritten. The event `log_urgent_compactions` counts these periods.

A segment is released once a durable batch has a retained position at or beyond its end. Two
released segments are kept for reuse, and more while all files stay within 1.5 times the target; beyond ten, one is removed every 16 s. Up
to 640 MiB of removed ones are freed gradually, and `du` does not show them. Provide disk space for five times the live data plus 1 GiB.

### Recovery

Recovery only reads. It validates and applies the retained segments in one pass, while a thread reads the next
one. The two buffers take at most a sixteenth of the memory limit.

| Finding | Result |
| --- | --- |
| An invalid last batch | A torn write; it is dropped |
| An invalid batch followed by a valid header in its segment | Damage |
| A segment that does not end where the next starts | Damage |
| A missing sequence number, or no segment at the retained position | Damage |
| Valid checksums around a malformed record, or a read error | The node refuses to start |

After damage the node logs the reason, starts an empty log of the next generation and renames the
old files to `*.wal.damaged`. It never deletes them; remove them once `pairkv verify` passes.

The log alone cannot detect the loss of its newest part (the last batches, or all of the last
files), because the remainder is a valid older log. The node's other replica covers that case.
