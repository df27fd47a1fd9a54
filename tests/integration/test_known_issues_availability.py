"""Open outages of healthy pairs."""

from known_issues import mark_known_issue, raise_on_symptom
from test_failure_detection import send_false_reports


@mark_known_issue("U9: no server can tell a false report from a true one")
def test_false_unreachable_reports_demote_no_node(start_cluster, exit_stack):
    cluster = start_cluster("--controller-flag=--failure-timeout-ms=300", bucket_count=16)
    cluster.wait_until_balanced()
    location = cluster.locate_key("key")
    send_false_reports(cluster, location, exit_stack, duration=2)
    primary = cluster.locate_key("key")["primary"]
    raise_on_symptom(primary == location["backup"], "the primary and the backup have swapped")
    assert primary == location["primary"]
