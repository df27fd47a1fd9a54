# Two application sessions get a healthy node excluded

**Open.** No fix was attempted. The [work on the score](bug-u9-score-causes.md) left it unchanged.

**Found by** an independent test, which saw it once.

**Symptom.** Two native sessions keep sending `UnreachableReport` for a bucket to its backup. The healthy primary is
drained, and `status` calls it slow, with a score of 3.0 and a delay of at most 0.2 ms.

**Cause.** With few sessions, `LivenessReporter::OnUnreachableReport` needs only two to report the primary to the
controller. Only clients see their path to a node, so no server can verify such a report.

**Test.** `test_false_unreachable_reports_exclude_no_node` in `test_known_issues_isolation.py` is expected to fail. It
failed in 3 of 3 runs and at 22c595e, and passes with one session.
