"""A copy of a stopped cluster runs on other ports beside the original."""

import json
import re
import shutil
import subprocess

import pytest
import redis
from harness import (
    LOOPBACK,
    PORT_BLOCK_SIZE,
    Cluster,
    is_port_open,
    run_in_background,
    run_pairkv,
    wait_until,
)

KEYS = [f"key{index}" for index in range(100)]
MISSING_NODE = 3


def copy_cluster(original, directory, base_port):
    """Copies the stopped `original`, and moves each port in its files to `base_port`'s block."""
    shutil.copytree(original.directory, directory)
    old_base_port = original.read_manifest()["base_port"]

    def move_port(match):
        offset = int(match[0]) - old_base_port
        return str(base_port + offset) if 0 <= offset < PORT_BLOCK_SIZE else match[0]

    for path in [*directory.glob("*.conf"), directory / "cluster.json"]:
        path.write_text(re.sub(r"\b\d{5}\b", move_port, path.read_text()))
    return Cluster(directory)


def restore_etcd(directory):
    """The procedure of docs/operations.md."""
    shutil.copy(directory / "etcd-0/member/snap/db", directory / "etcd.db")
    for name in ("etcd-0", "etcd-1", "etcd-2"):
        config = json.loads((directory / f"{name}.conf").read_text())
        shutil.rmtree(directory / name)
        options = ["name", "data-dir", "initial-cluster", "initial-advertise-peer-urls"]
        command = ["etcdctl", "snapshot", "restore", "etcd.db", "--skip-hash-check"]
        flags = [f"--{option}={config[option]}" for option in options]
        subprocess.run([*command, *flags], cwd=directory, check=True, capture_output=True)


@pytest.fixture
def copy(cluster, tmp_path, base_port, exit_stack):
    """A stopped copy of `cluster`, which runs again."""
    cluster.connect().mset(dict.fromkeys(KEYS, "before"))
    cluster.stop()
    result = copy_cluster(cluster, tmp_path / "copy", base_port)
    exit_stack.callback(shutil.rmtree, result.directory)
    exit_stack.callback(result.stop)
    cluster.run("cluster", "up")
    return result


def start_copy(copy, confirmation):
    assert f"admin confirm {confirmation}" in copy.run("cluster", "up", check=False).stderr
    copy.run("admin", "confirm", confirmation)
    copy.run("cluster", "up")


def start_by_hand(exit_stack, copy, name):
    program = ["etcd", "--config-file"]
    if not name.startswith("etcd"):
        program = [copy.binary, name.split("-")[0], "--config"]
    log = exit_stack.enter_context((copy.directory / f"{name}.log").open("w"))
    exit_stack.enter_context(
        run_in_background(*program, f"{name}.conf", cwd=copy.directory, stderr=log)
    )


def test_copy_with_a_missing_node_never_reaches_the_original(cluster, copy, exit_stack):
    restore_etcd(copy.directory)
    for kind in ("etcd", "controller", "node"):
        for index in range(MISSING_NODE):
            start_by_hand(exit_stack, copy, f"{kind}-{index}")
    wait_until(lambda: is_port_open(copy.get_node(0)["resp_port"]))
    # A move keeps the cluster ID, so only the erased addresses separate the two clusters.
    controllers = copy.read_manifest()["node_settings"]["controllers"]
    confirm = "admin", "confirm", "move", "--controllers", controllers
    wait_until(lambda: run_pairkv(*confirm, check=False).returncode == 0)

    def write_key(key):
        try:
            return copy.connect().set(key, "copy")
        except redis.ResponseError:
            return False

    missing_node_keys = [
        key
        for key in KEYS
        if MISSING_NODE in map(cluster.locate_key(key).get, ("primary", "backup"))
    ]
    served_key = next(key for key in KEYS if key not in missing_node_keys)
    wait_until(lambda: write_key(served_key))

    def get_status():
        """--dir reaches only the processes that `pairkv cluster` has started."""
        return json.loads(run_pairkv("status", "--json", "--seeds", copy.get_seeds()).stdout)

    wait_until(lambda: get_status()["nodes"][MISSING_NODE]["state"] != "up")
    status = get_status()
    assert status["nodes"][MISSING_NODE]["address"] == ""
    assert "keys" not in status["nodes"][MISSING_NODE]
    assert not write_key(missing_node_keys[0])

    start_by_hand(exit_stack, copy, f"node-{MISSING_NODE}")
    for key in KEYS:
        wait_until(lambda key=key: write_key(key))
    assert cluster.connect().mget(KEYS) == [b"before"] * len(KEYS)
    assert cluster.run("verify").returncode == 0


def test_cluster_up_refuses_copied_etcd_data_until_it_is_restored(cluster, copy):
    result = copy.run("cluster", "up", check=False)
    assert result.returncode != 0
    assert "belongs to an etcd member at another address" in result.stderr

    restore_etcd(copy.directory)
    start_copy(copy, "fork")
    copy.connect().set(KEYS[0], "copy")
    cluster.connect().set(KEYS[1], "original")
    assert copy.connect().mget(KEYS[:2]) == [b"copy", b"before"]
    assert cluster.connect().mget(KEYS[:2]) == [b"before", b"original"]


def test_copied_node_that_names_the_original_controllers_replaces_no_node(
    cluster, copy, exit_stack
):
    config = copy.directory / "node-0.conf"
    ports = [controller["port"] for controller in cluster.read_manifest()["controllers"]]
    controllers = ",".join(f"{LOOPBACK}:{port}" for port in ports)
    config.write_text(
        re.sub("controllers = .*", f"controllers = {controllers}", config.read_text())
    )
    incarnation = cluster.get_status()["nodes"][0]["incarnation"]

    start_by_hand(exit_stack, copy, "node-0")
    wait_until(
        lambda: "node 0 of this cluster is at" in (copy.directory / "node-0.log").read_text()
    )
    assert cluster.get_status()["nodes"][0]["incarnation"] == incarnation
    assert cluster.connect(0).mget(KEYS) == [b"before"] * len(KEYS)
