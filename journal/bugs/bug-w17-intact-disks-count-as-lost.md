# W17: intact disks count as lost

## Who found it, and how it showed

Independent tests of disks and of the operator's tools found three triggers. In each, all buckets were
reported lost although no write was missing.

| Trigger | Cause | Fix |
| --- | --- | --- |
| SIGTERM on a full disk, then the documented copy | `clean-stop` was created or truncated at the stop, which needs a free block. The failure was a warning | The file is created at the start and overwritten in place. If that fails, the node exits with 1 |
| SIGTERM before the node had registered, then a copy | No `clean-stop` was written, silently | The node records the end of its log with the ID that its files had. The controller trusts a copy as far as it would have trusted those files |
| Directories once moved under 0.1.3, then a crash and the first start of 0.2.0 | 0.2.0 took every file with a preserved modification time for a new copy. 0.1.3 never renewed those times | In a directory without a marker of format 3 or later, only a file born after the last change of `origin` counts, as in 0.1.3 |

A plain `clean-stop` from an unregistered node would have been a loss of data: starting and stopping an
old copy would have made it trusted. One of the tests checks that. A node that has registered may write
one even before its incarnation is synced, because the verdict on its disk is stored by then.

## Cost

Two more syncs at a directory's first start. A file system that copies on write can still refuse the
overwrite when it is full; the exit code then says so.

## Tests

`tests/integration/test_disk_evidence.py` has one test for each trigger. All three failed with 0.2.0.

## Among mixed releases

A test of the core once saw two directories count as untrusted that had been copied after SIGTERM, while
processes of 0.2.0 and 0.2.1 ran at random. Three runs on real processes, with two nodes at format 3, isolate it:

| 0.2.1 stops the nodes | The copies start with | Result |
| --- | --- | --- |
| After their registration | 0.2.0 | All buckets serve |
| Before it | 0.2.1 | All buckets serve |
| Before it | 0.2.0 | 4 of 4 buckets refuse |

It is the second trigger above, in the release that lacks its fix, and no answer is wrong. An upgrade restarts the controllers
first, so a new node never meets an old controller. A new node could claim its old ID to an old controller, but
that controller would store it, and distrust the intact disk after the next crash. Nothing was changed.
