"""Open bugs in which a copy or an earlier state of a cluster passes for the current one."""

import time

import pytest
import test_outdated_inputs
import test_unknown_processes
from harness import run_pairkv
from resp_support import RespConnection
from test_outdated_inputs import copy_directories, write_and_stop

# Fixtures.
original = test_unknown_processes.original
copy = test_unknown_processes.copy


@pytest.mark.xfail(reason="2.6: without an original node, a copy equals a restore", strict=False)
def test_gateway_that_reaches_no_original_node_writes_nothing_to_a_copy(
    original, copy, start_gateway
):
    port = start_gateway(original)
    with RespConnection(port) as connection:
        connection.run_command("MGET", *range(100))
    test_unknown_processes.kill_nodes_without_failover(original, range(4))
    copy.run("cluster", "up")
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        with RespConnection(port) as connection:
            connection.run_command("SET", "key", "for the original")
        assert copy.connect().get("key") is None


def run_recover(directories, output_directory):
    arguments = ("--to", output_directory, "--nodes", len(directories), *directories)
    return run_pairkv("backup", "recover", *arguments, check=False, timeout=20)


@pytest.mark.xfail(reason="W7: a stale original directory vouches for old copies", strict=False)
def test_recover_doubts_an_old_copy_beside_a_stale_original(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    write_and_stop(cluster, "old")
    replaced_directory = (cluster.directory / "node-0").rename(tmp_path / "node-0")
    (old_copy,) = copy_directories(cluster, ["node-1"], tmp_path)
    write_and_stop(cluster, "new")
    assert run_recover([replaced_directory, old_copy], tmp_path / "backups").returncode == 1


@pytest.mark.xfail(reason="W7: rolled-back directories equal current ones", strict=False)
def test_recover_doubts_directories_that_were_rolled_back_in_place(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    write_and_stop(cluster, "old")
    earlier_contents = {path: path.read_bytes() for path in cluster.directory.glob("node-?/*")}
    write_and_stop(cluster, "new")
    for path in set(cluster.directory.glob("node-?/*")) - set(earlier_contents):
        path.unlink()
    for path, content in earlier_contents.items():
        # The rollback of a device preserves the ctime of an unchanged file, such as `origin`.
        if not path.exists() or path.read_bytes() != content:
            path.write_bytes(content)
    directories = [cluster.directory / name for name in ("node-0", "node-1")]
    assert run_recover(directories, tmp_path / "backups").returncode == 1


@pytest.mark.xfail(reason="W15: no registering node has seen the later history", strict=False)
def test_restored_etcd_is_detected_by_nodes_that_missed_the_later_history(
    start_cluster, exit_stack, tmp_path
):
    def start_cluster_with_one_spare_node(*flags, **options):
        cluster = start_cluster(*flags, **options)
        holder_ids = set(map(cluster.locate_key("key").get, ("primary", "backup")))
        spare_ids = [node["id"] for node in cluster.nodes if node["id"] not in holder_ids]
        for node_id in spare_ids[1:]:
            cluster.kill_node(node_id)
        time.sleep(2)  # The controller evicts them.
        return cluster

    test_outdated_inputs.test_restored_etcd_is_detected_without_the_later_holders(
        start_cluster_with_one_spare_node, exit_stack, tmp_path
    )
