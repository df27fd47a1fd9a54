"""Open bugs of nodes with a memory limit of a few hundred MiB."""

import time

import pytest
from harness import is_port_open
from resp_support import RespConnection, encode_command
from test_large_deletions import VALUE, start_full_cluster
from test_unauthenticated_connections import read_peak_mib


@pytest.mark.xfail(reason="L9: writes in progress are copied several times", strict=False)
def test_burst_of_overwrites_ends_no_full_node(start_cluster, exit_stack):
    cluster, keys = start_full_cluster(start_cluster, "key", bucket_count=1)
    route = cluster.locate_key("key")
    node = cluster.get_node(route["primary"])
    connections = [exit_stack.enter_context(RespConnection(node["resp_port"])) for _ in range(800)]
    cluster.pause_node(route["backup"])
    exit_stack.callback(cluster.resume_node, route["backup"])
    for key, connection in zip(keys, connections, strict=False):
        connection.socket.sendall(encode_command("SET", key, VALUE))
    time.sleep(2)
    assert is_port_open(node["port"])


@pytest.mark.xfail(reason="L9: failed checks of large values have no memory limit", strict=False)
def test_failed_checks_of_a_large_value_fit_a_small_node(start_cluster, exit_stack):
    cluster = start_cluster("--node-flag=--max-memory-bytes=256MB", node_count=2, bucket_count=64)
    cluster.connect().set("items", b"x" * 4_000_000)
    node = cluster.get_node(0)
    connections = [exit_stack.enter_context(RespConnection(node["resp_port"])) for _ in range(32)]
    for index, connection in enumerate(connections):
        block = f"MULTI\nTXN.ID {index}\nCHECK items VERSION 999999\nINCR gold{index}\nEXEC\n"
        connection.socket.sendall(block.encode())
    for connection in connections * 5:
        connection.read_reply()
    assert read_peak_mib(node["pid"]) <= 256
