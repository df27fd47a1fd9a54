"""Open bugs in which a token's record expires before its caller has had a whole retention."""

import time

import pytest
from resp_support import RespConnection
from test_resp_token_groups import run_blocks

PAYMENT = [("MULTI",), ("TXN.ID", "{wallet}payment"), ("INCR", "wallet"), ("EXEC",)]


@pytest.mark.xfail(reason="W11: only the primary's memory records an outage", strict=False)
def test_outage_extends_a_token_across_a_later_failover(start_cluster, start_gateway):
    cluster = start_cluster(bucket_count=16)
    port = start_gateway(cluster, "--token-retention-seconds", 10)
    with RespConnection(port) as connection:
        replies = run_blocks(connection, [PAYMENT])
        resend_time = time.monotonic() + 16  # Of which the cluster serves for at most 8 s.
        for node_id in range(4):
            cluster.pause_node(node_id)
        time.sleep(8)
        for node_id in range(4):
            cluster.resume_node(node_id)
        time.sleep(1)
        cluster.wait_until_balanced()
        primary = cluster.locate_key("wallet")["primary"]
        connection.run_command("INCR", "{wallet}other")
        cluster.kill_node(primary)
        time.sleep(max(0, resend_time - time.monotonic()))
        assert run_blocks(connection, [PAYMENT]) == replies


@pytest.mark.xfail(reason="W11: the retention runs while a caller is disconnected", strict=False)
def test_caller_disconnected_for_the_whole_retention_pays_once(start_cluster, start_gateway):
    port = start_gateway(start_cluster(bucket_count=16), "--token-retention-seconds", 1)
    with RespConnection(port) as connection:
        replies = run_blocks(connection, [PAYMENT])
    time.sleep(7)
    with RespConnection(port) as connection:
        assert run_blocks(connection, [PAYMENT]) == replies
