"""Open bugs in the memory of client buffers."""

import time

import pytest
import test_client_buffers
from resp_support import Error, RespConnection
from test_memory_limit import start_limited_nodes, write_until_refused
from test_unauthenticated_connections import read_peak_mib


@pytest.mark.xfail(
    reason="3.14: on a busy machine, a write with 32 MiB of results can end as -UNKNOWN",
    strict=False,
)
def test_write_with_the_largest_reply_has_a_known_outcome(cluster):
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    keys = [f"large:{index}" for index in range(8)]
    for key in keys:
        cluster.connect().set(key, b"x" * (4 * 2**20 - 256))
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        for index in range(3):
            reply = connection.run_transaction(("SET", "e1", index), ("MGET", *keys))
            assert not isinstance(reply, Error), reply.text


@pytest.mark.xfail(reason="Stalled writers: their unread replies fill the buffers", strict=False)
def test_stalled_writers_do_not_fail_a_read_of_the_same_size(
    start_cluster, start_gateway, exit_stack
):
    cluster = start_cluster(node_count=2, bucket_count=16)
    cluster.connect().set("key", b"x" * 1_000_000)
    # A quarter of the default limit, so that fewer connections fill the buffers.
    port = start_gateway(cluster, "--max-resp-buffer-bytes=64MB")
    large_read = ("MGET", *["key"] * 8)
    connection = exit_stack.enter_context(RespConnection(port))
    assert isinstance(connection.run_command(*large_read), list)
    for _ in range(40):
        test_client_buffers.stall_resp_reader(exit_stack, port, [("INCR", "counter"), large_read])
        time.sleep(0.05)
    time.sleep(3)  # The reads that wait for buffer space reach their timeout.
    reply = connection.run_command(*large_read)
    assert not isinstance(reply, Error), reply.text


@pytest.mark.xfail(reason="L9: a token's large results are copied several times", strict=False)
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
