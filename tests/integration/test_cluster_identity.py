"""Directories, etcd members and versions keep their history across copies, losses and restores."""

import contextlib
import json
import os
import re
import shutil
import signal
from pathlib import Path

import pytest
import redis
from harness import LOOPBACK, run_in_background, wait_until
from test_copied_cluster import copy_cluster, restore_etcd, start_copy

KEYS = [f"key{index}" for index in range(100)]


def test_node_exits_with_the_directory_of_a_copied_cluster(
    start_cluster, tmp_path, base_port, exit_stack
):
    cluster = start_cluster(bucket_count=16)
    cluster.stop()
    copy = copy_cluster(cluster, tmp_path / "copy", base_port)
    exit_stack.callback(shutil.rmtree, copy.directory)
    exit_stack.callback(copy.stop)
    restore_etcd(copy.directory)
    start_copy(copy, "move")  # It keeps the cluster ID, so only the tags differ.
    for each, values in ((cluster, ["original"]), (copy, ["copy"] * 3)):
        each.run("cluster", "up")
        for value in values:
            each.connect().mset(dict.fromkeys(KEYS, value))
        each.stop()

    data_directory = cluster.directory / "node-0"
    shutil.rmtree(data_directory)
    (copy.directory / "node-0").rename(data_directory)
    result = cluster.run("cluster", "up", check=False)
    assert "belongs to a copy of this cluster" in result.stderr
    shutil.rmtree(data_directory)
    cluster.run("cluster", "up")
    assert cluster.connect().mget(KEYS) == [b"original"] * len(KEYS)


def test_etcd_member_without_its_data_stays_stopped_until_it_is_replaced(start_cluster):
    cluster = start_cluster(bucket_count=16)
    cluster.connect().set("key", "value")
    cluster.stop()
    shutil.rmtree(cluster.directory / "etcd-0")
    assert "replace-etcd 0" in cluster.run("cluster", "up").stderr
    assert cluster.read_manifest()["etcd"][0]["pid"] is None
    assert cluster.connect().get("key") == b"value"
    cluster.run("cluster", "replace-etcd", 0)

    cluster.stop()
    for name in ("etcd-0", "etcd-1"):
        shutil.rmtree(cluster.directory / name)
    result = cluster.run("cluster", "up", check=False)
    assert "etcd-0 and etcd-1 have lost their data" in result.stderr


def test_rolling_restart_stops_at_a_controller_that_cannot_reach_etcd(start_cluster, base_port):
    cluster = start_cluster(node_count=3, bucket_count=4)
    for path in cluster.directory.glob("controller-*.conf"):
        path.write_text(re.sub("etcd = .*", f"etcd = {LOOPBACK}:{base_port}", path.read_text()))
    other_controllers = cluster.read_manifest()["controllers"][1:]
    result = cluster.run("cluster", "restart", "--timeout", 3, check=False)
    assert cluster.read_manifest()["controllers"][1:] == other_controllers
    assert "controller 0 has not read the cluster from etcd" in result.stderr


def test_failed_rolling_restart_leaves_no_node_draining(start_cluster):
    cluster = start_cluster(node_count=2, bucket_count=4)
    result = cluster.run("cluster", "restart", "--timeout", 10, check=False)
    assert "node 0 is" in result.stderr
    cluster.run("admin", "wait-balanced", "--timeout", 60)
    assert cluster.get_status()["nodes"][0]["state"] != "draining"


def test_node_is_stopped_if_its_start_cannot_be_recorded(start_cluster):
    cluster = start_cluster(node_count=3, bucket_count=4)
    cluster.run("cluster", "stop-node", 0)
    temporary_manifest = cluster.directory / "cluster.json.tmp"
    temporary_manifest.mkdir()
    assert cluster.run("cluster", "start-node", 0, check=False).returncode == 1
    temporary_manifest.rmdir()
    config_path = str(cluster.directory / "node-0.conf").encode()
    leaked_pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_server = (path / "comm").read_text() == "pairkv\n"
            if is_server and config_path in (path / "cmdline").read_bytes():
                leaked_pids.append(int(path.name))
                os.kill(leaked_pids[-1], signal.SIGKILL)
    assert leaked_pids == []


@pytest.mark.parametrize("has_stored_arguments", [True, False])
def test_added_node_gets_the_node_flags(start_cluster, has_stored_arguments):
    flags = "--node-flag=--require-tokens", "--node-flag=--host-label=rack0-{id}"
    cluster = start_cluster(*flags, node_count=2, bucket_count=4)
    if not has_stored_arguments:
        manifest = cluster.read_manifest()
        manifest.pop("node_arguments", None)
        (cluster.directory / "cluster.json").write_text(json.dumps(manifest))
    cluster.run("cluster", "add-node")
    with pytest.raises(redis.ResponseError, match="TXN.ID"):
        cluster.connect(2).incr("key")
    assert cluster.get_status()["nodes"][2]["host"] == "rack0-2"


def test_add_node_refuses_the_id_of_a_node_outside_the_directory(start_cluster, base_port):
    cluster = start_cluster(node_count=3, bucket_count=4)
    flags = [
        f"--controllers={cluster.read_manifest()['node_settings']['controllers']}",
        f"--data-dir={cluster.directory / 'remote'}",
        f"--listen-address={LOOPBACK}:{base_port}",
        f"--resp-address={LOOPBACK}:{base_port + 1}",
    ]
    with run_in_background(cluster.binary, "node", "--id=7", *flags):
        wait_until(lambda: len(cluster.get_status()["nodes"]) == 4)
    result = cluster.run("cluster", "add-node", "--id", 7, check=False)
    assert "--id 7 is taken" in result.stderr


def test_forced_recovery_of_a_restored_cluster_raises_the_versions(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=2)
    cluster.connect().set("key", "value")
    for index in range(3):
        backup_directory = tmp_path / f"backup-{index}"
        cluster.run("backup", "create", "--to", backup_directory)
        cluster.stop()
        cluster = start_cluster(node_count=2, bucket_count=2)
        cluster.run("backup", "restore", "--from", backup_directory)

    def write_key():
        cluster.connect().set("key", "value")
        return cluster.connect().execute_command("GETV", "key")[1]

    old_version = write_key()
    # A command returns once the controller has stored all earlier reports.
    cluster.run("admin", "undrain", 0)
    cluster.stop()
    for node in cluster.nodes:
        shutil.rmtree(node["data_dir"])
    cluster.run("cluster", "up", "--timeout", 0)
    wait_until(lambda: cluster.run("status", check=False).stdout.count("restarted without") == 4)
    cluster.run("admin", "recover-bucket", "--all-lost", "--accept-data-loss")
    cluster.wait_until_balanced()
    assert write_key() > old_version
