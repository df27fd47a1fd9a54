"""Data directories that are restored from a copy which the controller knows no later state of."""

import json
import os
import shutil
import signal
import subprocess

import pytest
import redis
from harness import is_port_open, wait_until

KEY = "key"


def copy_without_times(source, target):
    shutil.rmtree(target)
    subprocess.run(["cp", "-r", source, target], check=True)


def overwrite_in_place(source, target):
    subprocess.run(["cp", "-a", f"{source}/.", target], check=True)


def replace_changed_files(source, target):
    """What `rsync -a` does."""
    for path in source.iterdir():
        if path.read_bytes() != (target / path.name).read_bytes():
            shutil.copy2(path, target / "temporary")
            (target / "temporary").rename(target / path.name)


def delete_files(_source, target):
    shutil.rmtree(target)


def kill_controllers(cluster):
    for controller in cluster.read_manifest()["controllers"]:
        os.kill(controller["pid"], signal.SIGKILL)


def list_holder_directories(cluster):
    route = cluster.locate_key(KEY)
    return [cluster.directory / f"node-{route[role]}" for role in ("primary", "backup")]


def kill_nodes(cluster):
    for node in cluster.nodes:
        cluster.kill_node(node["id"])


def read_status(cluster):
    """Returns None while no process answers."""
    return json.loads(cluster.run("status", "--json", check=False).stdout or "null")


def expect_refusal_until_recovery(cluster, bucket):
    cluster.run("cluster", "up", "--timeout", 0)

    def is_decided():
        status = read_status(cluster)
        return status and (
            status["buckets"]["serving"] == status["buckets"]["total"]
            or any(
                refusal["bucket"] == bucket and "may lack its last writes" in refusal["reason"]
                for refusal in status["refused_buckets"]
            )
        )

    wait_until(is_decided)
    wait_until(lambda: all(is_port_open(node["resp_port"]) for node in cluster.nodes))
    with pytest.raises(redis.ResponseError, match="^TRYAGAIN$"):
        print("the bucket served", cluster.connect().get(KEY))
    wait_until(lambda: all(node["state"] == "up" for node in read_status(cluster)["nodes"]))
    cluster.run("admin", "recover-bucket", "--all-lost", "--accept-data-loss")
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0)


@pytest.mark.parametrize(
    "restore_functions",
    [
        (copy_without_times, delete_files),
        (overwrite_in_place, delete_files),
        (replace_changed_files, delete_files),
        (copy_without_times, copy_without_times),
    ],
    ids=lambda functions: "-".join(function.__name__ for function in functions),
)
def test_bucket_refuses_a_copy_from_a_controller_outage(start_cluster, tmp_path, restore_functions):
    cluster = start_cluster(bucket_count=16)
    bucket = cluster.locate_key(KEY)["bucket"]
    directories = list_holder_directories(cluster)
    client = cluster.connect()
    client.set(KEY, "first")
    kill_controllers(cluster)
    client.set(KEY, "old")
    for directory in directories:
        shutil.copytree(directory, tmp_path / directory.name)
    client.set(KEY, "new")
    kill_nodes(cluster)
    for restore, directory in zip(restore_functions, directories, strict=True):
        restore(tmp_path / directory.name, directory)

    expect_refusal_until_recovery(cluster, bucket)
    assert cluster.connect().get(KEY) == b"old"


def test_bucket_refuses_a_log_that_ends_before_its_clean_stop(start_cluster):
    cluster = start_cluster(bucket_count=16)
    bucket = cluster.locate_key(KEY)["bucket"]
    damaged_directory, empty_directory = list_holder_directories(cluster)
    client = cluster.connect()
    client.set(KEY, "old")
    kill_controllers(cluster)
    client.set(KEY, "the last value")
    cluster.stop()
    shutil.rmtree(empty_directory)
    for path in damaged_directory.glob("*.wal"):
        path.write_bytes(path.read_bytes().replace(b"the last value", b"a damaged byte"))

    expect_refusal_until_recovery(cluster, bucket)
    assert cluster.connect().get(KEY) == b"old"


def test_original_files_serve_alone_after_a_controller_outage(start_cluster):
    cluster = start_cluster(bucket_count=16)
    moved_directory, empty_directory = list_holder_directories(cluster)
    client = cluster.connect()
    client.set(KEY, "old")
    kill_controllers(cluster)
    client.set(KEY, "new")
    kill_nodes(cluster)
    shutil.rmtree(empty_directory)
    moved_directory.rename(cluster.directory / "moved").rename(moved_directory)

    cluster.run("cluster", "up")
    assert cluster.connect().get(KEY) == b"new"


def test_copies_made_after_a_clean_stop_serve_also_after_a_later_crash(start_cluster, tmp_path):
    cluster = start_cluster(bucket_count=16)
    cluster.connect().set(KEY, "value")
    cluster.stop()
    for node in cluster.nodes:
        shutil.move(node["data_dir"], tmp_path / "original")
        shutil.copytree(tmp_path / "original", node["data_dir"])
        shutil.rmtree(tmp_path / "original")

    cluster.run("cluster", "up")
    assert cluster.connect().get(KEY) == b"value"
    kill_controllers(cluster)
    kill_nodes(cluster)
    cluster.run("cluster", "up")
    assert cluster.connect().get(KEY) == b"value"
