# W6: destructive commands took a node that was down for lost

[A later design](../operator-confirmation.md) replaces what this entry says of the remaining cases, and their expected failures.

**Found by** an independent test of the operator's tools, and a test of its leads. Case 2 was a
documented limit (2.2).

## How it showed

1. Two nodes had lost their disks, and two intact ones started 8 s late. `recover-bucket --all-lost`
   restarted 84 of 128 buckets instead of 8, and the late nodes then dropped the only copies.
2. `recover-bucket` on a pair that was only cut off started a second pair: a stale read and a lost write.
3. With the controller cut off from 4 of 5 nodes, `admin remove` retired a pair that was serving.

## Cause

"Lost" meant "has no source now", which includes every holder that the controller cannot reach.
`RemoveNode` accepted exactly the nodes about which the controller did not trust its own view.

## Fix

- `FindAwaitedNode` separates *waiting* from *lost*, for `status` and for the command. A bucket waits for
  each absent node that its route names, and for each that may have an outdated or spare copy.
- The second group needs history. The record of a node keeps the map version of its eviction: a node can
  only have missed the drop of a bucket whose route changed later. If it registered with outdated copies,
  or the format is below 4, that version is 0 and every bucket without a source waits for it.
- The command used the inventories that had arrived after 300 ms, and skipped a node with one late
  heartbeat. It now needs a new inventory from every node that is up.
- `status` lists lost buckets first. Otherwise 1,000 waiting ones would hide them from `--all-lost`.
- A removal looks for signs of life: the controller at its connection and the partners' reports, the
  command at the node's address and at the process table.

| Rejected | Reason |
| --- | --- |
| Wait for every node of the cluster | One slow start would block the 8 buckets that are certainly lost |
| Refuse every removal while evictions are suspended | A majority that is really gone suspends them too, and could never be removed |
| A lease, so that a cut-off pair stops by itself | See below |

## What cannot be fixed

An operator can still remove both holders, or give their IDs to new processes, while they run behind a
partition that hides them from the controllers and from the command. To the pair, that run is identical
to an outage of the controllers and the other nodes, in which it promises to serve. To the controller it
is identical to two destroyed machines, after which a recovery must be possible. So no rule can stop one
side in this run alone. It now takes an explicit, false statement about each of the two nodes.
`test_replaced_pair_serves_nothing_after_a_forced_recovery` shows it.

A second review noted a gap in that argument: a lease from other nodes would need no controller. Let a pair serve only while
some set of other nodes renews its lease. A forced recovery is then safe only after it has reached one node of every such
set, and waited for the lease's end.

- If the operator cannot override that, the loss of one such set makes a recovery impossible for good, and it also stops every
  healthy pair. Forced recovery exists for the loss of many machines.
- If the operator can, by declaring those nodes stopped, the same false statement gives the same two pairs.

So a lease only raises the number of false statements, and makes answers depend on clocks. Telling the old pair about the
new epoch closes nothing either: in this run no message reaches it.

## Cost

A recovery needs `admin remove`, or a restart, for each dead node first. Alert rules that watch only
`state="lost"` no longer fire for holders that are down; `PairkvBucketsWaiting` does.

## Tests

`test_destructive_commands.py` (both tests fail at 22c595e) and `DestructiveCommandTest`. On real
processes, case 1 now recovers 8 buckets and names nodes 2 and 3 for the other 76; in case 2 the bucket
is never listed as lost; in case 3 both removals are refused and no bucket is lost.

Commit 6d7bf61 replaced that test by `test_replaced_pair_that_may_still_run_is_not_recovered`; see [operator-confirmation](../operator-confirmation.md).
