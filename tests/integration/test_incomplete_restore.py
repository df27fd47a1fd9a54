"""No command takes a partly restored cluster for a whole one."""

import contextlib
import shutil
import signal
import subprocess
import time

import pytest
from harness import PAIRKV, run_in_background, run_pairkv, wait_until

KEY_COUNT = 6000


@pytest.fixture
def backup_directory(start_cluster, tmp_path):
    source = start_cluster(node_count=2, bucket_count=64)
    client = source.connect()
    for start in range(0, KEY_COUNT, 100):
        client.mset(dict.fromkeys(range(start, start + 100), b"v" * 10_000))
    source.run("backup", "create", "--to", tmp_path / "backups")
    source.stop()
    return tmp_path / "backups"


@pytest.fixture
def target(start_cluster):
    flag = "--controller-flag=--failure-timeout-ms=1000"
    return start_cluster(flag, node_count=4, bucket_count=16)


def advance_restore(process, client, min_key_count):
    """The restore runs only between the polls, so a slow poll cannot let it finish."""
    while True:
        process.send_signal(signal.SIGSTOP)
        if client.dbsize() >= min_key_count:
            break
        process.send_signal(signal.SIGCONT)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(0.002)


@contextlib.contextmanager
def pause_restore(target, backup_directory, min_key_count):
    client = target.connect()
    command = (PAIRKV, "backup", "restore", "--from", backup_directory, "--dir", target.directory)
    with run_in_background(*command, stderr=subprocess.PIPE, text=True) as process:
        advance_restore(process, client, min_key_count)
        yield process


def erase_early_bucket(target):
    """Erases the first bucket that shares at most one node with bucket 0, and recovers it empty."""
    pairs = {}
    for key in range(40):
        location = target.locate_key(key)
        pairs[location["bucket"]] = {location["primary"], location["backup"]}
    bucket = min(bucket for bucket, pair in pairs.items() if pair != pairs[0])
    for node in pairs[bucket]:
        target.pause_node(node)
    for node in pairs[bucket]:
        target.kill_node(node)
        shutil.rmtree(target.get_node(node)["data_dir"])
    for node in pairs[bucket]:
        target.start_node(node)

    def recover_buckets():
        target.run("admin", "recover-bucket", "--all-lost", "--accept-data-loss", check=False)
        return not target.get_status()["refused_buckets"]

    wait_until(lambda: any(item["lost"] for item in target.get_status()["refused_buckets"]))
    wait_until(recover_buckets)


@pytest.mark.parametrize("is_interrupted", [True, False])
def test_restore_refills_a_lost_bucket(backup_directory, target, is_interrupted):
    with pause_restore(target, backup_directory, KEY_COUNT // 2) as process:
        if is_interrupted:
            process.kill()
        erase_early_bucket(target)
        if not is_interrupted:
            process.send_signal(signal.SIGCONT)
            assert "lost its records" in process.communicate()[1]
            assert process.returncode == 1
    assert target.run_json("backup", "restore", "--from", backup_directory)["resumed"]
    assert target.connect().dbsize() == KEY_COUNT


@pytest.fixture
def single_bucket_target(start_cluster):
    flag = "--controller-flag=--failure-timeout-ms=1000"
    return start_cluster(flag, node_count=3, bucket_count=1)


def kill_backup_of_only_bucket(target):
    """Returns the IDs of the bucket's next holders."""
    former_holder = target.locate_key("key")["backup"]
    target.kill_node(former_holder)
    wait_until(lambda: target.get_status()["failover_count"] > 0)
    target.run("admin", "wait-balanced", "--allow-down-nodes")
    return sorted({0, 1, 2} - {former_holder})


def recover_from_former_holder(target, holders):
    for node in holders:
        target.pause_node(node)
    for node in holders:
        target.kill_node(node)
        shutil.rmtree(target.get_node(node)["data_dir"])
    target.run("cluster", "up", "--timeout", 0)
    recovery = ("admin", "recover-bucket", 0, "--accept-data-loss")
    wait_until(lambda: target.run(*recovery, check=False).returncode == 0)
    wait_until(lambda: not target.get_status()["refused_buckets"])
    assert 0 < target.connect().dbsize() < KEY_COUNT // 2


@pytest.mark.parametrize("delay_seconds", [0, 3], ids=["locked", "unlocked"])
def test_restore_refills_a_bucket_recovered_from_an_older_copy(
    backup_directory, single_bucket_target, delay_seconds
):
    with pause_restore(single_bucket_target, backup_directory, KEY_COUNT // 10) as process:
        holders = kill_backup_of_only_bucket(single_bucket_target)
        advance_restore(process, single_bucket_target.connect(holders[0]), KEY_COUNT // 2)
        recover_from_former_holder(single_bucket_target, holders)
        time.sleep(delay_seconds)
        process.send_signal(signal.SIGCONT)
        assert "lost its records" in process.communicate()[1]
    single_bucket_target.run("backup", "restore", "--from", backup_directory)
    assert single_bucket_target.connect().dbsize() == KEY_COUNT


def test_copy_from_a_finished_restore_does_not_lock_its_bucket(
    backup_directory, single_bucket_target, tmp_path
):
    with pause_restore(single_bucket_target, backup_directory, KEY_COUNT // 10) as process:
        holders = kill_backup_of_only_bucket(single_bucket_target)
        process.send_signal(signal.SIGCONT)
        assert process.wait() == 0
    recover_from_former_holder(single_bucket_target, holders)
    client = single_bucket_target.connect()
    assert client.set(0, "after the recovery")
    backup = single_bucket_target.run_json("backup", "create", "--to", tmp_path / "later")
    assert backup["keys"] == client.dbsize()
    run_pairkv("backup", "verify", "--from", tmp_path / "later")
    result = single_bucket_target.run("backup", "restore", "--from", backup_directory, check=False)
    assert result.returncode == 1 and "the cluster has data" in result.stderr
    assert client.set(0, "after the refused restore")


def test_partly_restored_cluster_gives_no_whole_backup(backup_directory, target, tmp_path):
    with pause_restore(target, backup_directory, 1) as process:
        process.kill()
    result = target.run("backup", "create", "--to", tmp_path / "created", check=False)
    assert result.returncode == 1 and "is incomplete" in result.stderr
    assert not list((tmp_path / "created").glob("*.manifest"))
    target.stop()
    result = target.run("backup", "recover", "--to", tmp_path / "recovered", check=False)
    assert result.returncode == 1 and "its restore is incomplete" in result.stdout + result.stderr
