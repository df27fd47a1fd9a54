"""Large buckets stop growing while a failed node's copies still fit on the others."""

import itertools
import time

import pytest
import redis
from harness import wait_until


def wait_until_repaired(cluster):
    def is_repaired():
        status = cluster.get_status()
        buckets = status["buckets"]
        return status["failover_count"] and buckets["serving"] == 64 and not buckets["log_only"]

    wait_until(is_repaired, timeout=10)


def test_large_buckets_at_the_growth_limit_survive_a_failure(start_cluster):
    cluster = start_cluster("--node-flag=--max-memory-bytes=64MB", bucket_count=64)
    tags_by_pair = {}
    for tag in range(100):
        route = cluster.locate_key(tag)
        tags_by_pair[frozenset((route["primary"], route["backup"]))] = tag
    tags = [tags_by_pair[frozenset((node_id, (node_id + 1) % 4))] for node_id in range(4)]
    client = cluster.connect(1)
    with pytest.raises(redis.ResponseError, match="memory limit"):
        for index, tag in itertools.product(range(2000), tags):
            client.set(f"{{{tag}}}{index}", b"x" * 10_000)
    time.sleep(3)  # Until the controller has the final sizes of the buckets.
    cluster.kill_node(0)
    wait_until_repaired(cluster)

    def is_write_accepted():
        try:
            return client.set(f"{{{tags[0]}}}new", "value")
        except redis.ResponseError:
            return False

    for tag in tags:
        client.delete(*(f"{{{tag}}}{index}" for index in range(300)))
    wait_until(is_write_accepted, timeout=20)


def start_limited_cluster(start_cluster, memory_limit):
    cluster = start_cluster(
        f"--node-flag=--max-memory-bytes={memory_limit}",
        "--controller-flag=--failure-timeout-ms=1000",
        "--controller-flag=--drain-slow-nodes=false",
        bucket_count=64,
    )
    cluster.wait_until_balanced()
    return cluster


def test_full_tag_leaves_room_for_keys_on_other_nodes(start_cluster):
    cluster = start_limited_cluster(start_cluster, "512MB")
    client = cluster.connect()
    with pytest.raises(redis.ResponseError, match="memory limit"):
        for index in range(3000):
            client.set(f"{{guild}}{index}", b"x" * 100_000)
    time.sleep(2)  # Until the nodes have the limits for the final size.

    def get_holders(key):
        return set(map(cluster.locate_key(key).get, ("primary", "backup")))

    holders = get_holders("guild")
    tag = next(tag for tag in range(200) if not get_holders(tag) & holders)
    for index in range(100):
        assert client.set(f"{{{tag}}}{index}", b"x" * 100_000)


def test_restore_accepts_a_tag_above_its_growth_limit(start_cluster, tmp_path):
    source = start_limited_cluster(start_cluster, "2GB")
    client = source.connect()
    for index in range(2000):
        client.set(f"{{guild}}{index}", b"x" * 100_000)
    source.run("backup", "create", "--to", tmp_path / "backups")
    source.stop()
    target = start_limited_cluster(start_cluster, "512MB")
    target.run("backup", "restore", "--from", tmp_path / "backups")
    assert target.connect().dbsize() == 2000


def test_restored_large_bucket_gets_a_second_copy(start_cluster, tmp_path):
    source = start_limited_cluster(start_cluster, "2GB")
    client = source.connect()
    for index in range(228):
        client.set(f"{{guild}}{index}", b"x" * 1_000_000)
    source.run("backup", "create", "--to", tmp_path / "backups")
    source.stop()
    target = start_limited_cluster(start_cluster, "512MB")
    target.run("backup", "restore", "--from", tmp_path / "backups")
    target.kill_node(target.locate_key("guild")["backup"])
    wait_until_repaired(target)
