"""The replay of a block that was merged with others needs only the bucket of its token."""

import itertools
import time

from resp_support import RespConnection
from test_resp_token_groups import run_blocks
from test_upgrade import stop_controller


def build_block(key, token_suffix):
    return [("MULTI",), ("TXN.ID", f"{{{key}}}{token_suffix}"), ("INCR", key), ("EXEC",)]


def find_key(cluster, is_suitable):
    keys = (f"key{index}" for index in itertools.count())
    return next(key for key in keys if is_suitable(cluster.locate_key(key)))


def kill_node_without_failover(cluster, node_id):
    for controller in cluster.read_manifest()["controllers"]:
        stop_controller(controller)
    cluster.kill_node(node_id)


def test_replay_of_a_merged_block_needs_no_other_bucket(start_cluster):
    cluster = start_cluster(bucket_count=16)
    key = find_key(cluster, lambda route: 3 not in (route["primary"], route["backup"]))
    groups = [[build_block(key, 2 * index), build_block(key, 2 * index + 1)] for index in range(20)]
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        replies = [run_blocks(connection, group) for group in groups]
        kill_node_without_failover(cluster, 3)
        for group, expected_replies in zip(groups, replies, strict=True):
            assert run_blocks(connection, group[:1]) == expected_replies[:1]


def test_replay_of_a_merged_block_needs_no_bucket_of_the_first_block(start_cluster):
    cluster = start_cluster(bucket_count=16)
    first_key = find_key(cluster, lambda route: route["primary"] == 3)
    key = find_key(cluster, lambda route: 3 not in (route["primary"], route["backup"]))
    groups = [[build_block(first_key, index), build_block(key, index)] for index in range(20)]
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        replies = [run_blocks(connection, group) for group in groups]
        time.sleep(0.5)  # Until every participant has its decision.
        kill_node_without_failover(cluster, 3)
        for group, expected_replies in zip(groups, replies, strict=True):
            assert run_blocks(connection, group[1:]) == expected_replies[1:]


def test_old_gateway_replays_a_merged_block(start_cluster, start_gateway, old_binary):
    cluster = start_cluster(bucket_count=16)
    blocks = [build_block("key", index) for index in range(10)]
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        connection.run_command("GET", "key")
        replies = run_blocks(connection, blocks)
    with RespConnection(start_gateway(cluster, binary=old_binary)) as connection:
        assert run_blocks(connection, blocks) == replies


def test_merged_blocks_with_large_results_replay_them(start_cluster):
    blocks = [[*build_block("key", index)[:-1], ("GET", "value"), ("EXEC",)] for index in range(20)]
    value = b"v" * 40_000
    expected_replies = [["OK", index + 1, value] for index in range(20)]
    with RespConnection(start_cluster(bucket_count=16).get_node(0)["resp_port"]) as connection:
        connection.run_pipeline([("SET", "value", value), ("GET", "key")])
        assert run_blocks(connection, blocks) == expected_replies
        assert run_blocks(connection, blocks) == expected_replies
