"""No command on a copy of a cluster directory reaches the cluster of the original."""

import shutil

import pytest
from harness import LOOPBACK, Cluster


def list_pids(cluster):
    manifest = cluster.read_manifest()
    return [item["pid"] for kind in ("etcd", "controllers", "nodes") for item in manifest[kind]]


@pytest.mark.parametrize("is_copied_while_running", [True, False])
def test_commands_on_a_copy_leave_the_original_alone(
    start_cluster, tmp_path, base_port, is_copied_while_running
):
    original = start_cluster(bucket_count=16)
    original.connect().set("key", "value")
    if not is_copied_while_running:
        original.stop()
    # The files of a running node change during the copy, and no command here reads them.
    shutil.copytree(original.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.wal"))
    copy = Cluster(tmp_path / "copy")
    original.run("cluster", "up")
    original.run("admin", "drain", 3)
    original.run("cluster", "stop-node", 3)
    pids = list_pids(original)

    for command in (
        ["status"],
        ["verify"],
        ["locate", "key"],
        ["admin", "drain", 1],
        ["admin", "remove", 3],
        ["bench", "--accounts", 100, "--rate", 100, "--duration", 1],
        ["gateway", "--resp-address", f"{LOOPBACK}:{base_port}"],
        ["cluster", "restart"],
        ["cluster", "replace-etcd", 1],
        ["cluster", "up"],
        ["cluster", "start-node", 3],
        ["cluster", "add-node"],
    ):
        result = copy.run(*command, check=False, timeout=30)
        assert result.returncode == 1, command
        assert "no process runs from" in result.stderr or "is a copy" in result.stderr, command
    copy.run("cluster", "stop-node", 0)
    copy.run("cluster", "down")

    status = original.get_status()
    assert [node["state"] for node in status["nodes"]] == ["up", "up", "up", "drained"]
    assert list_pids(original) == pids
    assert list(original.connect().scan_iter()) == [b"key"]


def test_renamed_directory_keeps_its_processes(start_cluster, tmp_path):
    cluster = start_cluster(bucket_count=16)
    cluster.directory = cluster.directory.rename(tmp_path / "renamed")
    cluster.run("verify")
    cluster.stop()
    assert set(list_pids(cluster)) == {None}
