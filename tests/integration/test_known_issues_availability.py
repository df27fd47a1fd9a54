"""Open outages of healthy pairs."""

import os
import signal
import time

import pytest
from harness import wait_until


def find_active_controller(cluster):
    controllers = cluster.read_manifest()["controllers"]
    active_address = cluster.get_status()["active_controller"]
    return next(each for each in controllers if active_address.endswith(f":{each['port']}"))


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


@pytest.mark.xfail(
    reason="U5: a majority of drained nodes that a controller has never heard suspends eviction",
    strict=False,
)
def test_eviction_works_after_a_restart_without_the_drained_nodes(start_cluster):
    cluster = start_cluster(node_count=5, bucket_count=16)
    drained_nodes = (2, 3, 4)
    for node_id in drained_nodes:
        cluster.run("admin", "drain", node_id)
    os.kill(find_active_controller(cluster)["pid"], signal.SIGKILL)
    for node_id in drained_nodes:
        cluster.signal_node(node_id, signal.SIGKILL)
    wait_until(lambda: cluster.get_status()["active_controller"], timeout=20)
    time.sleep(3)
    assert not cluster.get_status()["eviction_suspended"]
