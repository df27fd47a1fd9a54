# W16: the only surviving disk serves without an acknowledged write

[A later design](../operator-confirmation.md) replaces what this entry says of the remaining cases, and their expected failures.

Fixed while the machine has not restarted. One case remains, and no fix for it is known.

## Who found it, and how it showed

The first audit saw the class, and an independent test of disks showed it on real processes. Both
holders are killed, and one loses its disk. On the other, one byte of the last batch is inverted, or
the block device is rolled back. The bucket served the older value, with health `ok`.

## Cause

A damaged last batch looks like a torn write, and a rolled-back disk like one that lost power earlier.
The position in etcd lags by a second, or by a whole outage of the controllers.

## Fix

Two new pieces of evidence:

1. **The synced position in shared memory.** After each sync, and before any acknowledgement, the node
   writes 16 bytes to `/dev/shm`. A log of the same incarnation that ends earlier is reported like one
   that ends before its clean stop, so controllers of 0.2.0 and `backup recover` refuse it too. This is
   exact for every kind of damage and rollback, until the machine or container restarts.
2. **An empty batch after the last one.** The idle probe wrote zeros there twice a second. It now writes
   a valid header, which proves that the batch before it was durable. That survives a power loss, and
   older programs read it as an ordinary batch.

The first version removed the shared memory at a clean stop. An independent test of the fix then rolled the
disk back after a SIGTERM, which also takes `clean-stop` back, and read the old value. The object now stays.

Only equal incarnations are compared. Otherwise a snapshot of a whole stopped cluster, which may be
restored, would count as old.

## What cannot be fixed

[old-disks.md](../old-disks.md) has the argument. After a restart of the machine, a disk that was rolled
back to time t and a disk that lost power at t have the same bytes, and so has etcd if it stored nothing
since. The second must serve. Likewise for a batch that is damaged and was the last write before a
power loss. Telling them apart needs a third durable record before each acknowledgement.

| Option, not built | Why not |
| --- | --- |
| Acknowledge only after a second write behind the batch | Two syncs in sequence for every commit, and it does nothing for a rollback |
| Distrust every disk with a torn last batch | A power loss under load could then lose every bucket |
| A memory-mapped file in the data directory | A rollback takes it along, and a store to it can block the event loop on a stalled disk |
| Distrust every crashed disk after a reboot, unless the other holder confirms it | See below |
| Partners remember positions | It lags, and a power loss of the cluster erases it |

A second review questioned "must serve", since a fix may cost availability. The two runs are equal, so any rule treats
them alike, and the only alternative is to declare both lost. That is no delay: no further evidence can arrive, so the bucket
stays lost until an operator accepts data loss, and then serves the same bytes. It would make a bucket with an intact
copy lost, which is [W17](bug-w17-intact-disks-count-as-lost.md), in order to label one whose two copies were both
destroyed. It would not even close the case. Two rolled-back disks confirm each other, so the rule would have to
declare every bucket lost after every power loss.

## Cost

One `pwrite` to memory for each sync. Each data directory leaves one page in
`/dev/shm`, [up to a limit](bug-shared-memory-files-accumulate.md). Damage to an idle log's last batch now sets the whole log aside, as all other damage does.

## Tests

`test_only_disk_is_refused_without_its_last_write` in `tests/integration/test_disk_evidence.py`: with
0.2.0 the bucket served in both cases. `tests/unit/persistence/last_batch_test.cc` covers the empty
batch. `test_known_issues_disks.py` shows the remaining case.
