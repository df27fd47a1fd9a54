"""The procedures of docs/operations.md, under load."""

import os
import shutil
import signal

import pytest
import redis
from harness import wait_until
from transfer_load import run_transfers


def count_buckets(cluster):
    nodes = cluster.get_status()["nodes"]
    return {node["id"]: node["primary_buckets"] + node["backup_buckets"] for node in nodes}


def test_add_drain_and_remove_without_a_failed_request(cluster):
    with run_transfers(cluster.get_node(0)["resp_port"]):
        cluster.run("cluster", "add-node")
        cluster.wait_until_balanced()
        assert count_buckets(cluster)[4] > 0
        assert cluster.run("admin", "remove", 1, check=False).returncode == 1
        cluster.run("admin", "drain", 1)
        assert count_buckets(cluster)[1] == 0
        cluster.run("admin", "remove", 1)
    assert [node["id"] for node in cluster.nodes] == list(count_buckets(cluster)) == [0, 2, 3, 4]
    assert cluster.get_status()["failover_count"] == 0
    cluster.run("verify")


def test_rolling_restart_without_a_failed_request(cluster, start_gateway):
    before = cluster.read_manifest()
    with run_transfers(start_gateway(cluster)):
        cluster.run("cluster", "restart", "--timeout", 60)
    after = cluster.read_manifest()
    for kind in ("controllers", "nodes"):
        assert not {item["pid"] for item in before[kind]} & {item["pid"] for item in after[kind]}
    assert cluster.get_status()["health"] == "ok"
    assert all(count_buckets(cluster).values())
    cluster.run("verify")


def test_wait_balanced_waits_for_a_restarted_node(cluster):
    cluster.run("admin", "drain", 2)
    cluster.run("cluster", "stop-node", 2)
    cluster.run("admin", "wait-balanced", "--timeout", 60)
    cluster.run("admin", "undrain", 2)
    result = cluster.run("admin", "wait-balanced", "--timeout", 3, check=False)
    assert (result.returncode, "node 2 is down" in result.stderr) == (1, True)
    cluster.run("admin", "wait-balanced", "--allow-down-nodes", "--timeout", 60)
    cluster.run("cluster", "start-node", 2, "--timeout", 0)
    cluster.run("admin", "wait-balanced", "--timeout", 60)
    assert count_buckets(cluster)[2] > 0


def test_safe_to_stop_needs_a_spare_node(start_cluster):
    cluster = start_cluster(node_count=3)
    cluster.run("admin", "safe-to-stop", 0)
    cluster.run("cluster", "stop-node", 0)
    wait_until(lambda: count_buckets(cluster)[0] == 0)
    assert cluster.run("admin", "safe-to-stop", 1, check=False).returncode == 1


def test_replaced_etcd_member_is_part_of_the_quorum(cluster):
    members = cluster.read_manifest()["etcd"]
    with run_transfers(cluster.get_node(0)["resp_port"]):
        os.kill(members[1]["pid"], signal.SIGKILL)
        shutil.rmtree(members[1]["data_dir"])
        cluster.run("cluster", "replace-etcd", 1)
        os.kill(members[0]["pid"], signal.SIGKILL)
        cluster.wait_until_balanced()
        cluster.run("admin", "drain", 3)
    assert count_buckets(cluster)[3] == 0


def test_lost_bucket_refuses_until_it_is_recovered(cluster):
    location = cluster.locate_key("lost")
    pair = [location["primary"], location["backup"]]
    client = cluster.connect(next(index for index in range(4) if index not in pair))
    client.set("lost", "value")
    for node in pair:
        cluster.pause_node(node)
    for node in pair:
        cluster.kill_node(node)
        shutil.rmtree(cluster.get_node(node)["data_dir"])
    for node in pair:
        cluster.start_node(node)

    def is_bucket_lost():
        refusals = cluster.get_status()["refused_buckets"]
        return any(item["bucket"] == location["bucket"] and item["lost"] for item in refusals)

    wait_until(is_bucket_lost)
    with pytest.raises(redis.ResponseError):
        client.get("lost")
    assert cluster.run("admin", "recover-bucket", location["bucket"], check=False).returncode == 2
    cluster.run("admin", "recover-bucket", location["bucket"], "--accept-data-loss")
    cluster.run("admin", "recover-bucket", "--all-lost", "--accept-data-loss")
    cluster.wait_until_balanced()
    assert client.get("lost") is None
    cluster.run("verify")
