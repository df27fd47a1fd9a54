# Open: a write with a stale route ends unknown after a forced recovery

`InterruptedForcedRecoveryRepeatsNoVersion` began to show it when the fix for W12 changed the time at which
a restarted node joins.

A write is queued with the lost epoch on a link that is still connecting. The new map arrives, and the client
asks the new primary for the outcome. It ignores the old node's rejection of the epoch, which proves that the
write did not apply. A recovered bucket has no results of that epoch, so it answers "unknown". No answer is wrong.

No fix was attempted, for lack of time. The client should accept that rejection while it resolves
(`WriteRequest::OnReply`). The scenario reports the outcome as an expected failure.
