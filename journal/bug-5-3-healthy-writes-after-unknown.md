# After -UNKNOWN, a connection refuses writes of healthy keys

**Open.** There was no time for the remaining idea.

**Found by** the developers, as a cost of [ordering a pipeline's writes](stock-clients.md#the-end-of-a-pipeline).

**Symptom.** Both holders of a bucket are paused, and a write to it gets `-UNKNOWN`. A second later, a write to a healthy
pair gets `-TRYAGAIN` on that connection, although it succeeds on another.

**Cause.** The unknown write may still apply, and must not overtake a later write of its connection. So the server
refuses writes until it knows the outcome or closes the connection. `CLIENT ORDERING KEY` limits that to the same keys.

**Alternatives.** [Letting other keys pass after a pause](bug-w4-close-repeats-writes.md#rejected) breaks the order.
A deadline in the request would bound the time in which the write can apply. It depends on clock rates, and is not built.

**Test.** `test_write_of_a_healthy_key_succeeds_after_an_unknown_write` in `test_known_issues_isolation.py` is expected
to fail. It failed in 3 of 3 runs and at 22c595e, and passes without the unknown write.
