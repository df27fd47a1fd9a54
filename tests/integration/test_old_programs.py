"""A cluster at this release's format version excludes the programs of earlier releases."""

import shutil
import time
from pathlib import Path

import pytest
from conftest import PREVIOUS_RELEASE, RETIRED_RELEASES
from harness import Cluster, run_in_background, run_pairkv, wait_until
from test_upgrade import FORMAT_VERSION, expect_upgraded, stop_controller

ALL_RELEASES = [*RETIRED_RELEASES, PREVIOUS_RELEASE]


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


@pytest.mark.parametrize("old_release", ALL_RELEASES)
def test_old_node_is_refused(start_cluster, old_binary):
    cluster = start_cluster(bucket_count=16)
    cluster.connect().mset({f"key:{index}": index for index in range(100)})
    cluster.run("cluster", "stop-node", 3)
    data_directory = Path(cluster.get_node(3)["data_dir"])
    files = read_files(data_directory)
    assert "but this program reads only" in run_old_node(old_binary, cluster, 3)
    assert read_files(data_directory) == files

    shutil.rmtree(data_directory)
    assert f"needs format version {FORMAT_VERSION}, but the program of node 3" in run_old_node(
        old_binary, cluster, 3
    )
    cluster.start_node(3)
    cluster.wait_until_balanced()
    expect_upgraded(cluster)


@pytest.mark.parametrize("old_release", ALL_RELEASES)
def test_old_controller_stays_a_standby(start_cluster, old_binary, tmp_path):
    cluster = start_cluster(bucket_count=16)
    for controller in cluster.read_manifest()["controllers"]:
        stop_controller(controller)
    log_file = tmp_path / "old-controller.log"
    command = (old_binary, "controller", "--config", cluster.directory / "controller-0.conf")
    with log_file.open("w") as log, run_in_background(*command, stdout=log, stderr=log):
        expected_text = "log/head is not in"
        wait_until(lambda: expected_text in log_file.read_text())
        time.sleep(2)  # Twice the takeover timeout.
        assert cluster.run_json("status", check=False)["active_controller"] is None
    cluster.run("cluster", "up")
    cluster.wait_until_balanced()
    expect_upgraded(cluster)


@pytest.mark.parametrize("old_release", RETIRED_RELEASES)
def test_retired_client_is_refused(shared_cluster, old_binary):
    flags = ["--seeds", shared_cluster.get_seeds(), "--duration", 1]
    result = run_pairkv("bench", *flags, binary=old_binary, check=False, timeout=60)
    assert result.returncode != 0
    assert "this client is of a release before 0.2.1" in result.stderr


@pytest.mark.parametrize("old_release", RETIRED_RELEASES)
def test_rolling_upgrade_from_a_retired_release_is_refused_and_changes_nothing(
    start_cluster, old_binary
):
    old_cluster = start_cluster(bucket_count=16, binary=old_binary)
    cluster = Cluster(old_cluster.directory)
    assert "the server runs a release before 0.2.1" in cluster.run("status", check=False).stderr

    cluster.run("cluster", "stop-node", 3)
    cluster.run("cluster", "start-node", 3, "--timeout", 0, check=False)
    node_log = cluster.directory / "node-3.log"
    wait_until(lambda: "the server runs a release before 0.2.1" in node_log.read_text())
    cluster.run("cluster", "stop-node", 3)
    old_cluster.start_node(3)
    old_cluster.run("admin", "wait-balanced")

    for controller in cluster.read_manifest()["controllers"]:
        stop_controller(controller)
    log_file = cluster.directory / "new-controller.log"
    command = (cluster.binary, "controller", "--config", cluster.directory / "controller-0.conf")
    with log_file.open("w") as log, run_in_background(*command, stdout=log, stderr=log):
        wait_until(lambda: "allows no rolling upgrade; stop every process" in log_file.read_text())
        assert old_cluster.connect().mset(dict.fromkeys(range(100), "served"))
    old_cluster.run("cluster", "up")
    old_cluster.kill_node(0)
    assert old_cluster.connect(1).mget(range(100)) == [b"served"] * 100
