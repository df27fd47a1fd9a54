"""An outage uses none of a token's retention, whatever follows it."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from harness import LOOPBACK, PAIRKV, is_port_open, run_in_background, wait_until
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


def test_resend_behind_unread_replies_pays_once(start_cluster, start_gateway):
    cluster = start_cluster(node_count=2, bucket_count=4)
    port = start_gateway(cluster, "--token-retention-seconds", 1)
    client = redis.Redis(LOOPBACK, port, socket_timeout=30)
    client.set("large", "v" * 2**20)
    with RespConnection(port) as connection:
        run_blocks(connection, [PAYMENT])
    commands = [("GET", "large")] * 100 + PAYMENT
    reader = redis.Connection(host=LOOPBACK, port=port, socket_timeout=30)
    reader.send_packed_command(reader.pack_commands(commands))
    time.sleep(9)  # The token's record expires.
    for _ in commands:
        with contextlib.suppress(redis.ResponseError):
            reader.read_response()
    reader.disconnect()
    assert client.get("wallet") == b"1"


def test_send_at_the_end_of_a_pipeline_in_a_paused_gateway_pays_once(
    start_cluster, start_gateway, base_port
):
    cluster = start_cluster(node_count=2, bucket_count=4)
    retention = "--token-retention-seconds=1"
    flags = (
        "--seeds",
        cluster.get_seeds(),
        retention,
        f"--resp-address={LOOPBACK}:{base_port}",
        f"--http-address={LOOPBACK}:{base_port + 1}",
    )
    commands = [
        ("MULTI",),
        ("TXN.NORETRY",),
        ("INCR", "a"),
        ("INCR", "b"),
        ("EXEC",),
    ] * 3000 + PAYMENT
    with run_in_background(PAIRKV, "gateway", *flags) as gateway, ThreadPoolExecutor() as executor:
        wait_until(lambda: is_port_open(base_port + 1))
        with (
            RespConnection(base_port) as first,
            RespConnection(start_gateway(cluster, retention)) as second,
        ):
            first.run_command("GET", "wallet")
            gateway.send_signal(signal.SIGSTOP)
            replies = executor.submit(first.run_pipeline, commands)
            run_blocks(second, [PAYMENT])
            time.sleep(9)  # The token's record expires.
            gateway.send_signal(signal.SIGCONT)
            assert replies.result()[-1] != ["OK", 2]
            assert second.run_command("GET", "wallet") == b"1"
