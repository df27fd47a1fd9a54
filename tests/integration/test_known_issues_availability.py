"""Open outages of healthy pairs."""

import pytest
from test_failure_detection import send_false_reports


@pytest.mark.xfail(reason="U9: no server can tell a false report from a true one", strict=False)
def test_false_unreachable_reports_demote_no_node(start_cluster, exit_stack):
    cluster = start_cluster("--controller-flag=--failure-timeout-ms=300", bucket_count=16)
    cluster.wait_until_balanced()
    location = cluster.locate_key("key")
    send_false_reports(cluster, location, exit_stack, duration=2)
    assert cluster.locate_key("key")["primary"] == location["primary"]
