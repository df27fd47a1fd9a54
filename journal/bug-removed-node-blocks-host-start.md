# `cluster up` can fail on a host whose only node was removed (O3, O5)

State: open. No fix was attempted, for lack of time. Commit 7ecb4a1 misses this case.

**Found by** an independent test of the core.

**How it showed.** Four planned hosts had one node each. Node 0 was drained and removed with
`admin remove --seeds`, so its host's `cluster.json` still listed it. After `cluster down` and `cluster up` on all
hosts, that host's command exited with 1 and stopped its etcd member and controller. It is a race: 2 of 4 single
attempts failed, and 0 of 2 without the removal. A second `cluster up` worked in 2 of 2.

**Cause**, from the code. The removed node exits at its start. `CheckRunningOrRemoved` needs the map to tell
that from a failure, and without a map it retries only if another node of the same directory runs. It ignores
the nodes of other hosts, which may still be starting.

**Fix idea.** Retry until the timeout when the map is unavailable and the plan has other hosts. That delays the
report of a real failure. To avoid the delay, a removed node could record its removal in its data directory, so
that `cluster up` needs no map.

**Test.** The expected failure is `test_host_of_a_removed_node_starts_before_the_other_nodes`, which forces the
race by starting the other nodes late. It failed in 4 of 4 runs, and passed its one run without the removal.
