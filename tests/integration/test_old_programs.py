"""A cluster at this release's format version excludes the programs of earlier releases."""

import shutil
import time
from pathlib import Path

from harness import run_in_background, run_pairkv, wait_until
from test_upgrade import expect_upgraded, stop_controller


def read_files(directory):
    return {path.name: (path.stat().st_mtime_ns, path.read_bytes()) for path in directory.iterdir()}


def run_old_node(old_binary, cluster, node_id):
    """Returns the output of the old binary, which must exit with an error."""
    result = run_pairkv(
        *("node", "--config", cluster.directory / f"node-{node_id}.conf"),
        *("--data-dir", cluster.get_node(node_id)["data_dir"]),
        binary=old_binary,
        check=False,
        timeout=30,
    )
    assert result.returncode == 1
    return result.stdout + result.stderr


def test_old_node_is_refused(start_cluster, old_binary):
    cluster = start_cluster(bucket_count=16)
    cluster.connect().mset({f"key:{index}": index for index in range(100)})
    cluster.run("cluster", "stop-node", 3)
    data_directory = Path(cluster.get_node(3)["data_dir"])
    files = read_files(data_directory)
    assert "the log has format version 4, but this program reads only" in run_old_node(
        old_binary, cluster, 3
    )
    assert read_files(data_directory) == files

    shutil.rmtree(data_directory)
    assert "the cluster has format version 4, but the program of node 3" in run_old_node(
        old_binary, cluster, 3
    )
    cluster.start_node(3)
    cluster.wait_until_balanced()
    expect_upgraded(cluster)


def test_old_controller_stays_a_standby(start_cluster, old_binary, old_format_version, tmp_path):
    cluster = start_cluster(bucket_count=16)
    for controller in cluster.read_manifest()["controllers"]:
        stop_controller(controller)
    log_file = tmp_path / "old-controller.log"
    command = (old_binary, "controller", "--config", cluster.directory / "controller-0.conf")
    with log_file.open("w") as log, run_in_background(*command, stdout=log, stderr=log):
        expected_text = f"log/head is not in a format version from 1 to {old_format_version}"
        wait_until(lambda: expected_text in log_file.read_text())
        time.sleep(2)  # Twice the takeover timeout.
        assert cluster.run_json("status", check=False)["active_controller"] is None
    cluster.run("cluster", "up")
    cluster.wait_until_balanced()
    expect_upgraded(cluster)
