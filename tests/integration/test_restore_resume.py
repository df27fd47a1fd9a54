"""A restore that is interrupted, refused or repeated."""

import signal
import time

import pytest
import redis
from harness import PAIRKV, run_in_background

# With the default timeout, the scheduler of a busy test machine causes evictions.
NO_EVICTIONS = "--controller-flag=--failure-timeout-ms=1000"


def test_client_cannot_write_to_a_partly_restored_bucket(cluster, start_cluster, tmp_path):
    directory = tmp_path / "backups"
    source = cluster.connect()
    keys = [f"wallet:{index}" for index in range(6000)]
    for start in range(0, len(keys), 100):
        source.mset(dict.fromkeys(keys[start : start + 100], b"v" * 10_000))
    cluster.run("backup", "create", "--to", directory)
    target = start_cluster(node_count=2, bucket_count=1)
    client = target.connect()
    restore = ("backup", "restore", "--from", directory)
    with run_in_background(PAIRKV, *restore, "--dir", target.directory) as process:
        # The whole restore can be shorter than one DBSIZE, so it is paused during each.
        process.send_signal(signal.SIGSTOP)
        while client.dbsize() == 0:
            assert process.poll() is None
            process.send_signal(signal.SIGCONT)
            time.sleep(0.001)
            process.send_signal(signal.SIGSTOP)
    absent_key = next(key for key in keys if not client.exists(key))
    with pytest.raises(redis.ResponseError, match="TRYAGAIN"):
        client.set(absent_key, "early")

    cluster.run("backup", "create", "--to", directory)
    result = target.run(*restore, check=False)
    assert result.returncode == 1 and "resume that restore with --backup 1" in result.stderr
    assert target.run_json(*restore, "--backup", 1)["resumed"]
    assert client.dbsize() == len(keys)
    assert client.append(absent_key, "v") == 10_001


def test_repeated_restore_succeeds_until_a_client_writes(cluster, start_cluster, tmp_path):
    cluster.connect().mset({"first": 1, "second": 2})
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    target = start_cluster(NO_EVICTIONS, node_count=2, bucket_count=8)
    target.wait_until_balanced()
    restore = ("backup", "restore", "--from", tmp_path / "backups")
    target.run(*restore)
    assert target.run_json(*restore)["written_bytes"] == 0
    target.connect().delete("second")
    result = target.run(*restore, check=False)
    assert result.returncode == 1 and "clients may have written" in result.stderr
    assert target.connect().mget("first", "second") == [b"1", None]


def test_restore_stops_at_the_memory_limit_and_resumes(cluster, start_cluster, tmp_path):
    source = cluster.connect()
    for start in range(0, 3000, 100):
        source.mset(dict.fromkeys(range(start, start + 100), b"v" * 10_000))
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    cluster.stop()
    target = start_cluster("--node-flag=--max-memory-bytes=32MB", node_count=3)
    restore = ("backup", "restore", "--from", tmp_path / "backups")
    result = target.run(*restore, check=False)
    assert result.returncode == 1 and "memory limit" in result.stderr
    assert target.connect().dbsize() < 3000
    target.stop()
    manifest_file = target.directory / "cluster.json"
    manifest_file.write_text(manifest_file.read_text().replace("=32MB", "=128MB"))
    target.run("cluster", "up")
    assert target.run_json(*restore)["resumed"]
    assert target.connect().dbsize() == 3000
