"""EXEC commits only if every WATCH before it succeeded and missed no change."""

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
        assert connection.run_transaction(*token_commands, ("SET", "wallet", 70)) is None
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
