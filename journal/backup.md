# Backups of a serving cluster

## Problem

The only backup stopped the whole cluster. Two `SCAN` exports during trading were off by +45 and -3
coins, and the loss of etcd stranded intact disks. A backup has to hold one state of 16,384
independently ordered logs, without a clock and without stopping writes, while some pair is nearly
always failing over.

"Every trade is wholly in or out" is too weak. If a player buys a sword in one transaction and gives it
away in the next, a backup with only the second has duplicated it. The second may run through another
client and share no bucket with the first.

## The cut

| Option | Verdict |
| --- | --- |
| A snapshot of each bucket at its own time, plus the prepared transactions | Wrong. It is the planted bug `cut_without_hold`, which the 22nd seed catches |
| Chandy-Lamport: a backup number on every message | Not built. It covers only causality that passes through our messages. RESP clients, clients of 0.1.3 and the application's own channels carry no number |
| Timestamps, with a wait for the clock error | Trusts a clock |
| Log shipping, and a search for a closed prefix afterwards | Not built. The logs do not record reads, nor that one write returned before another started |
| Lock every key, or refuse writes | Stops writes for the whole read |
| **Delay commits until every node has a snapshot** | Chosen |

Some delay is unavoidable. Let node X take its snapshot before node Y. If X acknowledges a write in
between, its client can write to Y before Y's snapshot, and no message tells Y so. So X must not
acknowledge until it knows that Y is done. One round trip to the slowest node is the minimum.

The hold is a flag in the replicator that keeps batches from leaving. To the rest of the system it is
a network delay, which it already tolerates, so the transaction layer has no hook. Requests keep
executing.

### Why it is right

Call an entry *early* if it precedes its bucket's snapshot, and *late* otherwise. Let T be the instant
at which the command has all replies to the hold, just before it sends the first release.

1. **No late entry commits before T.** It has not reached the backup. A partial vote needs the backup's
   sync, so that path is held too. A view change could commit it, but then the epoch has changed, and
   the bucket is not confirmed.
2. **Every early entry was appended before T, and commits.** The confirmation waits for lazy entries
   too. It also proves that no later epoch had begun, so a replaced primary's snapshot never counts.
3. Every message and reply that reveals an entry waits for its commit. So whatever caused an early
   entry, through any channel, was committed before T, and is early.

The snapshots are therefore a state that a power loss at T could leave, with all uncommitted early
entries surviving. The command decides the prepared writes as a recovery would.

| Case | Why it holds |
| --- | --- |
| The home's decision is early | It followed the votes, so all prepares are early. They are applied, with the home's results for a token |
| The decision is late | No participant learned it before T, so no commit entry is early. The prepares are dropped, and nobody was acknowledged before T |
| The home has forgotten its decision | It did so after every participant's lazy commit entry was durable, so those are early |
| One round, all prepares early | It can no longer abort, and the client may have returned. It is applied although no bucket knows the outcome |
| One round, a prepare is late | It had not committed at T, so no bucket has an outcome. It is dropped |
| A lazy commit entry is late, and a reader saw its value | The decision was committed, so it is early, and the prepared write is applied |
| A write depends on a provisional read | It checks the version in that bucket, after the entry that it read |

Timers only end attempts. A node reports whether its hold was still in force at the release, so a
suspended command with a frozen clock cannot make a bad cut count.

A backup is not always a prefix of the serial order. A merged RESP pipeline validates a read without a
lock, so a later write of that key can be in the backup while the pipeline is not. The pipeline had not
returned, and a power loss would abort it in the same way.

### What the checks catch

`LedgerLoad` appends call IDs to ledgers, so a backup shows exactly which calls it has, and each result
says what the call saw. Seeds are of the first 700, at the time of writing.

| Planted bug | Caught by |
| --- | --- |
| No hold; a release before all snapshots | Seed 22, and a scenario |
| No copy-on-write; a delta from another copy's cursor | Seed 22 |
| Decisions ignored; a one-round commit applied without all prepares | Seed 22 |
| A hold that timed out counts; no confirmation; prepared one-round commits dropped | No seed. One scenario each |
| A restore without a version offset; three rules of the recovery from disks | `RestoreScenario` |

My first random check did **not** catch the missing hold in 700 seeds. The snapshots were at most 3 ms
apart, less than one commit takes. Extra latency of up to 40 ms on the command's host fixed the check.
Real nodes on one machine have the same blind spot, so a passing audit there says little about the hold.

A review found that the command applied a prepared write by other rules than a node. Merged RESP blocks
store only selected results, and that selection was in `BucketState`, above the `KeyTable::Apply` that the
command calls. After a restore, a replay of such a block returned another operation's result. `LedgerLoad`
sends no merged blocks, so no seed could see it. Every rule of a mutation is now in `KeyTable::Apply`.

### What it costs

On 20 modelled nodes the first design looked finished: 9 holds for 8 backups, and no visible change in
late trades. On 200 it failed. Each row is 7 s of `pairkv_latency_model --only-trades --nodes 200
--accounts 40000000 --backup-interval 2`, seed 1, with about 419,000 trades. Every host stalls 1.5% of
the time, and the controller is still moving hot buckets.

| Design | Backups finished | Holds | Late trades above the run without backups |
| --- | --- | --- | --- |
| All nodes list their buckets within 25 ms; a node releases itself after 50 ms | 0 | 5 | About 440 |
| Within 50 ms; after 100 ms | 2 | 11 | About 1,370 |
| Also a stable map, and dropped copies kept | 1, in 6.2 s | 4 | About 280 |

A minute of the main job has 3.6M trades, so 0.01% allows 360 late ones for each backup. The last row is
just within that, on one seed and without faults. Its two changes were measured only together. The
second row's two backups needed 4 and 2 holds, so the gain for each backup is smaller than the totals
suggest: about 70 late trades for each hold instead of 125.

- I had assumed that a fast first round predicts a fast hold. Stalls are independent, so the test only
  delayed the backup. The node's timer has to cover two maxima over all nodes: the slowest reply, and
  its own release.
- Any epoch change fails a cut. An attempt now ends at the first reply with another map version, which
  avoids the hold or shortens it to one round trip. After 10 s it no longer does, so constant changes
  cannot starve it.
- A bucket that moved during the read took its snapshot with it, and needed another cut. The node now
  keeps a dropped copy until the cut ends.
- Not built: tolerating an epoch change inside the hold. The view change would have to be held too,
  and so would nodes that are not yet primaries.

One earlier 200-node run, on the client of 0.1.3 and with the first design, had not ended after three
times the usual time and held 17 GB, with the clients' queues busy. I stopped it. It did not recur with
the rewritten client, and I did not find its cause.

Real processes: 8 nodes at 1,500 ops/s each, on a shared 32-core machine with a load average of 55-70.

| Series | Without backups | With backups |
| --- | --- | --- |
| 3 x 30 s, 72,000 trades each; one full and five incremental backups | 0, 0, 0 late | **79, 34**, 0 |
| 3 x 20 s, 48,000 trades each; six incremental backups | 0, 0, 0 | 0, 0, 0 |
| The same with one full backup | | 0, 0, 0 |
| 85 s, 8M accounts, 204,000 trades; one full and two incremental backups | | 0 |

The first series also deleted 1.4 GB from tmpfs during each warm-up. I do not know whether that or the
other load on the machine made those trades late. Holds lasted 3-12 ms, once 32 ms.

## Surviving a failover

A replicated snapshot (a log entry, and old values in images) would survive one, but it needs a new
format, and a log-only backup has no state to snapshot. Instead nothing is replicated, and the command
takes another cut. What it has already read is the base of that cut, exactly as the previous backup is
the base of the first. So one mechanism gives both increments and retries.

## Finding what changed

| Option | Verdict |
| --- | --- |
| Scan for versions above the last backup's index | Not built. It misses deletions, and prepared writes get an older version than their commit. After a forced recovery or a rollback of all files, equal indexes hide different data. It also reads every record each minute |
| **A list of changed keys in the primary's memory, with a random ID** | Chosen. A cursor is valid only for the same copy in the same process, so history cannot fork under it |

The list is lost in a failover, so the command compares a whole bucket with its stored chain, and still
stores only the difference. Each snapshot carries the node's record count and byte count, which every
read of a chain checks. That check is what catches the two planted bugs of the snapshot.

Manifests are incremental too. A full one has 620 kB for 16,384 buckets, which would dominate the
backups of a small cluster. A backup without changes stores 155 bytes.

## Restore

Restored keys need versions that no client holds, including those that the original issues after the
backup. Raising the log index was the obvious way, but log suffixes count one index for each entry.
Instead each bucket stores an offset in a hidden record, and adds it to the versions that clients see.
It needs no new entry or image field, and a forced recovery still raises versions. The offset is random,
because the same backup may be restored twice.

That record also names the backup, so a node accepts records only into an empty bucket or from the same
restore. It never overwrites a key, and ignores records after completion, so a delayed duplicate is
harmless.

One thread restored 350 MB in 1.9-2.6 s, against 1.3 s for the benchmark's load, and was CPU-bound.
With four, 8M accounts took 9.6, 7.6 and 7.7 s, against 7.7 and 7.3 s for the load. About 1.1 s of that
reads the whole backup first. I kept it: damage that is found halfway leaves a cluster that must be
deleted.

## Recovery from disks

The greatest position of each bucket has every acknowledged write, as after a restart of all nodes. The
hard part is to know that no greater one is missing. Two equal copies are no proof: they may be the
source and the target of an epoch that was never activated, while the other holder went on with a fourth
node. But an active epoch leaves its marker on two disks, so with at most one disk missing it cannot be
overlooked. With two missing, nothing is proven, and the command says so for every bucket.

The first version ignored log-only copies, which were added while I wrote it. Its own seeds found that
as soon as failover became fast enough to happen between the kills of two nodes. Afterwards 1,500 seeds
passed with all disks, and 1,500 with one missing.

## Export and import

Testing UTF-8 by letting the JSON library replace invalid bytes made the export of 350 MB of binary
values take 19.5 s. A validator that stops at the first invalid byte made it 2.9 s.

An import writes its source to a temporary file first. Two passes over Redis would also name the
unsupported keys in advance, but not a hash that turns out too large, and a pipe cannot be read twice.

## The steps of a cut, as built

1. The command asks every node for its primary buckets, until all buckets answer within
   `--max-hold-ms` (50). For up to 10 s it also waits until no bucket is changing its epoch. After a failed
   attempt, the nodes finish no planned move until the cut is taken, for at most 5 s of every 10 s.
2. Each node takes a copy-on-write snapshot of those buckets. It keeps executing requests, but sends
   no further entries to its backups, so nothing commits.
3. When every bucket has a snapshot, the command releases the nodes. If that takes longer than
   `--max-hold-ms`, it repeats the cut. A node that gets no release resumes after twice that time.
4. A snapshot counts once its entries are synced on both members and the backup has confirmed its epoch.
5. The command reads from all primaries at once, at up to `--node-rate-mb` (50) MB/s from each. If one
   fails, it takes another cut, and reads only the changes and that node's buckets.
6. A prepared write is applied if the cut has its commit decision, or all prepares of a one-round commit.

## The proof of a recovery, as built

A disk is *defective* if its log is missing or damaged, if that ends before its node's last known start
or clean stop, or if it is a copy that was not made after a clean stop. Without an original directory, every copy is
defective. In place of etcd, the command reads
the file `last-map`, which each node rewrites within about a second of any node's start or removal.
If that fails, as on a full disk, the node tries again every second.
A node of 0.2.0 has no such file, so its disk is defective unless the node stopped cleanly.

| Defective disks | Complete up to that time |
| --- | --- |
| None | Every bucket with two copies |
| One | Every bucket whose latest epoch is on two disks. The others are current too, unless their only disk is an old copy |
| Two or more | None: any bucket may have moved to those disks |

A bucket is always in doubt if each of its last two holders is defective or removed, or has restarted since
the bucket last served. All are if a directory has run in a copy of the cluster, or in a history that a restore replaced.

## Figures of 0.2.1

8M accounts (16M keys, 7.05 GB) on 8 nodes of one shared 32-core machine, with 16,384 buckets and the
backup on tmpfs. The backups ran during `pairkv bench --rate 12000`, the main job's rate for each node.
The time of the second backup omits its check of the first one's files, which reads as much as `verify`.

| Operation | Time | Stored |
| --- | --- | --- |
| First backup | 25.9 s | 7.05 GB |
| Backup one minute after the previous one | 1.0 s | 222 MB |
| `verify --backup N` | 1.2 s | |
| `restore`, three runs | 9.6, 7.6, 7.7 s | |
| For comparison, `pairkv bench --phase load`, alternating with those | 7.7, 7.3 s | |
| `export` | 38 s | 10.0 GB |
| `recover`, with 2.1 GB of memory | 88 s | 7.05 GB |

None of that run's 204,000 trades was late. With 200,000 accounts on each node, 113 of 502,000 trades were
late in nine runs with backups. All of those were in three of the runs, for an unknown cause.

A hold lasts longer in a large cluster. In `pairkv_latency_model --only-trades --nodes 200 --accounts
40000000 --duration 7 --backup-interval 2` (one seed, no faults), a backup needed four holds and made about
280 more trades late. At one backup a minute that is 0.008% of the main job's trades. This has not been
measured on 200 machines.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### What a restore keeps

| Item | After the restore |
| --- | --- |
| Strings and hashes | The same bytes |
| TTLs | The same expiry time, so a key that has expired since is absent |
| Tokens | The same outcomes, and at least the retention that was left at the backup |
| Versions | New, from a random point 2^36 to 2^37 above the backup's highest. A version of the original cannot pass a check until one of its buckets has had 2^36 more writes. After that, and for a version of another restore, the chance is 2^-36 |

A restore reads and checks the whole backup before it writes. It refuses a cluster with any key or
token, except its own from an interrupted run. From its first record until the end of the restore, a bucket
refuses writes with `-TRYAGAIN`. Repeating a completed restore succeeds only while no bucket has had a
write, an expiry or a failover since. If the directory has a newer backup by then, add the `--backup`
that the error names.

A resumed restore sends every record again, and the nodes write those that they lack. Until it has ended,
`backup create` fails, and `backup recover` reports its unfinished buckets as unproven.

| A restore stops if | Then |
| --- | --- |
| A node reaches the memory at which it refuses growth | Raise the memory limits and repeat the command, or use a new cluster with more nodes |
| A bucket reaches its limit | Use a new cluster with as many buckets as the backup has |
| A bucket is lost and recovered by force | Repeat the command before a client writes to it: the recovery unlocks the bucket |

### Figures

8M accounts (7.05 GB) on 8 nodes of one shared 32-core machine, with the backup on tmpfs, during
`pairkv bench --rate 12000`. The journal has the effect on trades.

| First backup | One minute later | `verify --backup N` | `restore` | `export` | `recover` |
| --- | --- | --- | --- | --- | --- |
| 25.9 s | 1.0 s, 222 MB | 1.2 s | 7.6 to 9.6 s | 38 s | 88 s, 2.1 GB of memory |
