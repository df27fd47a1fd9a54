# A full disk left `last-map` torn, and `backup recover` distrusted intact disks (K12, K13, L13)

State: fixed.

**Found by** an independent test of the operator's tools, in 3 of 3 runs at 1bfedc5.

**How it showed.** Two nodes' disks were full while a third node restarted. Space was freed, and the cluster
verified. After a later crash of all processes, `backup recover` proved none of 1,024 buckets.

**Cause.** The node truncated the file, another writer took the freed blocks, and the write was short. Nothing
repeated it before the next start or removal of a node. `last-swap` had no retry either.

**Fix.** The node overwrites the file's own blocks, and repeats a failed write of either file every second. It
keeps the earlier incarnation tags in memory, so that a torn file does not lose them.

A rename of a new file was rejected. It needs free space, and would leave an outdated map that looks valid, from
which a recovery could prove too much.

**Limit.** If the file must grow on a full disk, and the node crashes before there is space, its disk still
counts as defective.

**Test.** `test_recover_trusts_disks_whose_last_map_was_not_writable`, for the retry. The original case on
ext4 now proves every bucket.
