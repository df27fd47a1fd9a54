# `cluster up` failed on a host whose only node was removed (O3, O5)

State: fixed. Commit 7ecb4a1 had missed this case.

**Found by** an independent test of the core.

**How it showed.** Four planned hosts had one node each. Node 0 was drained and removed with
`admin remove --seeds`, so its host's `cluster.json` still listed it. After `cluster down` and `cluster up` on all
hosts, that host's command exited with 1 and stopped its etcd member and controller. It is a race: 2 of 4 single
attempts failed, and 0 of 2 without the removal. A second `cluster up` worked in 2 of 2.

**Cause.** The removed node exits at its start. `CheckRunningOrRemoved` needs the map to tell that from a failure,
and without a map it retried only if another node of the same directory ran. It ignored the nodes of other hosts,
which may still be starting.

**Fix.** It also retries if the plan has other hosts. A mark in the removed node's data directory would need no map,
but is one more file format for one error message.

**Cost.** If all nodes of a host exit at their start, `cluster up` reports that only once another host's node has a map,
or at its timeout. It could not have succeeded before that either.

**Test.** `test_host_of_a_removed_node_starts_before_the_other_nodes` forces the race by starting the other nodes late.
It fails without the fix.
