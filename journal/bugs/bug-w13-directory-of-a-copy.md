# W13: a directory of a cluster's copy passed as intact

**Found by** an independent test of the operator's tools.

## How it showed

One node of the original started with the copy's directory. After a restart of all nodes, 97 of 200 keys
had the copy's values, and `verify` passed. With running partners it was 51 of 200, because a copy at an
equal position was continued without an image.

## Cause

Both clusters issue the same incarnations, epochs and log indexes under one cluster ID. Every check
compared only those numbers.

## Fix

Each incarnation has a random 32-bit tag. The controller stores a node's last 32, and every batch header
of the log has the current one, in the unused upper half of its payload size. Histories can only fork at
a restart, so a disk with a known tag is an ancestor of this history, and a disk with another tag is not.
That node exits before any of its copies is used. An old disk whose tag is forgotten exits too if it has
a copy that could be compared or continued.

| Rejected | Reason |
| --- | --- |
| The tag in `clean-stop` or a file of its own | A crash leaves none, and a copy of the `*.wal` files omits it |
| Only the latest tag | The copy's disk may have a lower incarnation, and then looks like an old disk of this cluster |
| Treat the disk as old | An old copy still wins a comparison if it is the greater one |
| A random number in each `CopyPosition` | It changes the routes, the images and most replication messages |

Incarnations from before format 4 have no tag. A copy that ran under 0.2.0 is therefore recognized only
if its node's last incarnation number is one that the original has issued since its upgrade.

## Cost

Up to 131 bytes for each node's record, so a swap holds 768 records instead of 2,048.

## Tests

`test_node_exits_with_the_directory_of_a_copied_cluster` and
`IncarnationTagTest.DiskOfACopyIsRefusedAtAnEqualOrLowerIncarnation` fail without the fix. In both
original cases the node now exits with "belongs to a copy of this cluster".
