# W7: `backup recover` called stale buckets proven

[A later design](../operator-confirmation.md) replaces what this entry says of the remaining cases, and their expected failures.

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

## Old copies of all directories

Copies of all directories from an earlier clean stop equal, byte for byte, the input of a recovery right after that
stop. This was first recorded as impossible, on the premise that the latter must be proven. That premise is only a
convenience, so the second review dropped it.

A copy now counts only beside a directory in which a node has run, whose map shows any later start. Copies alone
are defective, and need `--accept-unproven`. So the command should run on a node's machine, or mount one directory.
`test_recover_doubts_old_copies_of_all_directories` exits with 0 with 1bfedc5.

What remains is indistinguishable from the nodes' own current disks:

- The devices were rolled back, or the old directories are the originals and the cluster went on from copies.
- Every original in the input belongs to a node that has not run since the copies were made. Counting every copy as
  defective would close this, but no recovery over several machines could then be proven without mounting all disks, and
  a routine `--accept-unproven` would hide real defects.
- Directories of 0.2.0 do not record whether they are copies.

The expected failures `test_recover_doubts_directories_that_were_rolled_back_in_place` and
`test_recover_doubts_an_old_copy_beside_a_stale_original` show the first two: exit 0 in 5 of 5 runs each. A rollback that
also rewrites the unchanged files, among them `origin`, gets exit 1.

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

## A directory of another history

An independent test of the operator's tools gave the command one directory that had run before a restore of all
files. It exited with 0, and 249 of 500 keys had discarded values. Both histories issue the same incarnations and epochs,
and only the controller compared their tags.

`last-map` now keeps the tags of each node's last 32 incarnations, across restarts. If two directories disagree on one,
no bucket is proven. `test_recover_doubts_a_directory_of_another_history` fails with 1bfedc5.
