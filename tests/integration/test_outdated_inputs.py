"""An outdated backup, data directory or etcd snapshot does not pass for the current one."""

import json
import shutil
import subprocess
import time
from datetime import datetime

import pytest
import redis
from harness import LOOPBACK, is_port_open, run_pairkv, wait_until
from test_copied_cluster import restore_etcd, start_by_hand


def copy_directories(cluster, names, output_directory):
    return [shutil.copytree(cluster.directory / name, output_directory / name) for name in names]


def write_and_stop(cluster, value):
    cluster.run("cluster", "up")
    cluster.connect().set("key", value)
    cluster.stop()


def test_recover_doubts_old_copies_of_all_directories(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    write_and_stop(cluster, "old")
    copies = copy_directories(cluster, ("node-0", "node-1"), tmp_path)
    write_and_stop(cluster, "new")
    recover = ("backup", "recover", "--to", tmp_path / "backups", "--nodes", 2)
    result = run_pairkv(*recover, *copies, check=False)
    assert result.returncode == 1
    assert "no original directory" in result.stderr


@pytest.mark.parametrize("start_count", [1, 2])
def test_recover_doubts_a_directory_of_another_history(start_cluster, tmp_path, start_count):
    cluster = start_cluster(node_count=2, bucket_count=4)
    cluster.stop()
    saved_directory = shutil.copytree(cluster.directory, tmp_path / "saved")
    write_and_stop(cluster, "discarded")
    (foreign_directory,) = copy_directories(cluster, ["node-1"], tmp_path)
    shutil.rmtree(cluster.directory)
    saved_directory.rename(cluster.directory)
    for _ in range(start_count):
        write_and_stop(cluster, "acknowledged")
    recover = ("backup", "recover", "--to", tmp_path / "backups", "--nodes", 2)
    result = run_pairkv(*recover, cluster.directory / "node-0", foreign_directory, check=False)
    assert result.returncode == 1
    assert "a copy of the cluster" in result.stderr


def read_complete_time(directories, output_directory):
    arguments = "--to", output_directory, "--nodes", len(directories), *directories
    result = json.loads(run_pairkv("backup", "recover", "--json", *arguments).stdout)
    return datetime.strptime(result["complete_until"], "%Y-%m-%dT%H:%M:%S%z").timestamp()


@pytest.mark.parametrize("is_rolled_back_in_place", [True, False])
def test_recover_reports_the_time_of_outdated_directories(
    start_cluster, tmp_path, is_rolled_back_in_place
):
    cluster = start_cluster(node_count=2, bucket_count=4)
    start_time = int(time.time())
    write_and_stop(cluster, "old")
    stop_time = time.time()
    time.sleep(1.1)  # The reported time has whole seconds.
    if is_rolled_back_in_place:
        earlier_contents = {path: path.read_bytes() for path in cluster.directory.glob("node-?/*")}
        write_and_stop(cluster, "new")
        for path in set(cluster.directory.glob("node-?/*")) - set(earlier_contents):
            path.unlink()
        for path, content in earlier_contents.items():
            # The rollback of a device preserves the ctime of an unchanged file, such as `origin`.
            if not path.exists() or path.read_bytes() != content:
                path.write_bytes(content)
        directories = [cluster.directory / name for name in ("node-0", "node-1")]
    else:
        directories = [(cluster.directory / "node-0").rename(tmp_path / "node-0")]
        directories.append(
            shutil.copytree(
                cluster.directory / "node-1", tmp_path / "node-1", copy_function=shutil.copy
            )
        )
        write_and_stop(cluster, "new")
    assert start_time <= read_complete_time(directories, tmp_path / "backups") <= stop_time


def test_recover_reports_the_time_of_a_crash(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    time.sleep(2)  # Each node stores its map within about a second.
    write_time = int(time.time() - 0.02)  # File times lag by up to one clock tick.
    cluster.connect().set("key", "value")
    for node_id in range(2):
        cluster.kill_node(node_id)
    crash_time = time.time()
    time.sleep(1.1)
    directories = [cluster.directory / name for name in ("node-0", "node-1")]
    assert write_time <= read_complete_time(directories, tmp_path / "backups") <= crash_time


def test_failed_recover_does_not_select_an_older_backup(start_cluster, tmp_path):
    source, target = (start_cluster(node_count=2, bucket_count=4) for _ in range(2))
    directory = tmp_path / "recovered"
    write_and_stop(source, "old")
    source.run("backup", "recover", "--to", directory)
    source.run("cluster", "up")
    source.connect().set("key", "new")
    assert source.run("backup", "recover", "--to", directory, check=False).returncode == 1

    result = target.run("backup", "restore", directory, "--accept-unproven", check=False)
    assert (result.returncode, target.connect().get("key")) == (1, None)
    assert run_pairkv("backup", "export", directory, check=False).returncode == 1
    assert '"old"' in run_pairkv("backup", "export", directory, "--backup", 1).stdout

    source.stop()
    source.run("backup", "recover", "--to", directory)
    target.run("backup", "restore", directory)
    assert target.connect().get("key") == b"new"


def test_restored_etcd_is_detected_without_the_later_holders(start_cluster, exit_stack, tmp_path):
    flag = "--controller-flag=--failure-timeout-ms=1000"
    cluster = start_cluster(flag, node_count=5, bucket_count=1)
    cluster.connect().set("key", "old")
    old_route = cluster.locate_key("key")
    endpoint = f"--endpoints={LOOPBACK}:{cluster.read_manifest()['etcd'][0]['port']}"
    snapshot = tmp_path / "snapshot.db"
    subprocess.run(["etcdctl", endpoint, "snapshot", "save", snapshot], check=True)
    cluster.kill_node(old_route["primary"])
    wait_until(lambda: cluster.locate_key("key")["primary"] != old_route["primary"])
    cluster.wait_until_balanced()
    cluster.connect(old_route["backup"]).set("key", "new")
    holder_ids = list(map(cluster.locate_key("key").get, ("primary", "backup")))
    cluster.stop()

    # Without its SHA-256 suffix, a snapshot is a member's database file.
    (cluster.directory / "etcd-0/member/snap/db").write_bytes(snapshot.read_bytes()[:-32])
    restore_etcd(cluster.directory)
    names = [f"{kind}-{index}" for kind in ("etcd", "controller") for index in range(3)]
    for name in names + [f"node-{index}" for index in range(5) if index not in holder_ids]:
        start_by_hand(exit_stack, cluster, name)
    flags = ["--seeds", cluster.get_seeds()]

    def has_halted():
        logs = cluster.directory.glob("controller-*.log")
        return any("store went backwards" in path.read_text() for path in logs)

    def is_decided_after_removals():
        for node_id in holder_ids:
            run_pairkv("admin", "remove", node_id, *flags, check=False)
        status = json.loads(run_pairkv("status", "--json", *flags, check=False).stdout or "{}")
        is_removed = len(status.get("nodes", [])) == 3
        return is_removed and (status["buckets"]["serving"] or status["confirmations"])

    wait_until(lambda: has_halted() or is_decided_after_removals())
    wait_until(lambda: is_port_open(cluster.get_node(old_route["primary"])["resp_port"]))
    with pytest.raises(redis.ResponseError, match="^TRYAGAIN"):
        cluster.connect(old_route["primary"]).get("key")
