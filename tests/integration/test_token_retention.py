"""An outage uses none of a token's retention, whatever follows it."""

import time

import redis
from harness import LOOPBACK
from resp_support import RespConnection
from test_resp_token_groups import run_blocks

PAYMENT = [("MULTI",), ("TXN.ID", "{wallet}payment"), ("INCR", "wallet"), ("EXEC",)]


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


def test_restore_keeps_a_token_that_an_outage_extends(start_cluster, start_gateway, tmp_path):
    source = start_cluster(node_count=2, bucket_count=4)
    target = start_cluster(node_count=2, bucket_count=4)

    def send_payment(client):
        return client.pipeline().execute_command("TXN.ID", "payment").incr("wallet").execute()[-1]

    port = start_gateway(source, "--token-retention-seconds", 3)
    assert send_payment(redis.Redis(LOOPBACK, port, socket_timeout=30)) == 1
    source.stop()
    time.sleep(7)
    source.run("backup", "recover", "--to", tmp_path / "backups")
    target.run("backup", "restore", "--from", tmp_path / "backups")
    source.run("cluster", "up")
    assert (send_payment(source.connect()), send_payment(target.connect())) == (1, 1)
