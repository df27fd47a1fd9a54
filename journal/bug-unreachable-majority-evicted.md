# Controllers that lose the host with most nodes evict its healthy nodes

**Open.** No fix was attempted, for lack of time.

**Found by** an independent test of the core, on real processes.

**Symptom.** One host has three nodes of five, and only its links to the controllers are cut. Its nodes are evicted,
although no partner suspects them: 13 of 13 runs, and 0 of 3 at 22c595e. With two further hosts, all data moves to two
nodes. In 3 of 11 runs a 300-key `MSET` got `-TRYAGAIN`; those errors were not traced.

**Cause.** The [fix for a large host's failure](bug-u5-suspended-detection.md) limits a host to half of the sample in
`ListSampledNodes`. So eviction is not suspended, and the heartbeats time out.

**Untried idea.** While most nodes are silent, require a partner's report for a verdict.

**Test.** `test_controllers_evict_no_node_of_an_unreachable_majority` in `test_known_issues_isolation.py` is expected to
fail. Proxies drop what the controllers send to that host. It failed in 3 of 3 runs, and passes without the cut and at 22c595e.
Its first version looked for the state `down`, and failed at 22c595e too. It now checks `failover_count`.
