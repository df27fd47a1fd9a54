"""Open bugs in which a token's record expires before its caller has had a whole retention."""

import time

import pytest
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
