# Bugs in the store and the transaction layer

## A forced recovery repeated a version

The recovered copy may be that of a former primary, with uncommitted writes at indexes that a later, lost
epoch gave to other values. The forced marker raised the index for *new* writes, and left those.

No check saw it, because the seeds stopped judging a bucket once it had been forced, and the unit test
looked only at the index.

| Option | Verdict |
| --- | --- |
| Drop the uncommitted tail | The copy does not know where it starts |
| Rewrite every record at the marker | A new entry type, and a stall for a large bucket |
| **Report a minimum version** | Chosen. It is the log index rounded down to the forced jump, so it needs no stored field, and both copies agree |

## Messages from replaced members

After a backup's acknowledgement had counted for the wrong incarnation, I went through every message
that the commit protocol trusts.

| Message | Why its sender is the routed incarnation | Check at the receiver |
| --- | --- | --- |
| Vote | It follows a confirmed commit in the sender's epoch | From the node that got the prepare |
| Partial vote | A member logs a prepare only in an epoch whose route names it, and a restart drops its pending votes | New: from that role in the route, in the prepare's epoch |
| Recovery vote, decision acknowledgement | They follow a confirmation of the epoch | New: from the routed primary |
| "Abort" | Only an active primary of at least the attempt's epoch answers | New: from the routed primary, or from a later epoch than the receiver knows |
| "Commit" | It is a replicated fact | None |
| A client's confirmation | A restarted node is the backup of no epoch | The client sends it to the routed backup |

I found no wrong answer in them: each rests on the replication layer's confirmation. The new checks keep
that true for a primary that still runs after its bucket was recovered by force.

## `DBSIZE` and `SCAN` stalled a node

Both deleted all expired keys of a bucket in one loop iteration: 0.9 s for 900,000 keys, after which the
node was evicted. All scans of a node now share a budget of 2,000 deletions for each iteration. The
large-bucket test had no expiry times, and the simulator charges nothing for CPU time; the new scenario
counts iterations instead.

## A full bucket refused debits

The limit refused by operation code, and its only test wrote a new key. It now refuses a write that adds
a key or a field, or makes a value longer. A counter that exists may gain a digit, since `DECRBY` from 0
must work. A token's record is itself a write, so in a full bucket a call could store neither its result
nor its refusal; tokens now have a quarter more space.

## Partly fixed: large stored results get a node evicted

`test_write_returns_its_version_while_stored_results_are_trimmed` failed in 5 of 27 runs on a machine with
more runnable threads than cores. Its writes each store a result of 4 MiB. In the run that I examined, the
nodes paused for 60-300 ms, which now suffices for a verdict, and were evicted in turn. A bucket's results are
one buffer of up to 64 MiB that is copied as it grows, and a trim copied half of it into an undo record. With a limit of 16 MiB no run of 12 failed, but the
verdicts only fell from 23 to 12, so that copy is at most half of the cause, and the rest is unknown. The limit is now 16 MiB, which shortens the time for
which a lost reply can be resolved only in a bucket that stores more than about 1 MB of results per second.

## A forced recovery of a home without keys applies a transaction partly (not fixed)

From the code, without a reproduction: the home commits, one participant applies the decision, and both disks of the
home are lost before another has it. The recovered home has no record, so it answers "abort".

No answer would be right. A participant of two rounds keeps no record of an outcome, so the remaining buckets cannot
tell this case from one in which the first participant refused.

| Option | Why it was not built |
| --- | --- |
| Participants keep outcomes, and prepares list all buckets, as in one round | One more log entry and message for each participant of every such transaction |
| Only a bucket with a key may be the home | The recovery may then lose that key's part instead, and retries could not share a queue |
