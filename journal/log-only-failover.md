# Failover to a log-only backup

## Problem

At `34557e2` a bucket served only after its whole image had reached a new backup. On 40 four-core
machines that caused 91% of the late trades: about 300 per fault with 200,000 accounts per node, and
1,600 with five times the data. Three rounds of tuning the copy (windows, priorities, copying before
the verdict) had stopped gaining. [view-change.md](view-change.md) had rejected "activate first, copy
behind", because a crash of the survivor "leaves acknowledged writes on a node that cannot serve them
and a stale base on another". That was the wrong conclusion from a true statement: the two parts
together are a complete copy, as in Harp. The work is in keeping them joinable.

A fails, B survives, C is the new backup. [docs/internals.md](../docs/internals.md#failover) has the result.

## The hard part: A's unacknowledged entries

A primary applies an entry before its backup has it. If B is lost, A must go back to a position that
C's suffix continues. I first took this for the rare path, which may be slow. It is not rare: a paused
primary executes its queued requests when it resumes, before it learns the new route, so under load
many of its buckets have diverged whenever it returns. The same operation decides whether a wrong
suspicion is cheap.

| Option | Cost | Verdict |
| --- | --- | --- |
| Rebuild the bucket from the log on disk, and let compaction wait until an image is stable | Nothing on the write path. A scan of 1.3 GB per return, an asynchronous reader, and a base with a permanent tail pins the log | Not built |
| B sends the current records of the keys that A changed | A second mechanism, which does nothing when B is gone | Not built |
| Send an image for each diverged bucket | By arithmetic a quarter of the node's data for each wrong suspicion, and still no answer when B is gone | Not built |
| **Undo records in memory, rebuilt at replay** | One copy of each overwritten value | Built. One mechanism serves the recovery, the wrong suspicion and the later return |

An undo record holds inverse mutations, not the old record: an `HSET` on a 4 MiB hash or an `APPEND`
would otherwise copy all of it. The log does not store undo records. It stores, with each entry, how
many earlier entries are still revocable (two bytes), and the replay computes them again. Two records
do hold them: the trailer of a compaction image, and a rollback. I first let a rollback name only a
position. Then a node whose memory had an undo record that its log could not rebuild would have
written a log that it cannot replay, so the record is self-contained.

The entries and undo records that are not stable live in one queue for each link, chained by bucket.
A queue for each bucket is simpler, but costs two or three cache misses per write on both members, and
retains each bucket's last write until a sweep.

## Where the suffix starts

It must start at a position that A has synced. A primary knows that from its acknowledgements. A backup
does not, so each batch now carries the sequence of the last stable batch. Three traps, each found by
reasoning before the code existed, and then kept as a mutation of the model or a planted bug:

- An acknowledgement of a batch without a sync proves nothing, since lazy entries ride on reads.
- A restarted backup acknowledged sync batches for a process that no longer existed. That is the
  [half-applied trade](half-applied-trade-checks.md) again, now as a wrong start position. So a batch
  names the backup's incarnation, and any other process answers `BackupRestarted`.
- A restarted primary numbers its batches from 1, and would trim the queue of its predecessor, whose
  buckets the backup may not have fenced yet. The backup keeps one queue for each incarnation.

## Recovery without B

My first design made C the source, and A the target of its suffix: the same message as a return. It
fails when A is *ahead* of C, which happens when a return had begun and brought A entries that C never
received. Those are not A's own, so it cannot take them back. Making every received entry revocable,
and shipping undo records with images, would fix that at a high price.

Instead A is the source, and first takes C's suffix if C's position is greater. That is the existing
rule for two restarted holders. The epoch then uses a whole image, and so does any source that has
restarted. I had wanted a log-only backup there too, and found a sequence in which the base holds a
marker that its restarted source lost. With the restriction, everything irrevocable on a base came from
the process that offers it.

## The upgrade

A base must have logged revocable entries, which a node does once it has marked its log as format 3.
The cluster's format becomes active only after every node has done so. Two holes remained. An old
epoch's link may have been trimmed by the old rules, so it offers no base until one batch of the new
form is stable. And the marker of an epoch that began under format 2 is irrevocable, so the format
rises only while no epoch is inactive.

Old clients decode routes, and reject an unknown field. The base is therefore a conditional field that
clients never get. The default encoding includes it, because a node that adopted a route without it
would delete a needed copy.

## Checks

`model/failover.pml` was written before the code. It has lazy entries, restarts, a lost disk, late
routes and copies, a return with uncommitted entries, and the recovery. After every step that changes a
disk it asserts that the loss of either holder's disk would lose nothing. Transactions enter only
through the one property that their models assume: an entry that both members have synced survives,
and a dropped one never returns.

| Nodes | Epochs | Writes | Restarts | States | Result |
| --- | --- | --- | --- | --- | --- |
| 3 | 3 | 1 | 1 | 1.7M | No violation; runs in CI |
| 4 | 3 | 1 | 1 | 21M | No violation (hash compaction) |
| 3 | 3 | 2 | 2 | 48M | No violation (hash compaction) |
| 3 | 4 | 1 | 1 | 86M | No violation (hash compaction) |

[early-epochs.md](early-epochs.md) extends it. Each of its mutations gives a counterexample. One more, which let a needed copy be replaced by a
suffix, gave none: such a copy always continues the suffix unless its disk was lost. The code keeps
that rule as a defence.

The first 600 simulator seeds found one bug, in what the model leaves out. The controller reads a
node's inventory at its registration. A log-only holder that restarted, and then got its image, still
counted as log-only there, and the bucket had no source.

Random seeds catch all eight planted bugs of this design by seed 103. Two of them at first survived their scenarios. The scenarios held the image's frames and released
them when they healed the network, so the dead survivor's image arrived after all. They now drop them.

## Measurements

40 four-core machines, 200,000 accounts and 1,500 ops/s per node, 16 partners. One run of `0b2669c`,
which has only this change to the failover; the first column is from the problem above.

| Median (worst) | `34557e2` | `0b2669c` |
| --- | --- | --- |
| Verdict to the last bucket | 170-510 ms | 35 (57) ms |
| Late trades of a kill or an empty disk | About 300 | 0 (12) |
| Late trades of a pause or a partition | About 300 | 264 (284) |
| Writes resume after a kill | | 61 (85) ms |
| p99 of single keys during the images, and during a refill | | 17 (21) ms, as without a fault |
| Until the last image | 0.5 s | 4.5 (5.8) s |
| Until a paused node has its buckets back | | 0.8 (1.2) s |

The silent faults gained almost nothing, because their verdict still took 177 ms: the old copies had
started during that time. I had expected the two changes to add up, but each is worth little without
the other.

The images were too slow. Bursts of 256 KiB with an equal pause gave 8 MB/s per source, half of my
estimate, because a burst ends only when its last image is synced. Partners times the window was 45 to
80 s against a limit of 40. The pause is now gone, and a burst has 384 KiB.

On ten local processes, two killed nodes that restarted after 10 s took 325 buckets back without one
image. Ten of those buckets rolled back.

## What was removed

| Mechanism | Why it no longer pays |
| --- | --- |
| Copies during the probe timeout, and a failover that continues a move's image | They hid part of an image that no request waits for now |
| The busiest bucket first | The same |
| The search of a link's unacknowledged batches for a role swap | The queue above has those entries |

`34557e2` has all three.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Terms

When a member of a pair fails, its buckets serve again after one write to etcd and one round trip,
whatever they hold. The new backup starts with only the end of the log, and the rest follows in the
background. controller.md says how a failure is detected.

| Term | Meaning |
| --- | --- |
| Epoch | A numbered period in which one pair serves a bucket. Its *marker* is its first log entry |
| Holders | The last pair whose epoch was activated |
| Source, target | The member of a new epoch that has the bucket, and the one that receives it |
| Image | A snapshot of a bucket: values, locks, prepared writes, decisions and request results |
| Stable | Synced on both members |
| Suffix | The entries of a bucket's log after some position |
| Log-only backup | A backup that stores a suffix and no image. It syncs, acknowledges and confirms like any other |
| Early backup | The log-only backup of an epoch that may serve before its activation |
| Base | The failed member. Its copy and the suffix together are a complete copy |
| Preimage | The whole value of a key before a write that changes only a part of it |
| Spare copy | A complete copy on another node that the suffix also continues, such as that of a replaced backup whose image had just arrived |

### The steps

A fails, B survives, and C is the new backup.

```mermaid
sequenceDiagram
    participant K as Controller
    participant A as A (failed)
    participant B as B (survivor)
    participant C as C (new backup)
    K->>B: epoch e+1 is stored, with C as its early backup
    Note over B: stops acting in epoch e,<br/>appends the marker
    B->>C: suffix from the last stable position
    C-->>B: synced
    Note over B,C: the bucket serves on two machines
    B->>K: ready, with A as the base
    K->>B: the activation is stored: B and C are the holders
    B->>C: image, paced
    C->>K: complete and synced
    Note over A: keeps its copy until it returns,<br/>for at most 5 minutes
```

Every operation needs both members, so B alone ends epoch e. No write is ever acknowledged on one
machine.

Only the first epoch of a failover serves before its activation. Since the controller cannot know
whether it did, any source other than B must first take C's entries. Every other epoch waits for its
activation, which is a second write to etcd.

### Why one lost disk loses nothing

```
                     last stable position      marker e+1
                              |                    |
A, the base       ============|====xxxx            |             x: never reached B
B, the primary    ============|====================|=========>
C, log-only                   |====================|=========>
```

Until C has its image, B is one complete copy, and A with C's suffix is another.

| Rule | Reason |
| --- | --- |
| Both members keep the entries that are not known to be stable | The survivor's suffix must start at a position that the base has |
| A primary keeps an *undo record* for each such entry, also across restarts and compaction | As the base it must take back the entries that its backup never received, because the next epoch may have reported them as not applied |
| A batch names the backup's process, and no other acknowledges it | A restarted backup may lack what it acknowledged from memory |
| The channels between two nodes join one process of each | A replaced process may still run, and its successor must not take its acknowledgements |
| The base keeps its copy while the backup is log-only | It is half of the second copy |
| A node keeps and reports a spare copy for as long | The base may have lost its disk |
| Only a holder that has not restarted starts a log-only backup | Any other source sends the whole image before the bucket serves |
| That holder has missed no epoch since the route got a base | The base may have been that epoch's source, and copied a marker that the holder's log lacks |

### A second failure

| While C is log-only | What happens | The bucket |
| --- | --- | --- |
| C fails | The next target gets the suffix from the same position | Serves after another failover |
| B fails or loses its links, and A is reachable | A takes C's suffix, and sends a new backup the image | Serves after that copy, or when B answers again |
| B restarts with its disk | B takes C's suffix, and sends the image | Serves after that copy |
| B and A are both down | | Refuses until either returns with its disk |
| B and C are both down | | Refuses until both return, or for 10 s after either returns with a proven log. C also needs A |
| A loses its disk | The image arrives as usual | Keeps serving |
| A and B lose their disks | A spare copy takes C's suffix | Is lost if there is none. A forced recovery keeps C's writes |
| B and C lose their disks | | Is lost |

`pairkv status` counts the buckets that await an image, and `pairkv admin safe-to-stop` refuses for
their nodes.

### Recovery from the suffix alone

C's suffix determines the whole value of each key that B and C have written.
An append, or a change of a hash field or a TTL, carries the key's preimage unless the suffix has it.
B also starts the epoch with its prepared writes, and the values that were being changed when A failed.
If those exceed 2 MiB in a bucket, C gets the image before that bucket serves.

| Preimages of one write | The write |
| --- | --- |
| Up to 128 bytes | Runs at once |
| Up to 1 MiB | Waits while they and the link's queue exceed 1 MiB, or while suffixes have used half of their limit |
| Larger | Waits for the image, and may time out |

`admin recover-bucket` and `backup recover` apply the suffix to the greatest complete copy, or to an empty bucket.
They skip a partial write without a preimage, so no key gets a value that it never had.

### A node that returns

The primary keeps the entries that the base lacks. When the base answers again, it takes back its
unacknowledged entries, receives the others, and becomes a member again in a new epoch. A wrong
suspicion therefore costs two epochs and almost no bytes.

A bucket is sent whole instead if its changes exceed half of its size, if it has entered another
epoch meanwhile, or if the node was away for more than 5 minutes, was drained or lost its disk.

If both members restart, the one with the longer log sends its image, which must fit beside the other's copy. For a bucket above a 16th of the
memory limit it sends only the missing entries, if they are below a 32nd of the bucket.
