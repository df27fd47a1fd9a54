"""Open bugs in which a token's record expires too early for its caller, or cannot be replayed."""

import functools
import time

import pytest
import test_merged_token_replay
from resp_support import RespConnection
from test_resp_token_groups import run_blocks
from test_token_retention import PAYMENT


@pytest.mark.xfail(reason="W11: the retention runs while a caller is disconnected", strict=False)
def test_caller_disconnected_for_the_whole_retention_pays_once(start_cluster, start_gateway):
    port = start_gateway(start_cluster(bucket_count=16), "--token-retention-seconds", 1)
    with RespConnection(port) as connection:
        replies = run_blocks(connection, [PAYMENT])
    time.sleep(9)
    with RespConnection(port) as connection:
        assert run_blocks(connection, [PAYMENT]) == replies


@pytest.fixture
def start_format_3_cluster(start_cluster):
    return functools.partial(start_cluster, "--controller-flag=--max-format-version=3")


def test_merged_format_3_block_replays_after_an_immediate_failure(start_format_3_cluster):
    test_merged_token_replay.test_replay_of_a_merged_block_needs_no_other_bucket(
        start_format_3_cluster
    )


@pytest.mark.xfail(reason="P1: a merged token of format 3 refers to its group", strict=False)
def test_replay_of_a_merged_format_3_block_needs_no_other_bucket(start_format_3_cluster):
    test_merged_token_replay.test_replay_of_a_merged_block_needs_no_bucket_of_the_first_block(
        start_format_3_cluster
    )


@pytest.mark.xfail(reason="G9: a replay locks its keys after it has returned", strict=False)
def test_returned_replay_causes_no_conflict(start_cluster, start_gateway):
    cluster = start_cluster("--controller-flag=--failure-timeout-ms=1000")
    home_id = cluster.locate_key("home")["primary"]
    routes = ((key, cluster.locate_key(key)) for key in range(100))
    keys = (key for key, route in routes if home_id not in (route["primary"], route["backup"]))
    token_tag, wallet = next(keys), next(keys)
    with RespConnection(start_gateway(cluster)) as connection:
        for index in range(8):
            trade = ("TXN.ID", f"{{{token_tag}}}{index}"), ("INCR", "home"), ("DECR", wallet)
            expected_reply = connection.run_transaction(*trade)
            time.sleep(0.1)  # Until the token's bucket has the outcome.
            cluster.pause_node(home_id)
            reply = connection.run_transaction(*trade)
            cluster.resume_node(home_id)
            assert reply == expected_reply
            for _ in range(100):
                assert connection.run_transaction(("TXN.NORETRY",), ("INCR", wallet)) is not None
