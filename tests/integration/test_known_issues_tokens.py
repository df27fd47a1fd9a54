"""Open bugs in which a token's record expires too early for its caller, or cannot be replayed."""

import time

from known_issues import mark_known_issue, raise_on_symptom
from resp_support import RespConnection
from test_resp_token_groups import run_blocks
from test_token_retention import PAYMENT


@mark_known_issue("W11: the retention runs while a caller is disconnected")
def test_caller_disconnected_for_the_whole_retention_pays_once(start_cluster, start_gateway):
    port = start_gateway(start_cluster(bucket_count=16), "--token-retention-seconds", 1)
    with RespConnection(port) as connection:
        replies = run_blocks(connection, [PAYMENT])
    time.sleep(9)
    with RespConnection(port) as connection:
        resent_replies = run_blocks(connection, [PAYMENT])
    raise_on_symptom((replies, resent_replies) == ([["OK", 1]], [["OK", 2]]), resent_replies)
    assert resent_replies == replies


@mark_known_issue("G9: a replay locks its keys after it has returned", is_deterministic=False)
def test_returned_replay_causes_no_conflict(start_cluster, start_gateway):
    cluster = start_cluster("--controller-flag=--failure-timeout-ms=1000")
    home_id = cluster.locate_key("home")["primary"]
    routes = ((key, cluster.locate_key(key)) for key in range(100))
    keys = (key for key, route in routes if home_id not in (route["primary"], route["backup"]))
    token_tag, wallet = next(keys), next(keys)
    with RespConnection(start_gateway(cluster)) as connection:
        for index in range(8):
            token = ("TXN.ID", f"{{{token_tag}}}{index}")
            # With a TTL, the home coordinates the commit.
            trade = token, ("INCR", "home"), ("EXPIRE", "home", 600), ("DECR", wallet)
            expected_reply = connection.run_transaction(*trade)
            time.sleep(0.1)  # Until the token's bucket has the outcome.
            cluster.pause_node(home_id)
            reply = connection.run_transaction(*trade)
            cluster.resume_node(home_id)
            assert reply == expected_reply
            for _ in range(100):
                reply = connection.run_transaction(("TXN.NORETRY",), ("INCR", wallet))
                raise_on_symptom(reply is None, "a conflict")
                assert isinstance(reply, list)
