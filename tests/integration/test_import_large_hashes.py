"""`pairkv import` of hashes that exceed the limits of one transaction."""

import json

import pytest
from backup_support import observe_hash_lengths
from harness import run_pairkv

TIMEOUT_FLAG = "--controller-flag=--failure-timeout-ms=1000"


def write_records(tmp_path, *records):
    path = tmp_path / "keys.jsonl"
    path.write_text("\n".join(map(json.dumps, records)))
    return path


def build_hash(key, field_count, value="v"):
    fields = dict.fromkeys(map(str, range(field_count)), value)
    return {"key": key, "type": "hash", "fields": fields}


@pytest.mark.parametrize(("key_bytes", "field_count"), [(4, 150_000), (1024, 20_000)])
def test_import_replaces_any_hash_atomically(start_cluster, tmp_path, key_bytes, field_count):
    cluster = start_cluster(node_count=2, bucket_count=4)
    key = "k" * key_bytes
    path = write_records(tmp_path, build_hash(key, field_count))
    assert observe_hash_lengths(cluster, path, key) == {field_count}


def test_hash_at_the_size_limit_survives_a_restart_and_an_export(start_cluster, tmp_path):
    cluster = start_cluster(TIMEOUT_FLAG, node_count=2, bucket_count=1)
    # Each field counts 256 bytes, and takes 257 when it is encoded.
    fields = {f"{index:05}": "v" * 249 for index in range(16_384)}
    large = {"key": "k" * 1024, "type": "hash", "fields": fields, "expires_at_ms": 2**62}
    records = [build_hash("before", 2), large, {"key": "later", "type": "string", "value": "v"}]
    cluster.connect().set(large["key"], "replaced")
    report = cluster.run_json("import", write_records(tmp_path, *records), "--overwrite")
    assert report["replaced_keys"] == 1
    cluster.stop()
    cluster.run("cluster", "up")
    cluster.run("verify")
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    lines = run_pairkv("backup", "export", tmp_path / "backups").stdout.splitlines()
    assert list(map(json.loads, sorted(lines))) == records


def test_hash_above_the_memory_limit_keeps_the_old_value(start_cluster, tmp_path):
    flag = "--node-flag=--max-memory-bytes=128MB"
    cluster = start_cluster(TIMEOUT_FLAG, flag, node_count=2, bucket_count=1)
    cluster.connect().hset("hash", "old", "value")
    path = write_records(tmp_path, build_hash("hash", 530_000, ""))
    assert "does not fit" in cluster.run("import", path, "--overwrite", check=False).stderr
    assert cluster.connect().hlen("hash") == 1
