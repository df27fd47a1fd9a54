"""Which keys `pairkv import` skips."""

import json

from backup_support import run_redis
from harness import LOOPBACK


def test_last_line_of_a_key_decides_whether_it_is_skipped(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    client = cluster.connect()
    client.mset({"skipped": "live", "imported": "live"})
    records = [
        {"key": "skipped", "value": "superseded"},
        {"key": "imported", "value": "superseded", "expires_at_ms": 1},
        {"key": "skipped", "value": "last", "expires_at_ms": 1},
        {"key": "imported", "value": "last"},
    ]
    path = tmp_path / "keys.jsonl"
    path.write_text("\n".join(json.dumps(record | {"type": "string"}) for record in records))
    report = cluster.run_json("import", path, "--overwrite")
    assert client.mget("skipped", "imported") == [b"live", b"last"]
    assert report["keys"] == 1
    assert [item["key"] for item in report["skipped_keys"]] == ["skipped"]


def test_small_hash_with_a_large_table_is_imported(start_cluster, base_port):
    with run_redis("redis-server", base_port) as source:
        script = """
            for first = ARGV[2], 2200000, 1000 do
                local arguments = {}
                for field = first, first + 999 do
                    arguments[#arguments + 1] = string.format('%d', field)
                    if ARGV[1] == 'HSET' then arguments[#arguments + 1] = 'v' end
                end
                redis.call(ARGV[1], 'hash', unpack(arguments))
            end"""
        source.eval(script, 0, "HSET", 1)
        source.eval(script, 0, "HDEL", 101)
        assert source.memory_usage("hash", samples=0) > 20 << 20
        cluster = start_cluster(node_count=2, bucket_count=4)
        cluster.run("import", f"redis://{LOOPBACK}:{base_port}")
        assert cluster.connect().hgetall("hash") == source.hgetall("hash")
