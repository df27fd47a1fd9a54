"""Open bugs in the memory of client buffers."""

import pytest
import test_client_buffers
from resp_support import Error, RespConnection
from test_memory_limit import start_limited_nodes


@pytest.mark.xfail(
    reason="L9: a small node's minimum reply budgets exceed its free memory", strict=False
)
def test_unread_native_replies_fit_a_small_full_node(start_cluster, exit_stack):
    test_client_buffers.test_stalled_native_clients_stay_within_the_memory_limit(
        start_cluster, exit_stack, "replies", limit_mib=400
    )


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
