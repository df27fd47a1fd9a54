"""A disk that lacks an acknowledged write is refused, and an intact one serves."""

import contextlib
import shutil
from pathlib import Path

import pytest
from harness import Cluster, is_port_open, run_cluster, wait_until
from test_full_disk import NODE_COUNT, mount_node_disks, run_in_mount_namespace
from test_restored_files import (
    KEY,
    expect_refusal_until_recovery,
    kill_controllers,
    kill_nodes,
    list_holder_directories,
)

LAST_VALUE = b"the last value"


def damage_last_value(content, _earlier_content):
    return content.replace(LAST_VALUE, b"a damaged byte")


def restore_earlier_content(_content, earlier_content):
    """What the rollback of a block device does."""
    return earlier_content


def replace_directories_by_copies(cluster, temporary_directory):
    for node in cluster.nodes:
        shutil.move(node["data_dir"], temporary_directory)
        shutil.copytree(temporary_directory, node["data_dir"])
        shutil.rmtree(temporary_directory)


def expect_value_after_start(cluster):
    cluster.run("cluster", "up", "--timeout", 30)
    assert cluster.connect().get(KEY) == LAST_VALUE


@pytest.mark.parametrize("change_content", [damage_last_value, restore_earlier_content])
@pytest.mark.parametrize("stop_nodes", [kill_nodes, Cluster.stop])
def test_only_disk_is_refused_without_its_last_write(start_cluster, change_content, stop_nodes):
    cluster = start_cluster(bucket_count=16)
    bucket = cluster.locate_key(KEY)["bucket"]
    changed_directory, empty_directory = list_holder_directories(cluster)
    client = cluster.connect()
    client.set(KEY, "old")
    kill_controllers(cluster)
    paths = [*changed_directory.glob("*.wal"), *changed_directory.glob("clean-stop")]
    earlier_contents = {path: path.read_bytes() for path in paths}
    client.set(KEY, LAST_VALUE)
    stop_nodes(cluster)
    shutil.rmtree(empty_directory)
    for path, earlier_content in earlier_contents.items():
        path.write_bytes(change_content(path.read_bytes(), earlier_content))

    expect_refusal_until_recovery(cluster, bucket)


@pytest.mark.parametrize("old_release", ["0.1.3"])
def test_directories_that_were_moved_before_the_upgrade_serve(start_cluster, old_binary, tmp_path):
    old_cluster = start_cluster(bucket_count=16, binary=old_binary)
    old_cluster.connect().set(KEY, LAST_VALUE)
    old_cluster.stop()
    replace_directories_by_copies(old_cluster, tmp_path / "original")
    expect_value_after_start(old_cluster)
    kill_controllers(old_cluster)
    kill_nodes(old_cluster)

    expect_value_after_start(Cluster(old_cluster.directory))


def stop_nodes_before_registration(cluster):
    for node in cluster.nodes:
        cluster.run("cluster", "start-node", node["id"], "--timeout", 0)
        wait_until(lambda port=node["resp_port"]: is_port_open(port))
        cluster.run("cluster", "stop-node", node["id"])


def test_copies_made_after_a_stop_without_a_controller_serve(start_cluster, tmp_path):
    cluster = start_cluster(bucket_count=16)
    cluster.connect().set(KEY, LAST_VALUE)
    kill_controllers(cluster)
    kill_nodes(cluster)
    for _ in range(2):
        stop_nodes_before_registration(cluster)
        replace_directories_by_copies(cluster, tmp_path / "original")

    expect_value_after_start(cluster)


def test_stop_without_a_controller_does_not_make_copies_trusted(start_cluster, tmp_path):
    cluster = start_cluster(bucket_count=16)
    bucket = cluster.locate_key(KEY)["bucket"]
    kill_controllers(cluster)
    kill_nodes(cluster)
    replace_directories_by_copies(cluster, tmp_path / "original")
    stop_nodes_before_registration(cluster)

    expect_refusal_until_recovery(cluster, bucket)


def check_move_from_full_disks(directory):
    mount_node_disks(directory, "size=24m")
    with run_cluster(directory, node_count=NODE_COUNT, bucket_count=16) as cluster:
        cluster.connect().set(KEY, LAST_VALUE)
        data_directories = [Path(node["data_dir"]) for node in cluster.nodes]
        for data_directory in data_directories:
            with contextlib.suppress(OSError):
                (data_directory / "padding").write_bytes(bytes(24 * 2**20))
            assert shutil.disk_usage(data_directory).free == 0
        cluster.stop()
        for data_directory in data_directories:
            shutil.copytree(data_directory, data_directory.with_suffix(".copy"))
        mount_node_disks(directory, "size=1g")
        for data_directory in data_directories:
            shutil.copytree(data_directory.with_suffix(".copy"), data_directory, dirs_exist_ok=True)

        expect_value_after_start(cluster)


def test_copies_made_after_a_stop_on_full_disks_serve(tmp_path):
    run_in_mount_namespace(check_move_from_full_disks, tmp_path / "cluster")
