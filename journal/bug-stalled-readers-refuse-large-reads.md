# Stalled readers get the large reads of other clients refused

**Open** for reads. There was no time for a further attempt.

**Found by** an independent test of the [fix for repeated writes](bug-w4-close-repeats-writes.md).

**Symptom.** Clients that have written without a token request large replies and read nothing. While their replies
keep a gateway's buffers above the limit, another client's read above 64 KiB gets `-TRYAGAIN`.

**Cause.** `EnforceBufferLimit` no longer closes such connections, because their libraries would resend applied writes.
Nothing else frees their output, and `Pipeline::CommitTask` refuses large replies on every connection.

**Partial fix.** Writes that return a value were refused too. Since 051deea, that happens only above twice the limit.

**Test.** `test_stalled_readers_do_not_fail_a_large_read_of_another_client` in `test_known_issues_isolation.py` is
expected to fail. It failed in 3 of 3 runs. It passes at 22c595e, and with clients that write nothing and read their replies.
