"""The results that nodes keep for lost replies stay within their memory limit."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from resp_support import RespConnection
from test_unauthenticated_connections import read_peak_mib

LIMIT_MIB = 256
TAG_COUNT = 100


@pytest.mark.parametrize("written_tag_offset", [0, 1], ids=["one_bucket", "two_buckets"])
def test_stored_results_stay_within_the_memory_limit(start_cluster, written_tag_offset):
    cluster = start_cluster(f"--node-flag=--max-memory-bytes={LIMIT_MIB}MB", node_count=2)
    items = b"x" * 100_000
    client = cluster.connect()
    for tag in range(TAG_COUNT):
        client.set(f"{{{tag}}}items", items)
    for index in range(3000):
        tag = index % TAG_COUNT
        transaction = client.pipeline()
        transaction.incr(f"{{{tag + written_tag_offset}}}gold").get(f"{{{tag}}}items")
        assert transaction.execute() == [index // TAG_COUNT + 1, items]
    assert client.set("unrelated", 1)
    for node in cluster.nodes:
        assert read_peak_mib(node["pid"]) <= LIMIT_MIB


def test_results_above_the_limit_of_a_bucket_do_not_reach_its_backup(start_cluster, start_gateway):
    cluster = start_cluster("--node-flag=--max-memory-bytes=400MB", node_count=2, bucket_count=64)
    items = b"x" * 4_000_000
    cluster.connect().mset({"{guild}items": items, "{guild}gold": 0})
    backup_pid = cluster.get_node(cluster.locate_key("{guild}")["backup"])["pid"]
    initial_mib = read_peak_mib(backup_pid)
    with RespConnection(start_gateway(cluster)) as connection:
        for index in range(10):
            replies = connection.run_transaction(
                ("INCR", "{guild}gold"), *[("GET", "{guild}items")] * 8
            )
            assert replies == [index + 1, *[items] * 8]
    assert read_peak_mib(backup_pid) < initial_mib + 30


def test_large_results_cause_no_failover(cluster):
    client = cluster.connect()

    def replace_value(index):
        client.execute_command("SET", f"{{guild}}{index % 8}", b"x" * (4 << 20), "GET")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(replace_value, range(80)))
    assert cluster.get_status()["failover_count"] == 0
