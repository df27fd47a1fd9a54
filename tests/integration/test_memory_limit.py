"""Nodes whose operating system limit ends them if they grow past it."""

import contextlib
import itertools
import subprocess

import pytest
import redis
from harness import PAIRKV, wait_until

LIMIT_MIB = 400
VALUE = b"x" * 8192
BATCH_SIZE = 50


def start_limited_nodes(cluster):
    """The nodes inherit the limit on the data segment, and derive their own from it."""
    for node in cluster.nodes:
        if node["pid"] is None:
            start = [PAIRKV, "cluster", "start-node", str(node["id"]), "--dir", cluster.directory]
            subprocess.run(["prlimit", f"--data={LIMIT_MIB << 20}", *start], check=True)
    cluster.run("admin", "wait-balanced", "--timeout", 120)


def list_batch_keys(batch):
    return [f"key:{batch}:{index}" for index in range(BATCH_SIZE)]


def write_until_refused(client, value=VALUE):
    """Returns the number of stored batches."""
    for batch in itertools.count():
        try:
            client.mset(dict.fromkeys(list_batch_keys(batch), value))
        except redis.ResponseError as error:
            assert "memory limit" in str(error)
            return batch


def count_keys(client, batch_count):
    return sum(client.exists(*list_batch_keys(batch)) for batch in range(batch_count))


def test_full_cluster_survives_a_failover_and_a_restart(start_cluster):
    cluster = start_cluster(node_count=4)
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    client = cluster.connect()
    client.set("wallet", 100)
    batch_count = write_until_refused(client)
    assert 2 * batch_count * BATCH_SIZE * len(VALUE) > 4 * (LIMIT_MIB << 20) // 4
    assert client.decrby("wallet", 30) == 70

    cluster.kill_node(3)
    wait_until(lambda: cluster.get_status()["failover_count"] > 0)
    cluster.wait_until_balanced()
    assert [node["state"] for node in cluster.get_status()["nodes"]] == ["up", "up", "up", "down"]
    assert count_keys(client, batch_count) == batch_count * BATCH_SIZE

    for node_id in range(3):
        cluster.kill_node(node_id)
    start_limited_nodes(cluster)
    client = cluster.connect()
    assert count_keys(client, batch_count) == batch_count * BATCH_SIZE
    for batch in range(batch_count // 2):
        assert client.delete(*list_batch_keys(batch)) == BATCH_SIZE
    assert client.mset(dict.fromkeys(list_batch_keys(0), VALUE))
    cluster.run("verify")


def test_free_blocks_between_small_values_count_against_the_limit(start_cluster):
    cluster = start_cluster(node_count=2)
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    client = cluster.connect()
    batch_count = write_until_refused(client, VALUE[:2000])
    for batch in range(batch_count):
        client.delete(*list_batch_keys(batch)[BATCH_SIZE // 10 :])
    # No page of the allocator is free, so larger values need new ones.
    with pytest.raises(redis.ResponseError, match="memory limit"):
        for batch in itertools.count(batch_count):
            client.mset(dict.fromkeys(list_batch_keys(batch), VALUE))
    assert count_keys(client, batch_count) == batch_count * (BATCH_SIZE // 10)

    for batch in range(batch_count):
        client.delete(*list_batch_keys(batch))

    def is_write_accepted():
        with contextlib.suppress(redis.ResponseError):
            return client.mset(dict.fromkeys(list_batch_keys(0), VALUE))
        return False

    wait_until(is_write_accepted)


def test_flag_sets_the_limit(start_cluster):
    cluster = start_cluster("--node-flag=--max-memory-bytes=16MB", node_count=2, bucket_count=16)
    client = cluster.connect()
    assert write_until_refused(client) > 0
    with pytest.raises(redis.ResponseError, match="memory limit"):
        client.hset("hash", "field", VALUE)
    assert {node["memory_limit_bytes"] for node in cluster.get_status()["nodes"]} == {16 << 20}
