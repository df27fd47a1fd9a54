"""Trades that read a hot key and then check its version."""

from concurrent.futures import ThreadPoolExecutor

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
