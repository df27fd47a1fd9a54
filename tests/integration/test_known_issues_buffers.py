"""Open bugs in the memory of client buffers."""

import time

import test_client_buffers
from known_issues import mark_known_issue, raise_on_symptom
from resp_support import Error, RespConnection
from test_memory_limit import start_limited_nodes


@mark_known_issue(
    "3.14: on a busy machine, a write with 32 MiB of results can end as -UNKNOWN",
    is_deterministic=False,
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
            raise_on_symptom(isinstance(reply, Error) and reply.prefix == "UNKNOWN", "-UNKNOWN")
            assert not isinstance(reply, Error), reply.text


@mark_known_issue("Stalled writers: their unread replies fill the buffers")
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
    raise_on_symptom(reply == Error("TRYAGAIN"), "-TRYAGAIN")
    assert not isinstance(reply, Error), reply.text
