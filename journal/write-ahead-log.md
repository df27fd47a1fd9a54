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
