# After -UNKNOWN, a connection refuses writes of healthy keys

**Open:** the only fix depends on a clock. Also X21 and R17.

**Found by** the developers, as a cost of [ordering a pipeline's writes](../stock-clients.md#the-end-of-a-pipeline).

**Symptom.** Both holders of a bucket are paused, and a write to it gets `-UNKNOWN`. A second later, a write to a healthy
pair gets `-TRYAGAIN` on that connection, and the server then [closes it](bug-w4-close-repeats-writes.md).

**Cause.** The unknown write may still apply, and must not overtake a later write of its connection. `CLIENT ORDERING KEY` limits that to the same keys.

## The attempt

Every RESP write carries a `RequestDeadline`, a sixteenth of its timeout before the `-UNKNOWN`. The gateway derives it from the node's
latest time stamp. No node appends a write, a decision or a one-round prepare after it, and the check ignores the loop's cached time. At the time of
the reply the write is then either in its primaries' logs, where every read of its keys waits for it, or it never applies.

So 1c3f4b4 let writes of other keys run at once. That passed the test below and 1,000 seeds, and was undone. If a virtual machine is frozen together with its
monotonic clock, and its bucket does not fail over, the write still applies after the later one. That would buy availability with a wrong answer.

No rule without a clock exists. A node that resumes with the request in its socket, and no link to the gateway, sees exactly what it
would see without the pause, and there it must apply the write.

## What was kept

The deadlines stay, and no promise rests on them. They keep an unknown write from overtaking the writes of a client that has reconnected, whenever the node's
clock runs. They cost one small frame for each write, which was not measured, and a write that reaches its node in the last 0.1 s of its timeout is refused.

**Tests.** `test_a_paused_node_applies_no_write_after_its_unknown_reply` covers the deadlines.
`test_write_of_a_healthy_key_succeeds_after_an_unknown_write` in `test_known_issues_isolation.py` is expected to fail.
