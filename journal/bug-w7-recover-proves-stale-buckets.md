# W7: `backup recover` called stale buckets proven

Found by an independent test of backups. The project's own records had two of the cases (1.6, 1.9).

## How it showed

| Input | Result at 22c595e |
| --- | --- |
| Two former holders kept their copies; the two last holders lost their disks and restarted empty | Exit 0, and 200 of 200 keys stale |
| One disk missing, and one a copy of a running node | The stale bucket was not among those named |
| Two of three copied directories without their newest log files | Exit 0, and 70 of 200 keys stale |

## Cause

The proof says that an acknowledged write is on two disks, so fewer than two bad disks cannot hide it. But
the command counted only a missing or damaged log as bad. A node gets the rest of that knowledge from etcd,
which is gone when this command is needed.

## Fix

Each node writes `last-map`: the ID of its files and the whole map, again after any node's start.
`RecoveryProof` counts a disk as defective if

- its log ends before its `clean-stop`, or before an incarnation that any stored map has, or
- it has no clean stop, and its files are not those with which the node started.

A node that restarted with an empty or old disk has a whole log again, but it has stored the routes of that
moment. So a bucket is also unproven if both holders of the newest route are defective or have restarted,
and no disk has a later marker. The stored map also corrects too low a `--nodes` and the bucket count.

If a directory has a clean stop and no map, as 22c595e leaves it, every bucket needs its latest epoch on two
disks.

## Options that I rejected by reasoning

- Counting each log that once started empty as missing: every cluster that has had two disks replaced
  would be unproven for ever. Excusing a refilled disk is unsound, because other buckets refill it while
  the lost ones stay lost.
- Only requiring the latest epoch on two disks: two copies of running nodes satisfy that, and so do two
  holders that restarted from such copies.
- Replacing `last-map` by a rename: the temporary file would vanish under a tool that copies the
  directory. A checksum suffices, because a torn file only proves less.

## Cost

One file write and two syncs on a second thread, at most once a second, after a node's start. A copied
directory of a crashed node, and any directory of a crashed 22c595e node, now counts as defective even if it
is whole. Two of those need `--accept-unproven`.

## What cannot be fixed

Copies of all directories from an earlier clean stop equal, byte for byte, the correct input of a recovery
right after that stop, which must be proven. The same holds for a rollback of the devices and a power
loss. No function of the directories can tell them apart.
`test_recover_doubts_old_copies_of_all_directories` is the expected failure. One directory from a later
start is enough to expose the others.

## Tests

`tests/integration/test_backup_proofs.py`: all seven cases of a stale input fail with 22c595e and pass
now. Another test checks that a cluster whose disks were all replaced is still proven. The three original
reproductions now get exit 1 with every bucket named.

## Two bugs of the first fix

An independent test of the fix found that it mishandled removed nodes.

- A removal did not rewrite `last-map`, so two drained and removed nodes counted as missing disks, and
  nothing was proven. It now does: `test_recover_does_not_miss_drained_and_removed_nodes`.
- A removed holder had no defect and no restart, so it passed for intact, and the other holder's old copy
  was proven. A holder whose log was not read now counts as lost: `RecoveryProofTest`.
