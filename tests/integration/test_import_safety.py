"""`pairkv import` damages neither its source nor the cluster, and omits nothing silently."""

import json
import subprocess
import time

import pytest
from backup_support import observe_hash_lengths, run_redis
from harness import LOOPBACK, PAIRKV, run_in_background

MAX_INT64 = 2**63 - 1


@pytest.fixture
def source_url(base_port):
    return f"redis://{LOOPBACK}:{base_port}"


@pytest.fixture
def source(base_port):
    with run_redis("redis-server", base_port) as client:
        yield client


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=2, bucket_count=16)


def limit_memory(source, free_bytes, policy):
    source.config_set("maxmemory", source.info()["used_memory"] + free_bytes)
    source.config_set("maxmemory-policy", policy)


def write_lines(path, *records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def list_skipped_keys(report):
    return sorted(item["key"] for item in report["skipped_keys"])


@pytest.mark.parametrize("command", [("SET",), ("HSET", "field")])
def test_source_with_little_free_memory_evicts_nothing(cluster, source, source_url, command):
    for index in range(400):
        source.execute_command(command[0], index, *command[1:], b"v" * 100_000)
    limit_memory(source, 8 << 20, "allkeys-lru")
    cluster.run("import", source_url)
    assert (source.dbsize(), cluster.connect().dbsize()) == (400, 400)


def test_source_that_would_evict_is_refused(cluster, source, source_url):
    source.mset(dict.fromkeys(range(4), b"v" * (3 << 20)))
    limit_memory(source, 1 << 20, "allkeys-lru")
    result = cluster.run("import", source_url, check=False)
    assert result.returncode == 1 and "noeviction" in result.stderr
    assert (source.dbsize(), cluster.connect().dbsize()) == (4, 0)


def test_eviction_during_the_read_fails_the_import(cluster, source, source_url):
    source.eval("for index = 1, 200000 do redis.call('SET', index, 'v') end", 0)
    limit_memory(source, 16 << 20, "allkeys-random")
    command = (PAIRKV, "import", source_url, "--dir", cluster.directory)
    with run_in_background(*command, stderr=subprocess.PIPE, text=True) as process:
        while "cmdstat_scan" not in source.info("commandstats"):
            assert process.poll() is None
        limit_memory(source, -(1 << 20), "allkeys-random")
        assert "evicted_keys" in process.communicate()[1]
    assert process.returncode == 1 and cluster.connect().dbsize() == 0


def test_full_source_is_readable_by_a_read_only_user(cluster, source, base_port, tmp_path):
    source.mset(dict.fromkeys(range(300), b"v" * 10000))
    source.hset("hash", "field", "value")
    source.execute_command("ACL SETUSER reader on >secret ~* +@read")
    limit_memory(source, -(1 << 20), "noeviction")
    (tmp_path / "password").write_text("secret")
    url = f"redis://reader@{LOOPBACK}:{base_port}"
    cluster.run("import", url, "--source-password-file", tmp_path / "password")
    assert cluster.connect().dbsize() == 301


def test_maximum_expiry_time_is_kept(cluster, source, source_url):
    pipeline = source.pipeline()
    for index in range(1500):
        pipeline.hset(f"hash:{index}", "field", 1).pexpireat(f"hash:{index}", MAX_INT64)
        pipeline.set(f"string:{index}", 1).pexpireat(f"string:{index}", MAX_INT64)
    pipeline.execute()
    cluster.run("import", source_url)
    assert cluster.connect().dbsize() == 3000
    assert cluster.connect().pttl("hash:0") > MAX_INT64 // 2


def test_hash_with_a_field_ttl_is_unsupported(cluster, base_port, source_url):
    with run_redis("valkey-server", base_port) as source:
        for key, field_count in (("small", 2), ("large", 60_000), ("permanent", 60_000)):
            source.hset(key, mapping=dict.fromkeys(range(field_count), "v"))
        for key, field in (("small", 1), ("large", 9999)):
            source.execute_command("HPEXPIRE", key, 3_600_000, "FIELDS", 1, field)
        result = cluster.run("import", source_url, check=False)
        assert result.returncode == 1 and '"small": one of its fields has a TTL' in result.stderr
        report = cluster.run_json("import", source_url, "--skip-unsupported")
    assert list_skipped_keys(report) == ["large", "small"]
    assert cluster.connect().hlen("permanent") == 60_000


@pytest.mark.parametrize("has_memory_command", [True, False])
def test_oversized_hash_is_not_read_whole(cluster, source, source_url, has_memory_command):
    script = "for i = 1, ARGV[1] do redis.call('HSET', KEYS[1], i, ('v'):rep(ARGV[2])) end"
    source.eval(script, 1, "many fields", 400_000, 100)
    source.eval(script, 1, "large fields", 40, 1 << 20)
    source.eval(script, 1, "legal", 30_000, 100)
    if not has_memory_command:
        source.execute_command("ACL SETUSER default -memory")
    report = cluster.run_json("import", source_url, "--skip-unsupported")
    assert list_skipped_keys(report) == ["large fields", "many fields"]
    assert source.info()["total_net_output_bytes"] < 30 << 20
    assert cluster.connect().hgetall("legal") == source.hgetall("legal")


def test_expired_line_leaves_the_live_key(cluster, tmp_path):
    client = cluster.connect()
    client.mset({"string": "live", "hash": "live"})
    expiry = {"expires_at_ms": int(time.time() * 1000) - 1000}
    path = write_lines(
        tmp_path / "keys.jsonl",
        {"key": "string", "type": "string", "value": "old"} | expiry,
        {"key": "hash", "type": "hash", "fields": {"field": "old"}} | expiry,
    )
    report = cluster.run_json("import", path, "--overwrite")
    assert client.mget("string", "hash") == [b"live", b"live"]
    assert (report["keys"], list_skipped_keys(report)) == (0, ["hash", "string"])


def test_nul_bytes_are_refused(cluster, tmp_path):
    first, second = (json.dumps({"key": key, "type": "string", "value": ""}) for key in "ab")
    (tmp_path / "keys.jsonl").write_text(f"{first}\0\0\0{second}\n")
    result = cluster.run("import", tmp_path / "keys.jsonl", check=False)
    assert result.returncode == 1 and f":1: byte {len(first) + 1} is NUL" in result.stderr
    assert cluster.connect().dbsize() == 0


def test_hash_with_many_binary_values(cluster, tmp_path):
    """With a quadratic parser, the command exceeds its timeout."""
    fields = dict.fromkeys(range(300_000), {"base64": "/w=="})
    path = write_lines(tmp_path / "keys.jsonl", {"key": "hash", "type": "hash", "fields": fields})
    cluster.run("import", path, timeout=90)
    assert cluster.connect().hlen("hash") == len(fields)


def test_hash_after_other_keys_of_its_bucket_is_replaced_atomically(cluster, tmp_path):
    strings = [{"key": f"{{hash}}{index}", "type": "string", "value": ""} for index in range(200)]
    record = {"key": "hash", "type": "hash", "fields": dict.fromkeys(range(99_900), "v")}
    path = write_lines(tmp_path / "keys.jsonl", *strings, record)
    assert observe_hash_lengths(cluster, path, "hash") == {99_900}
