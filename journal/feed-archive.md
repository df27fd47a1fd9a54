# The feed's archive, and restores to a time

Except [on eight nodes](#on-eight-nodes), figures are from a shared 32-core machine with a load average of 5 to 30, and are single runs unless
stated. One catch-up took 13 s in one run and 46 s in another, so they show orders of magnitude.

## Problem
The nodes keep transactions only until a reader acknowledges them. Something must store them through kills,
power losses and full disks, and combine them with a backup. At 300,000 ops/s that is 120,000 transactions
and about 115 MB a second.

## The files
| Question | Rejected | Chosen |
| --- | --- | --- |
| Where is the reader's position? | A separate file: two files to commit atomically | In each block, so one checksum commits both |
| How large is it? | Whole: 200 kB a block, 17 GB a day at one block a second | The buckets that changed. The first block of a segment has all |
| A torn tail | Truncating it: a follower's offset becomes wrong, and damage in the middle would delete good blocks | A restart opens a segment that is named after the last good position, and so hides the tail |
| Damage or a torn tail? | Only the next valid header as the proof of damage, which [missed a lost end](bugs/bug-archive-loses-its-ends.md) | That, and a file with the extent |
| Seeking | An index file | File names, then headers; at most 8,192 blocks |
| Compression | Not tried: the benchmark's values are random, so it could not show a gain | |

The first design let followers read any block with a valid checksum. That needs a deterministic order, but a
restarted reader may deliver the same transactions in another valid one. A follower that had read an unsynced
block would then resume at a position with another meaning. So a *seal* follows each sync, and readers wait for
it. It costs a second sync for each block, at most 10 a second.

A seeded test kills the writer at every step, fails writes and syncs, loses power, and lets a follower read between
all steps. It found one bug. After a failed sync, an empty segment hides the block. The retry deleted and created
that segment again, and a kill in between let the next process adopt a block that never reached the disk. It is
now replaced by a rename.

Damage in the newest segment breaks the chain of positions. A stale position could repeat transactions, and a repeated
`APPEND` corrupts a restore. The archiver at first refused to continue, and now [continues behind a gap](bugs/bug-archive-loses-its-ends.md).

## Restoring
A backup stores each bucket's highest version. A transaction is in the backup if all its parts are at or below
those, which also covers prepared writes that the backup has applied. I first planned two timestamps for each backup
and a comparison of each key's version; the feed then turned out to need no timestamps.

Applying transactions to the new cluster would cost a commit for each, and could not write tokens. The restore
instead groups the changes by bucket (256 MB of buffers, then a temporary file), and merges each bucket with its
backup. The existing restorer and exporter see an ordinary backup.

The rollback compares two replays of the changed buckets, so it scans no cluster, and its dry run needs none.
Version checks would not stop a client from creating a key meanwhile. So it writes, waits for its own writes in the
feed, and compares again: it succeeds only if one point of the serial order has all the earlier values.

| Input | `read` | `read --key` | `export --until` | Dry run | `--apply` | `restore --until` | Most memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One key | 0.07 s | 0.06 s | 0.10 s | 0.07 s | 1.6 s | 0.55 s | 44 MB |
| 6,000 values of 100 kB | 1.6 s | 0.21 s | 1.8 s | 1.1 s | 6.2 s | 3.1 s | 125 MB |
| 20 hashes of 100,000 fields | 0.17 s | 0.04 s | 1.5 s | 2.3 s | 7.5 s | 2.8 s | 84 MB |
| 2M keys, 755,000 transactions (1.6 GB) | 7.3 s | 1.0 s | 6.8 s | 3.9 s | | | 385 MB |
| 2M keys, 1.34M transactions (1.3 GB) | | | | | 18 s | 7.5 s (the backup alone: 1.4 s) | 446 MB |

Later, on 2M accounts (a backup of 1.7 GB) and 639,000 transactions (0.6 GB), with five cores and all files in memory:

| `read` | `read --key` | `export` | `export --until` | `backup create` | `restore` | `restore --until` | A standby's catch-up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1.2 s | 0.2 s | 3.4 s | 6.3 s | 2.3 s (nine cores) | 3.4-5.2 s | 6.5 s, 433 MB | 7.6-9.9 s |

The standby was the slowest for its input, and [came first](standby.md#catching-up).

`read --key` scans its whole time range at 1.5 GB/s, so a day at the peak rate would take two hours. A Bloom filter of
the keys in each segment would help for idle players only.

## What an independent test found
- A gap's position is where the loss begins, so a later `--since` hid it. Blocks now carry the time at which the
  last gap arrived.
- With a slow clock on the backup's host, the chosen backup had transactions from after `--until`. The feed after that
  position is now searched for one that the backup has.
- A rollback could not start if the writes to undo had filled the memory. It now deletes keys, and restores those that
  have grown, before the others. A node counts each field written after a hash's deletion as growth, so a refused chunk is
  repeated with `kHashReplace`.
- `local` became UTC with a POSIX `TZ`, and the tokens of a merged pipeline were listed twice.
- A rollback of 200 MB on nodes of 512 MB overflowed the feed with its own chunks of 64 MiB, and the gap then refused every
  repetition. `import` had the same loop. Both now read the nodes' gauges before each chunk, wait until none is above 25%,
  and write a quarter of the lowest limit. Waiting for the archive alone does not tell how large a chunk may be, so only a
  rollback without the admin's password does that, with 1 MiB. A restore overflowed a retention of 1 MiB, and is now paced by the
  nodes, which refuse its records above half of the retention. That needs no password and no chunks. An import writes like any client, and
  no client's write may wait for the feed, so one without the admin's password can still cause a gap.

## Catching up
The worst gap was in the reader. After a bulk load of 1M accounts it advanced by 1 ms in each 30 ms round, took
700 MB, and ran into gaps for good. Each bucket got a share of the reply in proportion to its backlog. That cut
records, and the reader knew only the time of each bucket's last whole record, so some bucket always held all back.

| Change | Result |
| --- | --- |
| A node sends its oldest records first, each chunk names its next record's time, and the reader pauses whole nodes | The same load, on fewer cores, had no gap and took 108 MB. A backlog of 1.34M transactions took 13 s on two cores |
| Huge pages | 8.0 s to 6.5 s for 400,000 transactions, and 3.9 s to 2.7 s of user time |
| A buffer of 16 MB instead of 64, for fewer cache misses | 15 s instead of 8. With a full buffer only the slowest node sent, and each round has a fixed cost |
| The next request before the merge, a prefetch and a cached time range (`ac8719db`) | 4.6 s against 4.7 s without the early request; reverted |
| A buffer of 192 MB | 4.8 s against 4.7 s |
| With a full buffer, every node sends whose last reply is being delivered | 7.3 s against 8.0 and 9.2 s, which is within the noise. It is meant for the 46 s run above, which had four times the user time, and for many nodes. Neither is measured |

On the shared machine, the most that the free cores could offer was about 55,000 transactions a second,
at which the archiver took 0.51 cores, and the archive's end was 0.36 s old (p99 0.59 s). The best catch-up, of
103,000 a second, is below the peak's 120,000. One thread receives, merges and encodes, and its profile is flat
cache misses: 14% in the heap of ready transactions, 13% in copies, 10% in walks over all buffered transactions and
over 20% in allocations. Next: encode on the writer's thread, and keep a round's records in their reply's buffer.

## On eight nodes
c1072ba in the [reference run](reference-run.md), on a 32-core machine that ran nothing else. The archiver had two cores and the load 20.
The virtual CPUs waited 1-10 s for the host in each run. Every audit was exact. **With the feed on, 300,000 ops/s is missed**: the best goodput was 243,000.

`bench/feed_cost.py --rates 200000 450000 --warm-up 5 --duration 8`, three runs:

| Offered ops/s | Feed | Goodput, thousands | Read p50, ms | Trade p50, ms | Trade p99, ms | Node CPU, us | Archive lag p99, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200,000 | Off | 200 | 1.5, 1.6, 1.7 | 5.8, 6.2, 5.8 | 13, 14, 17 | 41 | |
| | On | 200 | 3.6, 3.5, 3.9 | 16, 17, 18 | 48, 43, 46 | 41 | 0.57, 0.54, 0.55 |
| 450,000 | Off | 222, 205, 195 | 72, 1,180, 1,679 | 893, 1,303, 1,720 | 2,500 | 25, 26, 27 | |
| | On | 126, 126, 137 | 2,023, 2,073, 1,966 | 2,056, 2,130, 2,007 | 2,500 | 35, 36, 33 | 0.93, 0.87, 0.61 |

A busy node spins, so only the saturated rows show the CPU cost. Their goodput is no capacity, because [calls queued for seconds](newest-first.md#on-eight-nodes).
One archiver reported a gap 0.6 s after its start. The script had just deleted the previous phase's archive with the feed still on, which is the probable cause.

`bench/feed.py --duration 20 --warm-up 5 --kill-interval 0 --points 3`, one run for each rate, with a backup at 1,000 MB/s for each node halfway through:

| Offered ops/s | Goodput, thousands | Late trades | Trade p50; p99, ms | Archive lag p50; p99; max, s | Archiver: cores; MiB | Archived in 25 s |
| --- | --- | --- | --- | --- | --- | --- |
| 300,000 | 243 | 21% | 50; 2,500 | 0.28; 0.63; 0.72 | 0.55; 167 | 2.3 GB |
| 250,000 | 226 | 12% | 51; 2,500 | 0.28; 0.56; 0.63 | 0.47; 175 | 2.2 GB |
| 200,000 | 193 | 8.4% | 14; 242 | 0.27; 0.82; 0.95 | 0.39; 201 | 1.9 GB |

Each time, the first backup and the feed equalled the cluster, and assets were conserved at all three points. The nodes were the limit, not the archiver.

## Faults
`bench/feed.py --nodes 4 --accounts 100000 --clients 100 --rate 30000 --duration 62 --faults
kill,pause,partition,empty-disk`, before the changes above: the archiver was killed 10 times, the first backup and
the feed equalled the cluster, and coins and items were conserved at 100 random points. The archive's end was at most
1.6 s old.
After all changes, 10,000 accounts at 8,000 ops/s gave the same results, with at most 1.8 s.
