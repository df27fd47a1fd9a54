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

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Properties and mutations

`model/commit.pml` is a [spin](https://spinroot.com) model of one transaction across two buckets,
each with three nodes. It covers the commit protocol, replication, fencing, inactive and active
epochs, the choice of a source, restarts that lose unsynced entries, one empty disk for each bucket,
lazy entries that a backup acknowledges from memory, lost, repeated and delayed
messages, and a client that resolves its request.

```sh
model/check                           # No counterexample.
model/check MUTATION_FORGET_EARLY     # Expects a counterexample, and prints it.
model/check -DMAX_VIEW_CHANGES=1 -DMAX_RESTARTS=1
```

With two view changes and two restarts in all, the exhaustive search visits 20.5 million states in
78 s on one core of a busy machine, and needs 2.5 GB. Every primary may answer a read in every state.

| Property | Assertion |
| --- | --- |
| Atomicity, durability, no stale read | Once a reply or a read has shown the commit, no read of either bucket returns the old values. |
| "Aborted" and "not applied" are final | No client sees both one of them and the commit, in either order. |

Each mutation removes one rule, and has a test that expects a counterexample.

| `MUTATION_` | Change |
| --- | --- |
| `UNLOCK_ON_TIMER` | A participant aborts without a decision. |
| `FORGET_EARLY` | The home drops its decision before the acknowledgement. |
| `ACKNOWLEDGE_UNSYNCED_DECISION` | A participant acknowledges before its commit entry is committed. |
| `ONE_PARTIAL_VOTE` | The home takes the partial vote of a participant's primary for a whole one. |
| `ANNOUNCE_BEFORE_DURABLE` | The home announces a decision that is not committed. |
| `ANSWER_FROM_OLDER_EPOCH` | A primary of an epoch before the attempt's answers "abort". |
| `ANSWER_FROM_INACTIVE_EPOCH` | The source of an inactive epoch answers "abort". |
| `NO_FENCING` | A backup acknowledges batches of an epoch that it has left. |
| `NO_READ_CONFIRMATION` | A primary answers a read without its backup. |
| `NO_CHANNEL_FENCING` | A request can run after its resolve was answered. |
| `ACKNOWLEDGE_BEFORE_SYNC` | An entry counts as committed when both members have it in memory. |
| `UNCONFIRMED_LAZY_COMMIT` | A lazy entry counts as committed after a sync by a backup that has restarted. |
| `TRUST_RESTARTED_NODE` | A restarted holder becomes the source although the other has a greater copy. |

`model/update.pml` covers one `Client::Update` with up to three requests, while three other writes and
two failovers hit its key. A bucket is one log with a committed prefix there. It asserts that the
function of a committed update saw the value that it replaced, and that the participant holds the
operations of that request. `model/check update.pml [MUTATION]` visits 7.0 million states in 20 s.
With `-DHAS_PENDING_WRITER` it has two requests, and may read another trade's value before its decision.

| `MUTATION_` | Change |
| --- | --- |
| `PROVISIONAL_IGNORES_EPOCH` | A provisional version passes its check after a failover. |
| `READ_UNCOMMITTED` | An unconfirmed read returns a value that is not committed, with its plain version. |
| `INHERIT_MISSING_VOTE` | A retry counts a vote that has not arrived. |
| `RESERVE_WITHOUT_ENTRY` | A pending value is read with a version that another write can get. |
| `PUT_BELOW_STORED_VERSION` | A pending writer keeps its reserved version after a later write of the key. |
| `REUSE_CHANGED_VOTES` | A retry takes the votes for other operations. |
| `REUSE_RELEASED_VOTES` | A retry takes the votes of an attempt that has released its locks. |
| `COMMIT_RELEASED_ATTEMPT` | Such an attempt commits without another prepare round. |
| `ABORT_IDLE_ATTEMPT` | The home answers "abort" for an attempt that awaits its retry, and keeps its votes. |

`model/one_round.pml` covers one one-round commit and its recovery, with three failovers of its two
buckets. Every replaced primary keeps running. It has the assertions of `commit.pml`, also for a read
that the client has confirmed at the backup. `model/check one_round.pml [MUTATION]` visits 1.1 million
states in 9 s; `-DBUCKET_COUNT=3 -DMAX_FAILOVERS=2` visits 3.5 million.

| `MUTATION_` | Change |
| --- | --- |
| `ABORT_ON_TIMEOUT` | The client aborts without a refusal. |
| `SEND_PREPARES_LATER`, `PREPARE_FOR_INACTIVE_EPOCH`, `PREPARE_IN_LATER_EPOCH` | A prepare can run in an epoch after the one that voted no. |
| `NO_VOTE_WITHOUT_FENCE`, `ABORT_ANSWER_WITHOUT_FENCE` | It can run in the same epoch. |
| `REPLY_BEFORE_COMMITTED`, `YES_VOTE_BEFORE_COMMITTED` | A prepare counts although a failover can drop it. |
| `VOTE_IGNORES_OUTCOME` | A bucket that has committed votes no. |
| `OUTCOME_OMITS_RESULTS`, `HOME_ANSWERS_ITSELF` | The home commits a token without the results of every bucket. |
| `FORGET_ON_ALL_PREPARED`, `ANNOUNCE_UNSYNCED_OUTCOME` | A bucket drops its outcome record while a later home may still ask for its vote. |
| `HOME_FORGETS_EARLY`, `UNSYNCED_ACKNOWLEDGEMENT` | The home drops its record while another bucket may still ask for it. |
| `LAZY_COMMIT_BY_RESTARTED_BACKUP` | A commit entry counts as durable although a restart and an empty disk can lose it. |
| `UNCONFIRMED_NO_VOTE`, `UNCONFIRMED_ABORT_ANSWER`, `UNCONFIRMED_ABORT_DECISION`, `UNCONFIRMED_ACKNOWLEDGEMENT` | A replaced primary sends that message. |
| `READ_IGNORES_ABORT_ENTRY` | A replaced primary answers a read after a home that has forgotten told it to abort. |

`model/failover.pml` covers the failover of one bucket to a log-only backup, with early
epochs, lazy entries, restarts, a lost disk, and late routes and copies. After every change to a disk it asserts
that the loss of either holder's disk would lose nothing. `model/check failover.pml [MUTATION]` searches three
nodes and three epochs; `-DNODE_COUNT` and `-DMAX_EPOCH` widen that. With `-DOLD_DISK_NODE=N`, the disk of node N
may return to any earlier state without the controller noticing. A spare copy needs four nodes and four epochs.

| `MUTATION_` | Change |
| --- | --- |
| `ACKNOWLEDGE_FROM_ANY_INCARNATION`, `STABLE_BEFORE_SYNC` | An entry counts as stable although the backup's disk may lack it. |
| `START_AT_OWN_POSITION`, `ADVANCE_START_OF_BASE` | The suffix starts at a position that the base may lack. |
| `KEEP_TAIL_OF_BASE`, `COMPACT_WITHOUT_UNDO`, `IRREVOCABLE_MARKER` | The base does not or cannot take back its unacknowledged entries. |
| `BASE_DROPS_ITS_COPY`, `REPORT_UNSYNCED_IMAGE` | The base is released before the image is durable. |
| `BASE_WITHOUT_SUFFIX`, `SEND_SUFFIX_WITHOUT_FENCE`, `COMPLETE_HOLDER_SENDS_NOTHING` | A source recovers without all of the other holder's entries. |
| `SERVE_EARLY_WITH_ANY_BACKUP`, `IGNORE_EARLY_BACKUP` | The next source may lack the writes of an early epoch. |
| `OFFER_BASE_AFTER_MISSED_EPOCH` | A source that has missed an epoch names a base whose copy its suffix does not continue. |
| `ANY_COPY_IS_SPARE` | A copy from before the base's first epoch becomes a source, although the suffix does not continue it. |
| `TRUST_RESTARTED_EARLY_BACKUP` | The disk of a restarted early backup is not compared with the survivor's. |

`model/script.pml` covers scripts, and `model/feed.pml`
the order of the feed.

The models check safety only. They leave out the order of a reservation's queue, shared locks,
unlocked reads, several participants of a two-round commit, forced recovery, planned moves,
result expiry and controller elections. Nothing checks mechanically that they match the code,
so change both together.
