"""The results that nodes keep for lost replies stay within their memory limit."""

import pytest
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
