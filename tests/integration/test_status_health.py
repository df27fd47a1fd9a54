"""`status` and `locate` agree with what clients see."""

import os
import signal

FAILURE_TIMEOUT_FLAG = "--controller-flag=--failure-timeout-ms=500"


def test_buckets_of_a_dead_node_do_not_serve_without_a_controller(start_cluster):
    cluster = start_cluster(FAILURE_TIMEOUT_FLAG, node_count=3, bucket_count=16)
    cluster.wait_until_balanced()
    for controller in cluster.read_manifest()["controllers"]:
        os.kill(controller["pid"], signal.SIGKILL)
    location = cluster.locate_key("key")
    assert location["serving"]
    cluster.kill_node(location["primary"])

    assert not cluster.locate_key("key")["serving"]
    status = cluster.get_status()
    node = status["nodes"][location["primary"]]
    assert (status["health"], node["state"]) == ("unavailable", "down")
    assert status["buckets"]["serving"] == 16 - node["primary_buckets"] - node["backup_buckets"]
