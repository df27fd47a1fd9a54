# A write with the largest legal reply aborted small nodes

**Found by** a review of the seeded test of all limits, `test_commands_at_their_limits_abort_no_node_and_lose_no_key`.

**What the test lacked.** It compared only ten keys after the restart. It had no case for `CHECK`, `HCHECK`, `ECHO`, inline commands, the 16 MiB of one
command, growth by `APPEND`, the limits beside a token, or the reply of a write. It now has them, and requires a case for every command in
`COMMAND` that has a limit. The keys must be exactly those that the accepted commands leave, with equal checksums after the restart.
The limits of a bucket and of the buffers have their own tests.

**How it showed.** `MULTI`, `SET`, an `MGET` of 32 MiB and `EXEC` aborted one or two of four nodes under `ulimit -d` of 400 MiB, in 3 of 3 runs.

**Cause.** The home copied the results into a buffer that doubled and that it kept, and into its log entry, its batch and its stored results. The
receiver's frame and the RESP output doubled too.

**Fix.** Those buffers are allocated once at their final size, and the home frees its own at once. One run still aborted after the home's and the receiver's part of
that. [Results that exceed their bucket's limit](bug-stored-results-exhaust-memory.md) are now also left out of the log.

**Result.** No node aborted in 15 runs. After that command, the largest data segment of six runs had 309 MiB.

**Open (3.14).** On an overloaded machine, 2 of those runs got `-UNKNOWN` for this write. In the one that was traced, the page faults of its buffers
stalled the home for 390 ms, and it failed over. The test therefore accepts `-UNKNOWN` for this case, and otherwise requires its value after the restart.
`test_write_with_the_largest_reply_has_a_known_outcome` has the strict assertion, as an expected failure.
It failed in 2 of 6 runs. In one, the client had asked for the outcome, whose results were too large to be stored; why it lost the reply was not traced.

## Results from the replaced home

The client dropped a reply that was still arriving when the bucket changed its epoch, for example because the stalls had made its node count
as slow. The new primary knew that the write had applied, but not its results. It now says so, and the client takes them from the old primary's late
reply, for which it waits while that channel is open. A primary whose epoch ends before the commit adds such results to its "unknown". Older programs
ignore both additions. The cost: if that node stays paused, the call ends as unknown at its timeout instead of at once.
An independent test found that the wait continued after that, and kept a RESP connection refused for 11 s. It now ends with the call
(`AppliedWriteWithoutResultsIsNotPendingAfterItsTimeout`).

`ReplyThatOutlastsItsEpochGivesTheResults` and `HomeThatIsReplacedBeforeItsCommitGivesTheResults` failed before. With nodes paused for 150 ms in turn,
1 of 65 applied writes was unknown before, and 0 of 77 after, of which one took this path.

That did not help on a starved machine. With four clusters on two cores, 14 of 16 and 4 of 12 runs failed before, and 10 of 16 and 7 of 12 after.
Single loop iterations there took up to 419 ms, so the calls probably reached their timeout of 2.5 s. The expected failure stays. Merging and sending
the results in slices is left to try.
