"""`backup recover` and `backup create` succeed only with a result that is current and whole."""

import json
import shutil
import signal
import time

import pytest
from harness import run_pairkv, wait_until

KEYS = [f"wallet:{index}" for index in range(100)]


def write_keys(cluster, value, node_id):
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0)
    cluster.connect(node_id).mset(dict.fromkeys(KEYS, value))


def get_data_directory(cluster, node_id):
    return cluster.directory / f"node-{node_id}"


def remove_node(cluster, node_id):
    wait_until(lambda: cluster.run("admin", "remove", node_id, check=False).returncode == 0, 15)


def copy_paused_nodes(cluster, node_ids, output_directory):
    """All nodes pause, so that no bucket changes its epoch between two copies."""
    for node in cluster.nodes:
        cluster.pause_node(node["id"])
    for node_id in node_ids:
        shutil.copytree(get_data_directory(cluster, node_id), output_directory / str(node_id))
    for node in cluster.nodes:
        cluster.resume_node(node["id"])


def replace_directories(cluster, node_ids, input_directory):
    for node_id in node_ids:
        shutil.rmtree(get_data_directory(cluster, node_id))
        (input_directory / str(node_id)).rename(get_data_directory(cluster, node_id))


def expect_nothing_proven(cluster, tmp_path):
    """Returns the standard error output."""
    result = cluster.run("backup", "recover", "--to", tmp_path / "backups", "--json", check=False)
    report = json.loads(result.stdout)
    assert len(report["unproven_buckets"]) == report["buckets"], result.stderr
    assert result.returncode == 1
    return result.stderr


@pytest.mark.parametrize("has_maps", [True, False])
def test_recover_doubts_former_holders_after_two_empty_restarts(start_cluster, tmp_path, has_maps):
    cluster = start_cluster(bucket_count=4)
    for node_id in (2, 3):
        cluster.run("admin", "drain", node_id)
    cluster.wait_until_balanced()
    write_keys(cluster, "old", 3)
    cluster.kill_node(0)
    for node_id in (2, 3):
        cluster.run("admin", "undrain", node_id)
    write_keys(cluster, "old", 3)
    wait_until(lambda: cluster.run("admin", "safe-to-stop", 1, check=False).returncode == 0)
    cluster.kill_node(1)
    write_keys(cluster, "new", 3)
    for node_id in (2, 3):
        cluster.kill_node(node_id)
        shutil.rmtree(get_data_directory(cluster, node_id))
    for node_id in (2, 3):
        cluster.start_node(node_id)
    cluster.stop()
    if not has_maps:  # Release 0.2.0 stores none.
        for path in cluster.directory.glob("node-*/last-map"):
            path.unlink()
    expect_nothing_proven(cluster, tmp_path)


def test_recover_doubts_two_holders_that_restarted_with_old_copies(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    write_keys(cluster, "old", 0)
    copy_paused_nodes(cluster, (0, 1), tmp_path)
    write_keys(cluster, "new", 0)
    for node_id in (0, 1):
        cluster.kill_node(node_id)
    replace_directories(cluster, (0, 1), tmp_path)
    for node_id in (0, 1):
        cluster.start_node(node_id)
    cluster.stop()
    assert "both of its last holders" in expect_nothing_proven(cluster, tmp_path)


@pytest.mark.parametrize("copied_node_ids", [(0,), (0, 1)])
def test_recover_counts_a_copy_of_a_running_node(start_cluster, tmp_path, copied_node_ids):
    cluster = start_cluster(bucket_count=16)
    write_keys(cluster, "old", 0)
    copy_paused_nodes(cluster, copied_node_ids, tmp_path)
    write_keys(cluster, "new", 0)
    cluster.stop()
    replace_directories(cluster, copied_node_ids, tmp_path)
    if 1 not in copied_node_ids:
        shutil.rmtree(get_data_directory(cluster, 1))
    assert "a copy of a running node's files" in expect_nothing_proven(cluster, tmp_path)


def test_recover_counts_logs_that_end_before_their_clean_stop(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, bucket_count=16)
    copy_paused_nodes(cluster, (0, 1), tmp_path)
    write_keys(cluster, "new", 0)
    cluster.stop()
    for node_id in (0, 1):
        shutil.copy(get_data_directory(cluster, node_id) / "clean-stop", tmp_path / str(node_id))
    replace_directories(cluster, (0, 1), tmp_path)
    assert "ends before its last clean stop" in expect_nothing_proven(cluster, tmp_path)


def test_recover_counts_copies_from_an_earlier_clean_stop(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, bucket_count=16)
    write_keys(cluster, "old", 0)
    cluster.stop()
    copies = [
        shutil.copytree(get_data_directory(cluster, node_id), tmp_path / str(node_id))
        for node_id in range(3)
    ]
    directories = *copies[:2], get_data_directory(cluster, 2)
    run_pairkv("backup", "recover", "--to", tmp_path / "current", "--nodes", 3, *directories)
    shutil.rmtree(copies[2])
    cluster.run("cluster", "up")
    write_keys(cluster, "new", 0)
    cluster.stop()
    cluster.run("backup", "recover", "--to", tmp_path / "current")
    replace_directories(cluster, (0, 1), tmp_path)
    assert "ends before its last start" in expect_nothing_proven(cluster, tmp_path)


def test_recover_proves_a_cluster_whose_disks_were_all_replaced(start_cluster, tmp_path):
    cluster = start_cluster(node_count=3, bucket_count=16)
    write_keys(cluster, "value", 0)
    for node_id in range(3):
        cluster.kill_node(node_id)
        shutil.rmtree(get_data_directory(cluster, node_id))
        cluster.start_node(node_id)
        cluster.wait_until_balanced()
    map_file = get_data_directory(cluster, 2) / "last-map"
    wait_until(lambda: map_file.exists() and map_file.stat().st_size > 0)
    cluster.signal_node(2, signal.SIGKILL)
    cluster.stop()
    assert cluster.run_json("backup", "recover", "--to", tmp_path / "backups")["keys"] == len(KEYS)


def test_recover_does_not_miss_drained_and_removed_nodes(start_cluster, tmp_path):
    cluster = start_cluster(bucket_count=8)
    write_keys(cluster, "value", 0)
    time.sleep(2)  # Every node has stored the map of the last start.
    for node_id in (2, 3):
        cluster.run("admin", "drain", node_id)
        cluster.run("cluster", "stop-node", node_id)
        remove_node(cluster, node_id)
    cluster.stop()
    directories = [get_data_directory(cluster, node_id) for node_id in (0, 1)]
    run_pairkv("backup", "recover", "--to", tmp_path / "backups", "--nodes", 2, *directories)


def test_create_does_not_build_on_a_damaged_file(cluster, tmp_path):
    directory = tmp_path / "backups"
    write_keys(cluster, "value", 0)
    cluster.run("backup", "create", "--to", directory)
    data_file = directory / "backup-000001.data"
    data_file.write_bytes(data_file.read_bytes().replace(b"value", b"VALUE", 1))
    assert "wrong checksum" in cluster.run("backup", "create", "--to", directory).stderr
    lines = run_pairkv("backup", "export", directory).stdout.splitlines()
    assert [json.loads(line)["value"] for line in lines] == ["value"] * len(KEYS)
