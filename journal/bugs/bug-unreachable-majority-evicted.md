# Controllers that lost the host with most nodes evicted its healthy nodes

**Found by** an independent test of the core, on real processes.

**Symptom.** One host has three nodes of five, and only its links to the controllers are cut. Its nodes are evicted,
although no partner suspects them: 13 of 13 runs, and 0 of 3 at 22c595e. With two further hosts, all data moves to two
nodes. In 3 of 11 runs a 300-key `MSET` got `-TRYAGAIN`; those errors were not traced.

**Cause.** The [fix for a large host's failure](bug-u5-suspended-detection.md) limits a host to half of the sample in
`ListSampledNodes`. So eviction is not suspended, and the heartbeats time out.

**Fix.** The detector also counts the silent nodes without that limit. While they are a majority, it reports
`eviction_suspended`, and a verdict needs a responsive node's suspicion that has lasted 300 ms. A large host that really
fails is evicted as before, within about 40 ms, since its silence counts only after 333 ms. A node that is evicted during the
silence stays in the count. Otherwise one real failure among three silent nodes would get the other two evicted.

**Cost.** A node that fails during such a partition is evicted after 300 ms instead of 40.

**Tests.** `UnreachableMajorityTest`, and `test_controllers_evict_no_node_of_an_unreachable_majority` in
`test_failure_detection.py`, which fails without the fix. The original reproduction passes with two and with three hosts,
without a failed call.

An independent test of the fix found that `admin remove` called the last dead nodes of such a host up, for 2.5 s after the
majority had ended. They now count as unreachable until their verdicts. `FailedMajorityTest.EveryNodeOfAHost…` fails without that.

From the code, an excluded node of a failed host could have kept eviction suspended, since no partner reports it. The suspension
now needs a silent node with partners. That case was not reproduced: `FailedMajorityTest.ExcludedNode…` passes without the change too.
A second try left the excluded node running. With one node on each host, eviction resumes with and without the change. With two hosts it stays suspended
either way, and rightly: five of nine nodes are silent, and the excluded one is the only possible target. So that condition has no failing run.
