"""Open bugs of the client library, which gateways use too."""

import itertools
import shutil

import pytest
from resp_support import RespConnection
from test_copied_cluster import copy_cluster, restore_etcd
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


@pytest.mark.xfail(reason="P1: the results of merged blocks are in a random bucket", strict=False)
def test_replay_of_a_merged_block_needs_no_other_bucket(start_cluster):
    cluster = start_cluster(bucket_count=16)
    key = find_key(cluster, lambda route: 3 not in (route["primary"], route["backup"]))
    groups = [[build_block(key, 2 * index), build_block(key, 2 * index + 1)] for index in range(20)]
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        replies = [run_blocks(connection, group) for group in groups]
        kill_node_without_failover(cluster, 3)
        for group, expected_replies in zip(groups, replies, strict=True):
            assert run_blocks(connection, group[:1]) == expected_replies[:1]


@pytest.mark.xfail(
    reason="P4: release 0.1.3 cannot read the record of a merged block", strict=False
)
@pytest.mark.parametrize("old_release", ["0.1.3"])
def test_old_gateway_replays_a_merged_block(start_cluster, start_gateway, old_binary):
    cluster = start_cluster(bucket_count=16)
    blocks = [build_block("key", index) for index in range(10)]
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        connection.run_command("GET", "key")
        replies = run_blocks(connection, blocks)
    with RespConnection(start_gateway(cluster, binary=old_binary)) as connection:
        assert run_blocks(connection, blocks) == replies


@pytest.mark.xfail(reason="2.6: a copied node passes for the original's", strict=False)
def test_copied_node_at_the_originals_address_gets_no_write(
    start_cluster, start_gateway, tmp_path, base_port, exit_stack
):
    original = start_cluster(bucket_count=16)
    original.stop()
    copy = copy_cluster(original, tmp_path / "copy", base_port)
    exit_stack.callback(shutil.rmtree, copy.directory)
    exit_stack.callback(copy.stop)
    ports = [str(cluster.get_node(0)["port"]) for cluster in (copy, original)]
    for path in [*copy.directory.glob("*.conf"), copy.directory / "cluster.json"]:
        path.write_text(path.read_text().replace(*ports))
    restore_etcd(copy.directory)

    original.run("cluster", "up")
    key = find_key(original, lambda route: route["primary"] == 0)
    with RespConnection(start_gateway(original)) as connection:
        connection.run_command("MGET", *range(100))
        kill_node_without_failover(original, 0)
        copy.run("cluster", "up")
        connection.run_command("SET", key, "for the original")
    assert copy.connect().get(key) is None
