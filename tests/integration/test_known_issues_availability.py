"""Open outages of healthy pairs."""

import os
import signal

import pytest
from harness import wait_until
from test_failure_detection import find_active_controller, send_false_reports


@pytest.mark.xfail(
    reason="U10: a new client cannot reach the nodes whose addresses a controller has erased",
    strict=False,
)
def test_new_client_reaches_a_pair_whose_addresses_were_erased(start_cluster):
    cluster = start_cluster(node_count=3, bucket_count=16)
    cluster.wait_until_balanced()
    cluster.connect().set("key", "value")
    pair = set(map(cluster.locate_key("key").get, ("primary", "backup")))
    (restarted_node,) = {0, 1, 2} - pair
    controllers = cluster.read_manifest()["controllers"]
    active = find_active_controller(cluster)
    os.kill(active["pid"], signal.SIGKILL)
    try:
        for node_id in pair:
            cluster.pause_node(node_id)
        cluster.kill_node(restarted_node)
        cluster.start_node(restarted_node)
        wait_until(lambda: cluster.get_status()["nodes"][min(pair)]["address"] == "", timeout=20)
        for controller in controllers:
            if controller != active:
                os.kill(controller["pid"], signal.SIGKILL)
    finally:
        for node_id in pair:
            cluster.resume_node(node_id)
    assert cluster.connect(restarted_node).get("key") == b"value"


@pytest.mark.xfail(reason="U9: no server can tell a false report from a true one", strict=False)
def test_false_unreachable_reports_demote_no_node(start_cluster, exit_stack):
    cluster = start_cluster("--controller-flag=--failure-timeout-ms=300", bucket_count=16)
    cluster.wait_until_balanced()
    location = cluster.locate_key("key")
    send_false_reports(cluster, location, exit_stack, duration=2)
    assert cluster.locate_key("key")["primary"] == location["primary"]
