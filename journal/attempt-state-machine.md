# The states of a commit attempt

## Problem

An attempt had three phases, six flags and two optionals, and each of its parts five more flags. "Voting"
also meant deciding and waiting for a lock. Nine methods might destroy their argument, the coordinator
spread over three files, and the whole layer had one assertion.

Most of the flags came from one decision: a retry was a *new* object that took the votes, the ID and the
queue position of the old one, and so was an attempt that prepared again. The queue held pointers, and
had to be patched at each such step.

## Options

| Option | Verdict |
| --- | --- |
| One variant with a type for each state | Votes and queue position are independent: a queued attempt may have none, some or all of its votes. The variant would have their product |
| **Two small machines** | Chosen. `Attempt` says what the caller waits for, and lasts across retries under one ticket. `VoteRound` has the prepares of one attempt ID, and is dropped as a whole |

"Released" is then no flag but the absence of a round, and "inherited prepares" is one rule: a round that
is older than the request counts only if it succeeds.

Every event changes one field and calls `RunAttempt`, which takes each step that has become possible and
is the only place that erases. The queues never call the coordinator. They list the tickets that have
moved, and it runs those later in the loop iteration.

## Other structure

- **One prepare path.** A prepare from a home and one from a client differ in their admission and in who
  gets the vote. The copy for clients had its own lock wait, which the last change of that rule had to
  edit in three places.
- **One read path,** with three levels of freshness. A node's batch uses the same evaluation.
- **No transaction field in the replicated state.** The lock monitor and the announcer have their own
  tables. An outcome needs no time stamp: it is overdue if two sweeps have seen it.
- **The wire encodings stay.** A gateway in an upgraded node talks to nodes of the last release, and
  those nodes' clients talk to new ones, so a second encoding would need an adapter on both sides. The
  reused fields got names instead: `ConflictBody`, and `Reply::settled_distance`.

## Queries wait for the activation

A node may hear that a bucket is active before that bucket's new primary does. Its outcome query was then
dropped, and the next came 40 ms later, which did not matter while a failover took 300 ms. Queries and
decisions are now parked like requests. `LockReleaseScenario` fails each of six members at every second
frame of both commit forms, delays the primary's route, and expects no lock 10 ms later.
