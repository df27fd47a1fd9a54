# W14 (1.2): a former holder dropped the last copy of a bucket

**Found by** a review of the first fix, and shown by an independent test of the operator's tools.

## How it showed

After a power loss that destroyed both members' disks, a former holder registered before their eviction.
It dropped its older copy, and the forced recovery started empty.

## Cause

The drop required both members to be up in the map. A map only says what the controller has noticed, and
a node that resumes reads maps of any age.

## Fix

Before it drops, the node asks the controller for a confirmation. `LivenessConfirmer` answers once every
node that is up has answered a ping that was sent after the request. The node also needs the map's node
records of that moment, and then checks the members again. One request covers all its outdated copies.
A forced recovery [waits for a former holder that is down](bug-w6-down-taken-for-lost.md).

A fixed delay was rejected: while evictions are suspended, dead members stay up for any time. Asking the
members themselves needs connections to nodes that are no partners.

## Cost

A moved bucket's memory is freed one or two heartbeats later, and not while a node that is up does not
answer or no controller is active. Below format 4 the old rule applies.

## Tests

Both cases of `LastCopyScenario` read an empty bucket without the fix. On real processes the recovery is
now refused until both members are removed, and then returns the key.
