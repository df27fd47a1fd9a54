"""Open bugs of the controller and the cluster tools."""

import os
import shutil
import signal
import socket

import pytest
import redis
from harness import LOOPBACK, is_port_open, run_in_background, wait_until
from test_copied_cluster import copy_cluster, start_by_hand
from test_destructive_commands import pause_pair

RECOVER_ALL = "admin", "recover-bucket", "--all-lost", "--accept-data-loss"


def kill_controllers(cluster):
    for controller in cluster.read_manifest()["controllers"]:
        os.kill(controller["pid"], signal.SIGKILL)
        wait_until(lambda port=controller["port"]: not is_port_open(port))


def wait_until_lost(cluster, reason):
    """Waits until `status` gives `reason` for both holders of the only bucket."""
    wait_until(lambda: cluster.run("status", check=False).stdout.count(reason) == 2, timeout=20)


@pytest.mark.xfail(reason="W6: a replaced pair that reaches no other process serves", strict=False)
def test_replaced_pair_serves_nothing_after_a_forced_recovery(start_cluster, base_port, exit_stack):
    flag = "--controller-flag=--failure-timeout-ms=500"
    cluster = start_cluster(flag, node_count=5, bucket_count=1)
    old_client = cluster.connect(cluster.locate_key("key")["primary"])
    old_client.set("key", "old")
    pair = pause_pair(cluster, "key")
    other_ids = [node["id"] for node in cluster.nodes if node["id"] not in pair]
    # As a partition would, this closes the pair's connections to the controllers.
    kill_controllers(cluster)
    cluster.run("cluster", "up", "--timeout", 0)
    replacements = []
    for node_id in pair:
        flags = [
            f"--id={node_id}",
            f"--host-label=replacement-{node_id}",
            f"--controllers={cluster.read_manifest()['node_settings']['controllers']}",
            f"--data-dir={cluster.directory}/replacement-{node_id}",
            f"--listen-address={LOOPBACK}:{base_port + 2 * node_id}",
            f"--resp-address={LOOPBACK}:{base_port + 2 * node_id + 1}",
        ]
        process = run_in_background(cluster.binary, "node", *flags)
        replacements.append(exit_stack.enter_context(process))
    wait_until_lost(cluster, "restarted without")
    cluster.run(*RECOVER_ALL)
    cluster.connect(other_ids[0]).set("key", "new")

    kill_controllers(cluster)
    for process in replacements:
        process.kill()
    for node_id in other_ids:
        cluster.kill_node(node_id)
    for node_id in pair:
        cluster.resume_node(node_id)
    with pytest.raises(redis.RedisError):
        old_client.get("key")


@pytest.mark.xfail(reason="2.8: a copied etcd member dials the peers in its data", strict=False)
def test_copied_etcd_member_does_not_know_the_original(
    start_cluster, tmp_path, base_port, exit_stack
):
    cluster = start_cluster(node_count=2, bucket_count=1)
    cluster.stop()
    copy = copy_cluster(cluster, tmp_path / "copy", base_port)
    exit_stack.callback(shutil.rmtree, copy.directory)
    peer_port = cluster.read_manifest()["etcd"][1]["peer_port"]
    with socket.create_server((LOOPBACK, peer_port)) as original_member:
        original_member.settimeout(10)
        start_by_hand(exit_stack, copy, "etcd-0")
        with pytest.raises(TimeoutError):
            original_member.accept()[0].close()
