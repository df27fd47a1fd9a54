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


@pytest.mark.xfail(reason="P1: a merged token of format 3 refers to its group", strict=False)
def test_replay_of_a_merged_format_3_block_needs_no_other_bucket(start_format_3_cluster):
    test_merged_token_replay.test_replay_of_a_merged_block_needs_no_other_bucket(
        start_format_3_cluster
    )
