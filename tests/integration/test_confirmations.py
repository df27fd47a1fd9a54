"""A state that cannot be told from an unsafe one waits for `pairkv admin confirm`."""

import json
import shutil
import time
from pathlib import Path

import pytest
import redis
import test_outdated_inputs
import test_unknown_processes
from harness import LOOPBACK, fetch_path, is_port_open, run_in_background, run_pairkv, wait_until
from resp_support import RespConnection
from test_copied_cluster import start_copy
from test_destructive_commands import pause_pair
from test_restored_files import KEY, kill_controllers, kill_nodes, list_holder_directories

# Fixtures.
original = test_unknown_processes.original
copy = test_unknown_processes.copy


def list_shared_memory_files(cluster):
    descriptors = [
        path for node in cluster.nodes for path in Path(f"/proc/{node['pid']}/fd").iterdir()
    ]
    return [path for path in map(Path.resolve, descriptors) if path.parent == Path("/dev/shm")]


def cut_power_of_nodes(cluster):
    shared_memory_files = list_shared_memory_files(cluster)
    for node in cluster.nodes:
        cluster.pause_node(node["id"])
    kill_nodes(cluster)
    for path in shared_memory_files:
        path.unlink()


def list_pending_commands(*connection_flags):
    output = run_pairkv("status", "--json", *connection_flags, check=False).stdout
    return [item["command"] for item in json.loads(output or "{}").get("confirmations", [])]


@pytest.mark.parametrize("is_rolled_back", [True, False])
def test_only_disk_waits_for_a_confirmation_after_a_reboot(start_cluster, is_rolled_back):
    cluster = start_cluster(bucket_count=16)
    only_directory, empty_directory = list_holder_directories(cluster)
    client = cluster.connect()
    client.set(KEY, "old")
    kill_controllers(cluster)
    earlier_contents = {path: path.read_bytes() for path in only_directory.glob("*.wal")}
    client.set(KEY, "new")
    cut_power_of_nodes(cluster)
    shutil.rmtree(empty_directory)
    if is_rolled_back:
        for path, content in earlier_contents.items():
            path.write_bytes(content)

    result = cluster.run("cluster", "up", check=False)
    with pytest.raises(redis.ResponseError, match="^TRYAGAIN$"):
        cluster.connect().get(KEY)
    assert result.returncode == 1
    assert "pairkv admin confirm disks" in result.stderr
    if not is_rolled_back:
        cluster.run("admin", "confirm", "disks")
        cluster.run("cluster", "up")
        assert cluster.connect().get(KEY) == b"new"


def test_power_loss_with_all_disks_needs_no_confirmation(start_cluster):
    cluster = start_cluster(bucket_count=16)
    cluster.connect().set(KEY, "value")
    kill_controllers(cluster)
    cut_power_of_nodes(cluster)
    cluster.run("cluster", "up")
    assert cluster.connect().get(KEY) == b"value"


def test_status_names_the_command_that_ends_the_wait_for_a_missing_node(start_cluster):
    cluster = start_cluster(bucket_count=16)
    cluster.connect().set(KEY, "value")
    route = cluster.locate_key(KEY)
    cut_power_of_nodes(cluster)
    for node in cluster.nodes:
        if node["id"] != route["primary"]:
            cluster.start_node(node["id"])

    (command,) = wait_until(lambda: list_pending_commands("--dir", cluster.directory), timeout=30)
    assert command in cluster.run("status").stdout
    ports = [controller["http_port"] for controller in cluster.read_manifest()["controllers"]]
    metrics = "".join(fetch_path(port, "/metrics")[1] for port in ports)
    assert "pairkv_cluster_pending_confirmations 1" in metrics
    cluster.run(*command.split()[1:])
    cluster.wait_until_balanced()
    assert cluster.connect(route["backup"]).get(KEY) == b"value"
    cluster.start_node(route["primary"])
    cluster.run("admin", "wait-balanced")


def test_removed_shared_memory_file_is_created_again(start_cluster):
    cluster = start_cluster(node_count=2, bucket_count=1)
    cluster.connect().set(KEY, "value")
    contents = {path: path.read_bytes() for path in list_shared_memory_files(cluster)}
    assert len(contents) == 2
    for path in contents:
        path.unlink()
    wait_until(lambda: all(path.exists() and path.read_bytes() for path in contents), timeout=5)

    # Only that file lets a killed node serve without the other disk.
    kill_controllers(cluster)
    kill_nodes(cluster)
    shutil.rmtree(cluster.directory / "node-1")
    cluster.run("cluster", "up")
    assert cluster.connect().get(KEY) == b"value"


def test_replaced_pair_that_may_still_run_is_not_recovered(start_cluster, base_port, exit_stack):
    flag = "--controller-flag=--failure-timeout-ms=500"
    cluster = start_cluster(flag, node_count=5, bucket_count=1)
    cluster.connect().set(KEY, "old")
    pair = pause_pair(cluster, KEY)
    # As a partition would, this closes the pair's connections to the controllers.
    kill_controllers(cluster)
    ports = [controller["port"] for controller in cluster.read_manifest()["controllers"]]
    wait_until(lambda: not any(map(is_port_open, ports)))
    cluster.run("cluster", "up", "--timeout", 0)
    for node_id in pair:
        flags = [
            f"--id={node_id}",
            f"--host-label=replacement-{node_id}",
            f"--controllers={cluster.read_manifest()['node_settings']['controllers']}",
            f"--data-dir={cluster.directory}/replacement-{node_id}",
            f"--listen-address={LOOPBACK}:{base_port + 2 * node_id}",
            f"--resp-address={LOOPBACK}:{base_port + 2 * node_id + 1}",
        ]
        exit_stack.enter_context(run_in_background(cluster.binary, "node", *flags))
    wait_until(lambda: cluster.run("status", check=False).stdout.count("restarted without") == 2)

    recover = "admin", "recover-bucket", "--all-lost", "--accept-data-loss"
    result = cluster.run(*recover, check=False)
    for node_id in pair:
        cluster.kill_node(node_id)
    assert result.returncode == 1
    assert "pairkv admin confirm stopped" in result.stderr
    cluster.run("admin", "confirm", "stopped")
    cluster.run(*recover)
    wait_until(lambda: cluster.get_status()["buckets"]["serving"])


def test_restored_etcd_is_detected_by_nodes_that_missed_the_later_history(
    start_cluster, exit_stack, tmp_path
):
    def start_cluster_with_one_spare_node(*flags, **options):
        cluster = start_cluster(*flags, **options)
        holder_ids = set(map(cluster.locate_key(KEY).get, ("primary", "backup")))
        spare_ids = [node["id"] for node in cluster.nodes if node["id"] not in holder_ids]
        for node_id in spare_ids[1:]:
            cluster.kill_node(node_id)
        time.sleep(2)  # Too short for an eviction, so they later count towards the majority.
        return cluster

    test_outdated_inputs.test_restored_etcd_is_detected_without_the_later_holders(
        start_cluster_with_one_spare_node, exit_stack, tmp_path
    )


def test_gateway_that_reaches_no_original_node_writes_nothing_to_a_copy(
    original, copy, start_gateway
):
    port = start_gateway(original)
    with RespConnection(port) as connection:
        connection.run_command("MGET", *range(100))
    original_id = original.get_status()["cluster_id"]
    test_unknown_processes.kill_nodes_without_failover(original, range(4))

    def expect_refused_writes():
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            with RespConnection(port) as connection:
                assert connection.run_command("SET", KEY, "for the original") != "OK"

    copy.run("cluster", "up", "--timeout", 0)
    expect_refused_writes()
    controllers = f"--controllers={copy.read_manifest()['node_settings']['controllers']}"
    assert wait_until(lambda: list_pending_commands(controllers)) == [
        "pairkv admin confirm move",
        "pairkv admin confirm fork",
    ]
    assert "pairkv admin confirm move" in (copy.directory / "node-0.log").read_text()
    start_copy(copy, "fork")
    expect_refused_writes()
    assert copy.connect().get(KEY) is None
    assert copy.get_status()["cluster_id"] != original_id

    copy.stop()
    copy.run("cluster", "up")
    copy.run("verify")


def test_new_node_refuses_controllers_of_different_clusters(start_cluster, base_port, tmp_path):
    clusters = [start_cluster(node_count=2, bucket_count=1) for _ in range(2)]
    controllers = [cluster.read_manifest()["node_settings"]["controllers"] for cluster in clusters]
    flags = [
        f"--controllers={','.join(controllers)}",
        f"--data-dir={tmp_path / 'data'}",
        f"--listen-address={LOOPBACK}:{base_port}",
        f"--resp-address={LOOPBACK}:{base_port + 1}",
    ]
    log_path = tmp_path / "node.log"
    with (
        log_path.open("w") as log,
        run_in_background(clusters[0].binary, "node", "--id=7", *flags, stderr=log),
    ):
        wait_until(lambda: any(text in log_path.read_text() for text in ("joins no", "registered")))
        assert [len(cluster.get_status()["nodes"]) for cluster in clusters] == [2, 2]
