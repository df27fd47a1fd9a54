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

## One-round commit

`one_round.pml` was written from a description of the protocol, and then compared with the code. Like
`update.pml` it takes a failover as given, but it keeps the replaced primaries, since five of its rules
concern only them. It has one primary for each bucket and epoch.

| Abstraction | Why no behaviour is lost |
| --- | --- |
| A confirmation is the condition "this is the current epoch", in the step that evaluates the answer | An epoch that is confirmed later was current then. The answer is a message, so it may still arrive after a failover. |
| A fence belongs to one primary of one epoch | In the code it lasts as long as the session, which only refuses more prepares. |
| A decision may reach any primary of any bucket | The code addresses it to one bucket. |
| A failover keeps exactly the committed entries | Keeping more equals committing them just before. |

| Buckets | Failovers | States | Time on a busy machine |
| --- | --- | --- | --- |
| 2 | 3 (the test) | 1,077,965 | 9 s |
| 2 | 4 | 7,109,449 | 60 s |
| 3 | 2 | 3,450,643 | 32 s |

None has a counterexample, and each of 18 mutations has one. The description lacked two rules that the
code had. A bucket with nothing to resolve must confirm its epoch before it acknowledges a decision,
or a primary from before the prepare lets the home forget. And a prepare must run in exactly the epoch
that it names, because a fence does not survive a failover.

### What `commit.pml` missed

It assumes that a read is confirmed when it is evaluated. Parallel confirmation, which came later,
broke that assumption, and the model was not changed with it. The result was a stale read in the
two-round commit; see [bugs-simulator.md](bugs/bugs-simulator.md).

### Random seeds and scripted scenarios

Eight planted bugs each remove a rule from the code. Each fails a scripted scenario with a wrong value.
Random seeds find the first five at once, so those are also in `PlantedBugTest`.

| Planted bug | Failing seeds, from seed 1 |
| --- | --- |
| A prepare ignores the fence | 6 of 14 |
| An outcome record is no yes vote | 5 of 15 |
| The client aborts on a lost reply | 4 of 23 |
| An acknowledgement is not confirmed | 5 of 89 |
| A vote or an "abort" answer is not confirmed | 4 of 259 |
| A bucket forgets before the home's entry is durable | 1 of 400 |
| A replaced home aborts on a no vote | 0 of 1,000 |
| A read does not wait for an abort entry | 0 of 1,000 |
