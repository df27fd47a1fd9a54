"""The cluster commands, the queries and configuration files."""

import os
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import (
    LOOPBACK,
    PAIRKV,
    Cluster,
    is_port_open,
    run_in_background,
    run_pairkv,
    wait_until,
)

VALUES = {f"key:{index}": b"%d" % index for index in range(500)}


def list_processes(cluster):
    manifest = cluster.read_manifest()
    return manifest["etcd"] + manifest["controllers"] + manifest["nodes"]


def test_reopening_keeps_the_data(cluster):
    cluster.connect().mset(VALUES)
    cluster.pause_node(1)
    cluster.stop()
    assert not any(is_port_open(process["port"]) for process in list_processes(cluster))
    cluster.run("cluster", "up")
    assert cluster.connect(3).mget(VALUES) == list(VALUES.values())
    assert all(Path(node["data_dir"]).is_dir() for node in cluster.nodes)
    result = cluster.run_json("verify")
    assert (result["equal_buckets"], result["keys"]) == (256, len(VALUES))


def test_up_starts_only_what_is_missing(cluster):
    old_pids = [node["pid"] for node in cluster.nodes]
    cluster.kill_node(2)
    cluster.run("cluster", "up")
    is_same = [node["pid"] == pid for node, pid in zip(cluster.nodes, old_pids, strict=True)]
    assert is_same == [True, True, False, True]
    assert "already running" in cluster.run("cluster", "start-node", 2, check=False).stderr
    assert "no node-9" in cluster.run("cluster", "start-node", 9, check=False).stderr


def test_renamed_binary_starts_itself(start_cluster, tmp_path):
    binary = Path(shutil.copy(PAIRKV, tmp_path / "pairkv-0.1"))
    cluster = start_cluster(binary=binary)
    assert Path(f"/proc/{cluster.get_node(0)['pid']}/exe").samefile(binary)


def test_locate_follows_a_failover(cluster):
    before = cluster.locate_key("{guild}bank")
    assert before == cluster.locate_key("{guild}roster")
    assert before["primary"] != before["backup"]
    cluster.kill_node(before["primary"])
    wait_until(lambda: cluster.get_status()["failover_count"] == 1)
    cluster.wait_until_balanced()
    after = cluster.locate_key("{guild}bank")
    assert after["epoch"] > before["epoch"]
    assert before["primary"] not in (after["primary"], after["backup"])
    run_pairkv("verify", "--seeds", cluster.get_seeds())


def test_verify_fails_with_one_copy(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.kill_node(0)
    assert cluster.run("verify", check=False).returncode == 1
    wait_until(lambda: cluster.get_status()["buckets"]["one_copy"] == 256)


def test_status_works_without_controllers(cluster):
    manifest = cluster.read_manifest()
    for process in manifest["controllers"] + manifest["etcd"]:
        os.kill(process["pid"], signal.SIGKILL)
    status = cluster.get_status()
    assert (status["health"], status["active_controller"]) == ("degraded", None)
    assert status["buckets"]["serving"] == 256


def test_busy_port_is_named(tmp_path, base_port):
    with socket.create_server((LOOPBACK, base_port + 13)):
        result = Cluster(tmp_path).run("cluster", "up", "--base-port", base_port, check=False)
    assert result.returncode == 1
    assert f"{LOOPBACK}:{base_port + 13}: Address already in use" in result.stderr
    assert not list(tmp_path.iterdir())


def test_failed_start_leaves_no_process(tmp_path, base_port, exit_stack):
    cluster = Cluster(tmp_path)
    exit_stack.callback(cluster.stop)
    flags = ["--base-port", base_port, "--node-flag=--no-such-flag"]
    result = cluster.run("cluster", "up", *flags, check=False)
    assert result.returncode == 1
    assert "--no-such-flag" in result.stderr
    assert all(process["pid"] is None for process in list_processes(cluster))
    assert not is_port_open(base_port)


def test_plan_runs_on_several_hosts(tmp_path, base_port, exit_stack):
    hosts = [f"127.0.0.{index}" for index in range(1, 5)]
    (tmp_path / "hosts").write_text("".join(f"{host} 2\n" for host in hosts))
    flags = ["--hosts", tmp_path / "hosts", "--base-port", base_port, "--buckets", 64]
    run_pairkv("cluster", "plan", "--dir", tmp_path / "plan", *flags)
    shares = [Cluster(shutil.move(tmp_path / "plan" / host, tmp_path / host)) for host in hosts]
    for share in shares:
        exit_stack.callback(share.stop)
    with ThreadPoolExecutor(len(shares)) as executor:
        list(executor.map(lambda share: share.run("cluster", "up"), shares))
    shares[0].connect().mset(VALUES)
    shares[1].stop()
    shares[0].wait_until_balanced()
    assert shares[0].connect().mget(VALUES) == list(VALUES.values())


def test_containers_on_one_machine_share_the_default_host_label(
    start_cluster, tmp_path, base_port, exit_stack
):
    cluster = start_cluster(node_count=2, bucket_count=64)
    controllers = cluster.read_manifest()["node_settings"]["controllers"]
    for node_id in (2, 3):
        port = base_port + 2 * node_id
        # Like a container, the process has a host name of its own.
        namespace = ["unshare", "--map-root-user", "--uts", "sh", "-c", 'hostname $0 && exec "$@"']
        command = [PAIRKV, "node", "--id", node_id, "--data-dir", tmp_path / f"node-{node_id}"]
        addresses = [f"--listen-address={LOOPBACK}:{port}", f"--resp-address={LOOPBACK}:{port + 1}"]
        exit_stack.enter_context(
            run_in_background(
                *namespace,
                f"container-{node_id}",
                *command,
                *addresses,
                f"--controllers={controllers}",
            )
        )
        wait_until(lambda count=node_id + 1: len(cluster.get_status()["nodes"]) == count)
    labels = [node["host"] for node in cluster.get_status()["nodes"]]
    assert labels == ["host-0", "host-1", "container-2", "container-2"]


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (b"id = 1\ncolour = red\n", 'node.conf:2: "colour" is not a setting'),
        (b"id = 1\nid = 2\n", 'node.conf:2: "id" is set twice'),
        (b"id = one\n", "node.conf:1: --id"),
        (b"listen-address = nowhere\n", "expected HOST:PORT"),
        (b"[node]\n", 'node.conf:1: expected "name = value"'),
        (b"id =\n", "has no value"),
        (b"id = 1\n", "--data-dir is required"),
        ("id = 1\n".encode("utf-16"), "save it as UTF-8"),
    ],
)
def test_bad_configuration_file_is_explained(tmp_path, text, expected):
    (tmp_path / "node.conf").write_bytes(text)
    result = run_pairkv("node", "--config", tmp_path / "node.conf", check=False)
    assert result.returncode == 2
    assert expected in result.stderr


def test_configuration_file_saved_on_windows(cluster):
    path = cluster.directory / "node-0.conf"
    lines = [line.replace(" = ", '\t= "') + '" # note' for line in path.read_text().splitlines()]
    path.write_bytes("\r\n".join(lines).encode("utf-8-sig"))
    cluster.kill_node(0)
    cluster.start_node(0)
    assert cluster.connect(0).set("key", "value")
