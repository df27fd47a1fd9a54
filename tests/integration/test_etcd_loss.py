"""The section "etcd lost its data" of docs/operations.md."""

import os
import shutil
import signal
from pathlib import Path

from harness import is_port_open, wait_until
from transfer_load import run_transfers


def kill_control_plane(cluster):
    """Returns the data directories of the etcd members."""
    manifest = cluster.read_manifest()
    processes = manifest["controllers"] + manifest["etcd"]
    for process in processes:
        os.kill(process["pid"], signal.SIGKILL)
    wait_until(lambda: not any(is_port_open(process["port"]) for process in processes))
    return [Path(member["data_dir"]) for member in manifest["etcd"]]


def test_keys_can_be_copied_out_of_a_cluster_whose_etcd_is_empty(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.wait_until_balanced()
    source = cluster.connect()
    values = {f"key:{index}": b"%d" % index for index in range(300)}
    source.mset(values)
    source.hset("hash", mapping={"field": "value"})
    source.set("expiring", "value", ex=3600)
    with run_transfers(cluster.get_node(1)["resp_port"]):
        for directory in kill_control_plane(cluster):
            shutil.rmtree(directory)
        # A service manager would restart both, and the controllers then create a new cluster ID.
        cluster.run("cluster", "up", "--timeout", 0)
        node_log = cluster.directory / "node-0.log"
        wait_until(lambda: "belongs to cluster" in node_log.read_text())

    cluster.run("backup", "create", "--to", tmp_path / "backups")
    target_cluster = start_cluster()
    target_cluster.run("backup", "restore", "--from", tmp_path / "backups")
    target = target_cluster.connect()
    assert target.dbsize() == source.dbsize()
    assert target.mget(values) == list(values.values())
    assert target.hgetall("hash") == {b"field": b"value"}
    assert 0 < target.ttl("expiring") <= 3600


def test_data_of_two_etcd_members_restores_failovers(cluster, tmp_path):
    cluster.wait_until_balanced()
    client = cluster.connect()
    client.set("key", "value")
    directories = kill_control_plane(cluster)
    for directory in directories:
        directory.rename(tmp_path / directory.name)
    cluster.run("cluster", "up", "--timeout", 0)
    wait_until(lambda: "belongs to cluster" in (cluster.directory / "node-0.log").read_text())

    kill_control_plane(cluster)
    for directory in directories:
        shutil.rmtree(directory)
    for directory in directories[:2]:
        (tmp_path / directory.name).rename(directory)
    cluster.run("cluster", "up", "--timeout", 0)
    cluster.run("cluster", "replace-etcd", 2)
    cluster.wait_until_balanced()
    cluster.kill_node(1)
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0)
    assert client.get("key") == b"value"
