"""A node refuses the results of a token if their copies would exceed its memory limit."""

import pytest
from resp_support import Error, RespConnection
from test_memory_limit import write_until_refused
from test_unauthenticated_connections import read_peak_mib


def test_large_results_of_tokens_fit_a_small_full_node(start_cluster, start_gateway):
    cluster = start_cluster("--node-flag=--max-memory-bytes=256MB", node_count=2, bucket_count=64)
    cluster.connect().mset({"items": b"x" * 1_000_000, "gold": 0})
    write_until_refused(cluster.connect())
    with RespConnection(start_gateway(cluster)) as connection:
        for token in range(3):
            connection.run_transaction(
                ("TXN.ID", token), *[("GET", "items")] * 15, ("INCR", "gold")
            )
    assert max(read_peak_mib(node["pid"]) for node in cluster.nodes) <= 256


@pytest.mark.parametrize("bucket_count", [1, 2])
def test_token_with_too_large_results_applies_nothing(start_cluster, bucket_count):
    cluster = start_cluster(
        "--node-flag=--max-memory-bytes=256MB",
        "--controller-flag=--failure-timeout-ms=1000",
        node_count=2,
        bucket_count=bucket_count,
    )
    client = cluster.connect()
    client.set("items", b"x" * 1_000_000)
    increments = [("INCR", key) for key in range(8)]

    def run_block(token, read_count):
        with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
            reads = [("GET", "items")] * read_count
            return connection.run_transaction(("TXN.ID", token), *reads, *increments)

    for token in range(4):
        reply = run_block(token, read_count=18)
        assert (reply.prefix if isinstance(reply, Error) else "OK") == "OOM"
    assert run_block("small", read_count=1)[-8:] == [1] * 8


def test_failed_checks_of_a_large_value_fit_a_small_node(start_cluster, exit_stack):
    cluster = start_cluster("--node-flag=--max-memory-bytes=256MB", node_count=2, bucket_count=64)
    cluster.connect().set("items", b"x" * 4_000_000)
    node = cluster.get_node(0)
    connections = [exit_stack.enter_context(RespConnection(node["resp_port"])) for _ in range(32)]
    for index, connection in enumerate(connections):
        block = f"MULTI\nTXN.ID {index}\nCHECK items VERSION 999999\nINCR gold{index}\nEXEC\n"
        connection.socket.sendall(block.encode())
    replies = [connection.read_reply() for connection in connections * 5][-len(connections) :]
    assert read_peak_mib(node["pid"]) <= 256
    assert {reply.prefix for reply in replies} == {"CHECKFAILED"}
    replay = [("TXN.ID", 0), ("CHECK", "items", "VERSION", 999999), ("INCR", "gold0")]
    assert connections[0].run_transaction(*replay) == replies[0]
