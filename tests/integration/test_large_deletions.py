"""One request deletes all data of nodes that have reached their memory limit."""

import contextlib
import itertools
import time

import pytest
import redis
from harness import fetch_path, is_port_open, wait_until
from test_memory_limit import start_limited_nodes

VALUE = b"x" * 65_000


def start_full_cluster(start_cluster, prefix, **options):
    """Returns the cluster and its keys, of which the last was refused."""
    cluster = start_cluster(node_count=2, **options)
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    client = cluster.connect()
    keys = []
    for index in itertools.count():
        keys.append(f"{prefix}{index}")
        try:
            client.set(keys[-1], VALUE)
        except redis.ResponseError as error:
            if "memory limit" in str(error):
                return cluster, keys


def delete_all_keys(cluster, keys):
    client = cluster.connect()

    def delete_keys():
        try:
            return client.delete(*keys) == 0
        except redis.ResponseError:
            return False

    wait_until(delete_keys, timeout=20)
    assert all(is_port_open(node["port"]) for node in cluster.nodes)


def test_deletion_during_compaction_ends_no_node(start_cluster):
    cluster, keys = start_full_cluster(start_cluster, "key", bucket_count=1)
    http_port = cluster.get_node(cluster.locate_key("key")["primary"])["http_port"]
    client = cluster.connect()
    while "log_compaction_images" not in fetch_path(http_port, "/metrics")[1]:
        with contextlib.suppress(redis.ResponseError):
            client.mset(dict.fromkeys(keys[:16], VALUE))
    delete_all_keys(cluster, keys)
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
    start_limited_nodes(cluster)
    assert cluster.connect().exists(*keys) == 0


@pytest.mark.parametrize("prefix", ["key", "{tag}"])
def test_deletion_of_all_keys_ends_no_node(start_cluster, prefix):
    cluster, keys = start_full_cluster(start_cluster, prefix)
    delete_all_keys(cluster, keys)
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
    start_limited_nodes(cluster)
    assert cluster.connect().exists(*keys) == 0
    time.sleep(2)  # Compaction copies the undo records of the deletion.
    assert cluster.connect().exists(*keys) == 0
