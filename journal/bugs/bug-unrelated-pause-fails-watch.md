# An unrelated node's pause failed a `WATCH`

**Found by** an independent test of the [fix for half-open channels](bug-w2-half-open-channel.md), of which it was a regression.

**How it showed.** If all open links of a gateway led to silent nodes, its next `WATCH` block returned nil although nothing had
changed, in 2 of 2 runs. With a token that nil was final.

**Cause.** The call recorded the client's disconnection count before its read was sent, and the verification of the new link then raised it.

**Fix.** The count is recorded when the first read ends. A read of versions during which the count has changed discards its results
and starts again, so no version from before a disconnection is paired with a later count.

**Rejected.** Renewing the count while no read has been sent would still fail a `WATCH` whose read first went to the paused node.
Recording it at the reply, without the second read, would accept a late reply of the abandoned history.

**Cost.** One more read after a disconnection. A disconnection between `WATCH` and `EXEC` still gives nil, as it must.

**Tests.** `RestoredClusterTest.ReadOfVersionsStartsAgainAfterADisconnection` and
`test_watch_commits_after_the_pause_of_an_unrelated_node`. `HalfOpenLinkTest` is unchanged.
