# Model checking

## Problem

The simulator samples schedules. Three arguments in the commit protocol concern rare ones, and had
only been made on paper: a home answers "abort" without asking its backup, a source keeps a tail that
was never committed, and a participant's commit entry is lazy while the home forgets its decision.

## Abstractions

| Abstraction | Why no behaviour is lost |
| --- | --- |
| A copy is its last entry and its last marker | One attempt writes at most two entries to a bucket, and the copies of one epoch are prefixes of one log. |
| A message is a bit that is never cleared | Any node of the bucket may receive it at any later time, repeatedly or never. The request and the prepare are not resent, so those two bits are cleared on delivery. |
| The backup reads the next entry from the primary's state, and the acknowledgement is a condition on both | A batch or an acknowledgement that arrives after its sender was fenced has the same effect as one that arrived just before. |
| A read is one step | A read that is confirmed later had both members in the epoch when it was evaluated. Allowing it at that moment only adds behaviours. |
| A node learns only the current route | Acting on an older route commutes with the controller's step that replaced it. |
| The target installs and syncs in one step | An image that is lost in a restart was never installed. |
| No timers | Whatever a timeout does is always enabled. |

These arguments are informal. The mutations are the evidence that the abstractions do not hide the
errors that the rules prevent.

## Size

| View changes | Restarts | States | Time | Memory |
| --- | --- | --- | --- | --- |
| 1 | 1 | 124,454 | 0.3 s | 14 MB of states |
| 2 | 2 | 23.1 million | 90 s (`-O2`) | 3.2 GB |
| 2 | 2, only while a view change remains (chosen) | 16.2 million | 76 s (`-O1`) | 2.0 GB |

A restart after the last view change only disables steps, since no later choice of a source can see
the lost entries. Removing those saved less than expected: 30% of the states.

Both bounds are needed. The answer from an inactive epoch is only wrong if that epoch is abandoned
and the other holder, which has the decision, becomes the source of a second one. An unsynced entry
only matters if both holders restart, because otherwise the controller picks the one that did not.
That first mutation took 11.4 million states with restarts enabled, so the mutation tests turn
restarts off unless they need them.

## Result

The protocol as implemented has no counterexample within these bounds, and all ten mutations have
one. In particular the unconfirmed answer to a query is safe: a replaced primary whose epoch equals
the attempt's is the coordinator itself, and one with a later epoch was activated with every
decision that can still commit.

## Updates

Provisional versions need a log in which an index is used twice, and reused votes need several
requests. `commit.pml` names a copy by the last of at most two entries and is already at 2 GB, so
they got a model of their own, `update.pml`. It takes the result of the first as given: a bucket is
one log, and a failover drops any part of the uncommitted tail. A replaced primary is left out, since
whatever it reports could have been reported just before the failover.

It has 1,959,943 states and no counterexample, and each of six mutations has one. The one for
`READ_UNCOMMITTED` shows why an unconfirmed read must wait for the commit although a version check
follows: its version names no epoch, so it would pass against another write at the same index.
