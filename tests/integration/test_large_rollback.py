"""A node takes back the deletion of a bucket that fills a third of its memory limit."""

import time

import redis
from harness import wait_until
from test_memory_limit import start_limited_nodes

VALUE = b"x" * 30_000


def roll_back_deletion(start_cluster, max_key_count):
    cluster = start_cluster(
        "--controller-flag=--failure-timeout-ms=1000", node_count=2, bucket_count=1
    )
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    route = cluster.locate_key("0")
    client = cluster.connect(route["primary"])
    key_count = 0
    while key_count < max_key_count:
        try:
            key_count += client.set(key_count, VALUE)
        except redis.ResponseError as error:
            assert "memory limit" in str(error)
            break

    # The overwrites fill the sockets to the paused backup, which so never receives the deletion.
    connections = [client.connection_pool.get_connection("SET") for _ in range(400)]
    cluster.pause_node(route["backup"])
    for key, connection in enumerate(connections[1:]):
        connection.send_command("SET", key, VALUE)
    time.sleep(0.2)
    connections[0].send_command("DEL", *range(key_count))
    time.sleep(0.6)
    cluster.kill_node(route["primary"])
    cluster.resume_node(route["backup"])
    start_limited_nodes(cluster)

    def count_keys():
        try:
            return cluster.connect(route["primary"]).exists(*range(key_count))
        except redis.ResponseError:
            return None

    wait_until(lambda: count_keys() is not None)
    assert count_keys() in (0, key_count)
    cluster.kill_node(route["primary"])
    start_limited_nodes(cluster)  # It replays the rollback.
    cluster.run("verify")


def test_rollback_of_a_large_deletion_ends_no_node(start_cluster):
    roll_back_deletion(start_cluster, max_key_count=4000)


def test_rollback_at_the_memory_limit_ends_no_node(start_cluster):
    roll_back_deletion(start_cluster, max_key_count=20_000)
