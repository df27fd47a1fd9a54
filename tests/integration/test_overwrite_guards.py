"""`import` and `bench` write into a cluster with other data only with --overwrite, and `import`
refuses a replica that may be out of date."""

import json

import pytest
from backup_support import read_keys, run_redis, write_sample_keys
from harness import LOOPBACK, wait_until

BENCH = ("bench", "--accounts", 200, "--rate", 200, "--duration", 0.3, "--warm-up", 0)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, bucket_count=4)


def test_import_refuses_each_kind_of_other_data(cluster, tmp_path):
    records = [
        {"key": "string", "type": "string", "value": "1"},
        {"key": "hash", "type": "hash", "fields": {"a": "1"}},
        {"key": "new", "type": "string", "value": "1"},
    ]
    path = tmp_path / "keys.jsonl"
    path.write_text("\n".join(map(json.dumps, records)))
    client = cluster.connect()
    for command in (
        ("SET", "string", "2"),
        ("SET", "string", "1", "EX", 3600),
        ("SET", "hash", "1"),
        ("HSET", "hash", "a", "1", "b", "1"),
        ("SET", "unrelated", "1"),
    ):
        client.delete("string", "hash")
        client.execute_command(*command)
        expected = read_keys(client)
        result = cluster.run("import", path, check=False)
        assert result.returncode == 1 and f'"{command[1]}"' in result.stderr
        assert "--overwrite" in result.stderr and read_keys(client) == expected
    cluster.run("import", path, "--overwrite")
    assert client.dbsize() == 4


def test_partial_import_resumes_without_overwrite(cluster, base_port):
    command = ("import", f"redis://{LOOPBACK}:{base_port}")
    client = cluster.connect()
    with run_redis("redis-server", base_port) as source:
        write_sample_keys(source)
        source.mset({f"key:{index}": index for index in range(40_000)})
        cluster.run(*command)
        client.delete("large", *(f"key:{index}" for index in range(500)))
        cluster.run(*command)
        assert client.dbsize() == source.dbsize()
        client.set("key:39999", "changed")
        assert "key:39999" in cluster.run(*command, check=False).stderr


def test_import_from_a_replica_needs_its_link(cluster, base_port, tmp_path):
    command = ("import", f"redis://{LOOPBACK}:{base_port + 1}")
    flags = ["--replicaof", LOOPBACK, base_port, "--dir", tmp_path]
    with run_redis("redis-server", base_port + 1, *flags) as replica:
        assert "master_link_status is down" in cluster.run(*command, check=False).stderr
        flags = ["--repl-diskless-sync-delay", 0, "--dir", tmp_path]
        with run_redis("redis-server", base_port, *flags) as primary:
            primary.set("key", "value")
            wait_until(lambda: replica.info()["master_link_status"] == "up")
            wait_until(lambda: replica.get("key"))
            assert cluster.run_json(*command)["keys"] == 1
        wait_until(lambda: replica.info()["master_link_status"] == "down")
        assert "master_link_status is down" in cluster.run(*command, check=False).stderr
        replica.execute_command("ACL SETUSER default -info")
        assert "may be a replica" in cluster.run(*command, check=False).stderr
        replica.execute_command("REPLICAOF NO ONE")
        cluster.run(*command)


@pytest.mark.parametrize("key", ["player:1", "wallet:0000000000000"])
def test_bench_refuses_other_data(cluster, key):
    client = cluster.connect()
    client.set(key, 250)
    for phases in ("load,run,audit", "load", "run"):
        result = cluster.run(*BENCH, "--phase", phases, check=False)
        assert result.returncode == 1 and "--overwrite" in result.stderr
        assert (client.dbsize(), client.get(key)) == (1, b"250")
    cluster.run(*BENCH, "--phase", "load", "--overwrite")
    cluster.run(*BENCH, "--phase", "run")


def test_bench_replaces_its_own_data_sets(cluster):
    cluster.run(*BENCH, "--trade-style", "guarded")
    cluster.run("bench", "--accounts", 50, "--value-bytes", 100, "--phase", "load")
    cluster.run(*BENCH)
