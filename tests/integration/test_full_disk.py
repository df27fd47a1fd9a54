"""Nodes on file systems that fill up, and on one that fails."""

import contextlib
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
import redis
from harness import fetch_path, run_cluster, wait_until

NODE_COUNT = 4
VALUE = b"x" * 8192


def run_in_mount_namespace(function, *arguments):
    """Runs `function` of this module in a process that may mount file systems."""
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("mount namespaces are not available")
    module = function.__module__
    code = f"import sys, {module}; {module}.{function.__name__}(*sys.argv[1:])"
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-c", code, *arguments]
    subprocess.run(command, cwd=Path(__file__).parent, check=True)


def mount_node_disks(directory, options):
    for node_id in range(NODE_COUNT):
        path = Path(directory) / f"node-{node_id}"
        path.mkdir(parents=True, exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", path], check=True)


def write_until_error(client):
    """Returns the acknowledged keys."""
    keys = []
    try:
        while True:
            batch = [f"key:{len(keys) + index}" for index in range(20)]
            client.mset(dict.fromkeys(batch, VALUE))
            keys += batch
    except redis.ResponseError:
        return keys


def get_probe_codes(node):
    return [fetch_path(node["http_port"], path)[0] for path in ("/livez", "/readyz")]


def check_cluster_resumes(directory):
    mount_node_disks(directory, "size=24m")
    with run_cluster(directory, node_count=NODE_COUNT) as cluster:
        pids = [node["pid"] for node in cluster.nodes]
        keys = write_until_error(cluster.connect())
        assert len(keys) > 1000
        wait_until(lambda: [200, 503] in map(get_probe_codes, cluster.nodes))
        assert any(
            "the disk is full" in Path(node["log_file"]).read_text() for node in cluster.nodes
        )

        mount_node_disks(directory, "remount,size=1g")
        cluster.run("admin", "wait-balanced", "--timeout", 120)
        assert [node["pid"] for node in cluster.nodes] == pids
        assert all(get_probe_codes(node) == [200, 200] for node in cluster.nodes)
        assert cluster.connect().set("later", "value")
        cluster.stop()
        cluster.run("cluster", "up")
        assert all(
            cluster.connect().exists(*keys[i : i + 20]) == 20 for i in range(0, len(keys), 20)
        )
        cluster.run("verify")


def test_nodes_resume_when_their_disks_have_space(tmp_path):
    run_in_mount_namespace(check_cluster_resumes, tmp_path)


def check_start_with_one_full_disk(directory):
    mount_node_disks(directory, "size=256m")
    with run_cluster(directory, node_count=NODE_COUNT, bucket_count=16) as cluster:
        filler = Path(directory) / "node-1/filler"
        subprocess.run(["dd", "if=/dev/zero", f"of={filler}", "bs=1M"], capture_output=True)

        def has_failed():
            with contextlib.suppress(redis.ResponseError):
                cluster.connect().mset({f"key:{index}": VALUE for index in range(100)})
            return get_probe_codes(cluster.get_node(1)) == [200, 503]

        wait_until(has_failed)
        wait_until(lambda: cluster.get_status()["nodes"][1]["state"] == "down")
        cluster.wait_until_balanced()
        cluster.stop()
        result = cluster.run("cluster", "up", "--timeout", 20, check=False)
        assert "node 1" in result.stderr and "keep running" in result.stderr
        assert cluster.connect().set("key", "value")


def test_cluster_up_keeps_a_serving_cluster_with_one_full_disk(tmp_path):
    run_in_mount_namespace(check_start_with_one_full_disk, tmp_path)


def test_failed_log_fails_the_liveness_probe(cluster):
    node = cluster.get_node(1)
    assert get_probe_codes(node) == [200, 200]
    # The node may create a spare segment during the removal.
    while Path(node["data_dir"]).exists():
        shutil.rmtree(node["data_dir"], ignore_errors=True)
    client = cluster.connect()

    def has_failed():
        with contextlib.suppress(redis.ResponseError):
            client.mset({f"key:{index}": VALUE for index in range(100)})
        return get_probe_codes(node) == [503, 503]

    wait_until(has_failed)
