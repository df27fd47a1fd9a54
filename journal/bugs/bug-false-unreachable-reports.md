# Two application sessions get a healthy node excluded

**The exclusion is fixed.** The reports can still make a node swap roles with its backups, and that has no fix.

**Found by** an independent test, which saw it once.

**Symptom.** Two native sessions keep sending `UnreachableReport` for a bucket to its backup. The healthy primary is
drained, and `status` calls it slow, with a score of 3.0 and a delay of at most 0.2 ms.

**Cause.** With few sessions, `LivenessReporter::OnUnreachableReport` needs only two to report the primary to the
controller. Only clients see their path to a node, so no server can verify such a report.

**Fix.** Clients need only primaries, so an exclusion was more than even a true report required. Reports now have a score
of their own, which only demotes. The node keeps its copies, no bucket becomes log-only, and the exclusion limit stays free
for a slow node. With one shared score, any late heartbeat after the reports would have completed the exclusion.
`status` now says that clients report the node.

**Cost.** A node that clients really cannot reach stays a backup. If its primary fails too, the bucket's calls wait for
the next backup's image.

**Why the demotion stays.** Take two real clients that are cut off from a primary, and no other load. Two sessions that send
the same bytes to the backup, and none to the primary, give every server the same input. The first case must move the
primary, or the bucket never serves ([U9](bug-u9-score-causes.md)), so the second does too. The same holds for a pair whose two
members are both reported, which gets another member. Asking the primary about the reporters would catch only
sessions that keep using it.

**Tests.** `SlowNodeTest.NodeThatClientsCannotReachGivesUpOnlyItsPrimaries` and
`test_false_unreachable_reports_exclude_no_node` fail without the fix. `test_false_unreachable_reports_demote_no_node` is
expected to fail. Three older tests required the exclusion, and now require that the node has no primary and is not
excluded. Their limits on the clients' calls are unchanged. U9's reproduction still passes.
