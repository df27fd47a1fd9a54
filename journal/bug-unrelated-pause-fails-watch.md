# Open: an unrelated node's pause fails a `WATCH`

An independent test of the last fixes found it. No fix was attempted, for lack of time.

If all open links of a gateway lead to silent nodes, its next `WATCH` block returns nil although nothing changed, in 2 of 2 runs.
With a token that nil is final. It is a regression of the [fix for half-open channels](bug-w2-half-open-channel.md).

The call records the disconnection count before its read is sent, and the verification of the new link then raises it. The count
should be renewed while no read has been sent.

Test: `test_watch_commits_after_the_pause_of_an_unrelated_node`.
