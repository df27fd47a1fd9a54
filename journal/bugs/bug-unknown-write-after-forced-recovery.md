# A write with a stale route ended unknown after a forced recovery

`InterruptedForcedRecoveryRepeatsNoVersion` began to show it when the fix for W12 changed the time at which
a restarted node joins.

A write is queued with the lost epoch on a link that is still connecting. The new map arrives, and the client
asks the new primary for the outcome. It ignores the old node's rejection of the epoch, which proves that the
write did not apply. A recovered bucket has no results of that epoch, so it answers "unknown". No answer is wrong.

It was first left open for lack of time.

**Fix:** the dispatcher remembers the last 16,384 rejections that arrived after their request had been abandoned. If the
outcome query of such a write ends unknown, the write counts as not applied and is sent again. It stays unknown,
rightly, if the old node has not answered by then.

**Test:** `InterruptedForcedRecoveryRepeatsNoVersion` skipped on this outcome, and now requires a commit.
