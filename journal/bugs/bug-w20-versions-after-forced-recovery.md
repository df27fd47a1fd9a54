# W20: versions decreased after a forced recovery

**Found by** independent tests of backups, of transactions and of the operator's tools.

## In a restored cluster: fixed

A key's version went from 471,197,670,741 to 137,438,953,474. A restore adds an offset to all versions,
which only the bucket itself stored. A bucket that restarts empty continues at `epoch << 36` without it.

Nodes now report the offset, and the controller stores it. A forced recovery skips `(offset >> 36) + 1`
epochs, so the new index exceeds the old index plus the offset. Putting the offset into the route and the
marker would have changed both formats for the same result.

The first version reported once a second. One of the two original cases erased both disks sooner, and
still failed. A node now also reports when a restore begins in a bucket.

`test_forced_recovery_of_a_restored_cluster_raises_the_versions` fails at 22c595e. The original cases now
go from 367,363,114,125 to 618,475,290,626, and from 251,189,174,969 to 412,316,860,418.

## Beside nodes of 0.1.3: fixed at the second attempt

In a bucket that was once recovered by force, 0.2.0 and later report at least `epoch << 36` for every
key, and 0.1.3 reports the stored version. If the primary changes from a new node to an old one, the version
of a key that has not been written since the recovery decreases. A check then fails; none passes wrongly.

| Option | Why not |
| --- | --- |
| Apply the minimum only from format 3 on | A recovery at format 2 would repeat versions, so a check could pass wrongly. That is the planted bug `kForcedEpochKeepsVersions`. And 0.2.0, which also runs at format 2, would then disagree in the same way |
| Apply it only to recoveries that a new node made | The marker and the image of format 2 do not say which release made them |
| Never make an old node the primary again | After a failure it may be the only holder |

Two released programs report different versions for the same bytes, so no third can agree with both, and the case was
left open. But a third can change the bytes. Below format 3, a primary now stores a higher version before it reveals a
key that is under the minimum. It does so with an entry that sets the key's expiry time to its present value, which every release
reads, and the reply waits for its commit as it does for an expiry.

**Cost:** one commit at the first use of each such key, only during an upgrade from 0.1.3. A version that a node of 0.2.0
has reported can still fall on one of 0.1.3; no code of this release runs in that case.

`test_version_in_a_recovered_bucket_does_not_decrease_during_an_upgrade` shows 2, 274,877,906,944, 2 with 1bfedc5.
