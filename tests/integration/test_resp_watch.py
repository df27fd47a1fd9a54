"""EXEC commits only if every WATCH before it succeeded and missed no change."""

import time

import pytest
from resp_support import RespConnection

REFUSED_WATCH_ARGUMENTS = {
    "no_key": [],
    "long_key": ["wallet", "k" * 1025],
    "too_many_keys": ["wallet", *range(10_000)],
    "oversized_argument": ["wallet", "k" * (4 * 2**20 + 1)],
    "too_many_arguments": ["wallet"] * 200_002,
}


@pytest.mark.parametrize("has_token", [False, True])
@pytest.mark.parametrize("follows_valid_watch", [False, True])
@pytest.mark.parametrize("case", REFUSED_WATCH_ARGUMENTS)
def test_exec_fails_after_a_refused_watch(request, resp_port, case, follows_valid_watch, has_token):
    token_commands = [("TXN.ID", request.node.name)] * has_token
    with RespConnection(resp_port) as connection:
        assert connection.run_command("SET", "wallet", 100) == "OK"
        if follows_valid_watch:
            assert connection.run_command("WATCH", "other") == "OK"
        assert connection.run_command("WATCH", *REFUSED_WATCH_ARGUMENTS[case]).prefix == "ERR"
        reply = connection.run_transaction(*token_commands, ("SET", "wallet", 70))
        assert reply.prefix == "EXECABORT" if has_token and follows_valid_watch else reply is None
        assert connection.run_transaction(("GET", "wallet")) == [b"100"]


def test_a_block_without_keys_fails_after_a_refused_watch(resp_port):
    with RespConnection(resp_port) as connection:
        assert connection.run_command("WATCH", "k" * 1025).prefix == "ERR"
        assert connection.run_transaction(("PING",)) is None


@pytest.mark.parametrize("ordering", ["CONNECTION", "KEY"])
def test_a_block_without_keys_uses_its_token(resp_port, ordering):
    token_command = ("TXN.ID", ordering)
    with RespConnection(resp_port) as connection:
        assert connection.run_command("CLIENT", "ORDERING", ordering) == "OK"
        for _ in range(2):
            assert connection.run_transaction(token_command, ("PING",)) == ["OK", "PONG"]
        assert connection.run_transaction(token_command, ("INCR", "counter")).prefix == "ERR"


def test_a_failed_watch_hides_no_outcome_of_a_token(resp_port):
    applied_block = [("TXN.ID", "applied"), ("INCRBY", "balance", 30)]
    refused_block = [("TXN.ID", "refused"), ("INCRBY", "balance", 30)]
    with RespConnection(resp_port) as connection:
        assert connection.run_transaction(*applied_block) == ["OK", 30]
        for block, expected_reply in [(applied_block, ["OK", 30]), (refused_block, None)]:
            assert connection.run_command("WATCH", "k" * 1025).prefix == "ERR"
            for _ in range(2):
                assert connection.run_transaction(*block) == expected_reply


CREATIONS_AND_DELETIONS = {
    "string": [("SET", "{tag}absent", 1), ("DEL", "{tag}absent")],
    "hash": [("HSET", "{tag}absent", "field", 1), ("HDEL", "{tag}absent", "field")],
    "expiry": [("SET", "{tag}absent", 1, "PX", 1)],
    "one_block": [("MULTI",), ("SET", "{tag}absent", 1), ("DEL", "{tag}absent"), ("EXEC",)],
}


@pytest.mark.parametrize("command", [("INCR", "{tag}sum"), ("INCR", "sum"), ("EXISTS", "sum")])
@pytest.mark.parametrize("case", CREATIONS_AND_DELETIONS)
def test_exec_fails_only_if_the_absent_key_itself_was_created(resp_port, case, command):
    other_keys = [f"{{tag}}other:{index}" for index in range(1000)]
    with RespConnection(resp_port) as connection, RespConnection(resp_port) as writer:
        assert connection.run_command("WATCH", "{tag}absent") == "OK"
        for write in CREATIONS_AND_DELETIONS[case]:
            writer.run_command(*write)
        time.sleep(0.01)
        assert writer.run_command("WATCH", "{tag}absent") == "OK"
        assert connection.run_transaction(command) is None

        connection.run_pipeline([*(("SET", key, 1) for key in other_keys), ("DEL", *other_keys)])
        assert isinstance(writer.run_transaction(command), list)


def test_watch_commits_after_the_pause_of_an_unrelated_node(cluster, start_gateway):
    node_id = cluster.locate_key("first")["primary"]
    routes = ((key, cluster.locate_key(key)) for key in range(100))
    key = next(key for key, route in routes if node_id not in (route["primary"], route["backup"]))
    with RespConnection(start_gateway(cluster)) as connection:
        connection.run_command("GET", "first")
        cluster.pause_node(node_id)
        time.sleep(3)
        connection.run_command("WATCH", key)
        reply = connection.run_transaction(("INCR", key))
    cluster.resume_node(node_id)
    assert reply == [1]
