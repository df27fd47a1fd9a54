# After -UNKNOWN, a connection refused writes of healthy keys

Also X21 and R17. **Found by** the developers, as a cost of [ordering a pipeline's writes](stock-clients.md#the-end-of-a-pipeline).

**Symptom.** Both holders of a bucket are paused, and a write to it gets `-UNKNOWN`. A second later, a write to a healthy
pair got `-TRYAGAIN` on that connection, and the server then closed it.

**Cause.** The unknown write could still apply at any time, and must not overtake a later write of its connection.

**Fix.** Every RESP write carries a `RequestDeadline`, a sixteenth of its timeout before the `-UNKNOWN`. The gateway derives it from the node's
latest time stamp, so it needs no synchronized clocks. No node appends a write, a decision or a one-round prepare after it. At the time of
the reply the write is therefore either in its primaries' logs, where every read of its keys waits for its outcome, or it never applies. In both cases
it precedes later writes in every history, so writes of other keys run at once. Its own keys still wait for the outcome, and so does the rest of its pipeline until that ends.

The node reads its clock afresh for this check. The loop's cached time could be from before a pause.

**Rejected.** [Letting other keys pass after a pause](bug-w4-close-repeats-writes.md#rejected) breaks the order after any outage. No rule
without a clock exists: a node that resumes with the request in its socket, and no link to the gateway, sees what it would see without the pause.

**Cost.**

- This order now depends on the primary's monotonic clock. If a virtual machine is frozen together with that clock, and its bucket does not fail
  over, the write can apply after a later write of another key. That was not tested. Before, it could do so after any outage, once the client had reconnected.
- One more small frame for each write, which was not measured. A write that reaches its node in the last 0.1 s of its timeout is refused.
- A node of 0.2.0 ignores deadlines. An unknown write there still refuses the others, and closes the connection.

**Tests.** `test_write_of_a_healthy_key_succeeds_and_is_not_overtaken`, in one bucket and in two, failed before. It replaces
`test_no_write_overtakes_however_long_a_pipeline_stalls`, which asserted the refusal, and checks instead that the unknown write does not apply after
the pause. `ResendTest.AnExpiredWriteBlocksOnlyItsKeys` covers the front end, and the simulator's `PipelineCheck` is unchanged.
