"""Trades that read a hot key and then check its version."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import fetch_path
from resp_support import RespConnection


def test_versioned_trades_on_a_hot_key_need_few_attempts(resp_port):
    def count_commits(_):
        commit_count = 0
        with RespConnection(resp_port) as connection:
            for _ in range(attempt_count):
                value, version = connection.run_command("GETV", "bank")
                check, write = ("CHECK", "bank", "VERSION", version), ("SET", "bank", value or 0)
                commit_count += connection.run_transaction(check, write) == ["OK", "OK"]
        return commit_count

    caller_count, attempt_count = 32, 30
    with ThreadPoolExecutor(caller_count) as pool:
        assert sum(pool.map(count_commits, range(caller_count))) > caller_count * attempt_count / 3


@pytest.mark.parametrize("checks_guild", [False, True])
def test_reads_do_not_reserve_a_key_that_no_writer_checks(cluster, start_gateway, checks_guild):
    port = start_gateway(cluster)
    with RespConnection(port) as connection:
        for index in range(300):
            connection.run_command("INCR", "guild")
            connection.run_command("GETV", "guild")
            key = f"wallet:{index}"
            check = "CHECK", key, "VERSION", connection.run_command("GETV", key)[1]
            assert connection.run_transaction(check, ("SET", key, 1)) == ["OK", "OK"]
            if checks_guild:
                connection.run_transaction(("CHECK", "guild", "VERSION", 0), ("SET", key, 2))
    status, metrics = fetch_path(port + 1, "/metrics")
    assert status == 200
    assert "resp_read_reservations" not in metrics
