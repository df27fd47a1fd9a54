"""A token keeps its record through an eviction, a result limit, and an old program's restore."""

import random
import time

from harness import run_pairkv, wait_until
from resp_support import Error, RespConnection
from test_resp_token_groups import run_blocks

PAYMENTS = [
    [("MULTI",), ("TXN.ID", f"{{{index}}}"), ("INCR", index), ("EXEC",)] for index in range(20)
]


def test_retention_stops_while_an_evicted_backup_is_down(start_cluster, start_gateway):
    cluster = start_cluster(node_count=2, bucket_count=4)
    port = start_gateway(cluster, "--token-retention-seconds", 14)
    with RespConnection(port) as connection:
        replies = run_blocks(connection, PAYMENTS)
    time.sleep(1)  # For the lazy entries.
    cluster.kill_node(1)
    time.sleep(23)
    cluster.start_node(1)

    def resend_payments():
        with RespConnection(port) as connection:
            resent = run_blocks(connection, PAYMENTS)
        return None if any(isinstance(reply, Error) for reply in resent) else resent

    assert wait_until(resend_payments) == replies


def test_old_program_restores_the_tokens_of_a_new_cluster(start_cluster, old_binary, tmp_path):
    source, target = (start_cluster(node_count=2, bucket_count=4) for _ in range(2))
    with RespConnection(source.get_node(0)["resp_port"]) as connection:
        replies = run_blocks(connection, PAYMENTS)
    path = tmp_path / "backups"
    run_pairkv("backup", "create", "--seeds", source.get_seeds(), "--to", path, binary=old_binary)
    run_pairkv(
        "backup", "restore", "--seeds", target.get_seeds(), "--from", path, binary=old_binary
    )
    with RespConnection(target.get_node(0)["resp_port"]) as connection:
        assert run_blocks(connection, PAYMENTS) == replies


def test_token_keeps_its_results_above_the_result_limit(start_cluster):
    cluster = start_cluster(
        "--node-flag=--max-memory-bytes=512MB", node_count=3, bucket_count=16384
    )
    generator = random.Random(1)
    sent_blocks = []
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        for index in range(300):
            for _ in range(5):
                connection.run_command("GETSET", generator.randrange(200), "v" * 100_000)
            connection.run_command("SET", f"inventory{index}", "v" * 5000)
            block = [
                ("MULTI",),
                ("TXN.ID", index),
                ("GET", f"inventory{index}"),
                ("INCR", f"wallet{index}"),
                ("EXEC",),
            ]
            sent_blocks.append((block, run_blocks(connection, [block])))
        for block, replies in sent_blocks:
            assert replies[0][-1] == 1
            assert run_blocks(connection, [block]) == replies
