"""Open bugs of nodes with a memory limit of a few hundred MiB."""

import pytest
from resp_support import RespConnection
from test_unauthenticated_connections import read_peak_mib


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
