# Recognizing an old disk

## Problem

If both holders of a bucket have restarted and one has no usable copy, the other's disk decides
alone. Version 0.1.0 trusted it if its log reached the position stored in etcd. That position lags by
about a second, and by any amount while the controllers are down. The first audit found the result:
a directory restored from a copy made in that window served an older value, and reported nothing.
The same happens with two such directories. It was documented and left.

`tests/integration/test_restored_files.py` reproduces it in five ways. On 0.1.0 each of them reads
`old` after `new` was acknowledged.

## The constraint

Take two runs. In the first, both holders lose power at time t, and one disk dies. In the second they
acknowledge more writes, one disk dies, and the other is rolled back to t. The surviving bytes are
the same, and so is etcd if it stored nothing after t. The first run must recover by itself: it is
one lost machine and one restart, and the simulator, the audit and `test_both_copies.py` all expect
that, under load and without a controller. So no rule on the log's content and the stored position
can be right for both. The evidence has to come from somewhere else.

## Options

None of the rejected options was built; each fails on one of the two runs above or on a promise.

| Option | Verdict |
| --- | --- |
| Store the position before each acknowledgement | Exact, but healthy pairs must serve without etcd |
| Store it more often | Shrinks the second, and does nothing for a controller outage |
| Trust only a position stored after the bucket was fenced | Sound, but two holders that crash together never report one. The first run would need an operator |
| Refuse only if the controllers were down | The same for a power loss of the whole cluster with one dead disk, and the second remains |
| Other nodes remember their partners' positions | A change of the peer protocol, and still a lag |
| A position in shared memory, updated at each sync | Exact even for a device rollback, but only until a reboot, and it is state outside the data directory |
| Store the position in etcd at a clean stop | `cluster down` stops the controllers first, on purpose |
| **Record a clean stop in the data directory** | Needs no controller, and stays valid in a copy |
| **An identity of the files that a copy changes** | Tells the two runs apart whenever the rollback copies files |

The last two are complementary. The identity alone would refuse every cold backup and every move to a
new disk. The clean stop alone would refuse the first run.

A clean stop is a proof because an incarnation gets buckets only after etcd has stored it. A copy
that holds the end of incarnation n is complete unless etcd knows of a later one.

## Which identity

| Candidate | Misses or breaks |
| --- | --- |
| Inode number | A file system may reuse it at once after `rm -r`, and some do not keep it across mounts |
| Birth time | `cp -a` over the existing files keeps it |
| Change time equal to modification time, on the last segment | Would also catch `rsync --inplace`. But a reused segment is renamed, and `O_DSYNC` does not sync times, so a power loss could leave them different on both holders |
| **Change time of a file that is never written** | `chown` and relabelling change it too. `rsync` skips the file |

The change time errs toward refusal, which costs one command and no data. For `rsync -a` there is a
second sign: the replaced segment has a modification time before its birth time. A node that finds
one renews the change time, so the controller still compares a single number.

The file is created once and not at each start. Otherwise a crash between its creation and the next
write to etcd would look like a restore.

A copied disk reuses the existing state "untrusted", so source selection did not change, and a
controller of version 0.1.0 honours the verdict. The copy still serves if the other holder is intact
and not ahead. `recover-bucket` was already the command to accept it.

## Result

| Case | 0.1.0 | Now |
| --- | --- | --- |
| `cp -r`, `cp -a` in place, or replaced files as by `rsync -a`; the other disk empty | Older value | Refuses |
| Both holders restored | Older value | Refuses |
| The last batch damaged after a clean stop; the other disk empty | Older value | Refuses |
| Original files after a crash; the other disk empty | Serves | Serves |
| Every directory copied after a clean stop | Serves | Serves |
| Every directory copied after a crash | Serves | Refuses until `recover-bucket`, which loses nothing |

The simulator's data-loss profile now restores pairs from copies that are 1 ms to 2 s old. With the
rule of 0.1.0 (planted bug `trust_copied_files`), 6 of 1,465 seeds gave a wrong answer; with the new
rule, none of 3,000. The hot path is unchanged: the cost is two syncs at a start and two at a stop.

## What remains

A rollback below the file system restores the change time too, and is then the first run exactly. So
is, after a crash, damage to the last batch or an in-place edit of the segments alone.
docs/guarantees.md lists the conditions, and the runbook has the operator mark such a disk.

## The random seeds lost sight of copied files

After scripts and segmentation offload had shifted every seed, none of the first 3,000 caught `trust_copied_files`. The synced end in `/dev/shm`
reveals a copy on half of the simulated nodes, and the stored log position reveals most copies that are older than a second, so the planted bug was
nearly always masked. The fault now clears the synced end in three restores of four, as a reboot does, and as often takes a copy younger than 200 ms.
4 of 3,000 seeds then catch the bug. The seed count and the checks are unchanged.

The feed's check shifted the seeds again, and again none of 3,000 caught it. `CopiedFilesScenario` now restores both members' files in a fixed
order of events, and must return the old value with the bug.

A review did not accept that as equally strict. The real cause was the distribution of the copy's age: it is log-uniform, so most copies were too young to lack
an acknowledged write, and the older ones were revealed by the stored position. Half of the restores now stop the controllers while the copies age for at least 200 ms.
12 of 3,000 seeds catch the bug, and `PlantedBugTest` requires it again.
