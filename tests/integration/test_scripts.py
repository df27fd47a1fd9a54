"""Scripts over RESP with default settings: tokens, limits, and Redis libraries that use them."""

import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import run_cluster
from resp_support import (
    NODE_PROJECT,
    RECENT_PYTHON,
    RespConnection,
    run_node_script,
    run_program,
)

MOVE_SCRIPT = """
redis.call('INCRBY', KEYS[2], ARGV[1])
if redis.call('DECRBY', KEYS[1], ARGV[1]) < 0 then return redis.error_reply('NOFUNDS too few') end
return redis.call('MGET', unpack(KEYS))"""


@pytest.fixture(scope="module")
def port(tmp_path_factory: pytest.TempPathFactory) -> Iterator[int]:
    """Only the keys that start with "free:" need no token."""
    with pytest.MonkeyPatch.context() as patch:
        patch.delenv("PAIRKV_REQUIRE_TOKENS")
        patch.setenv("PAIRKV_TOKENLESS_PREFIX", "free:")
        with run_cluster(tmp_path_factory.mktemp("cluster"), bucket_count=16) as cluster:
            yield cluster.nodes[0]["resp_port"]


@pytest.fixture
def connection(port: int) -> Iterator[RespConnection]:
    with RespConnection(port) as connection:
        yield connection


def test_token_replays_a_reply_and_an_error(connection: RespConnection) -> None:
    run = connection.run_command
    run("TXN.RUN", "setup", "SET", "payer", 50)
    digest = run("SCRIPT", "LOAD", MOVE_SCRIPT)
    call = (2, "payer", "payee", 30)
    assert run("TXN.RUN", "first", "EVALSHA", digest, *call) == [b"20", b"30"]
    assert run("TXN.RUN", "second", "EVALSHA", digest, *call).prefix == "NOFUNDS"
    assert run("MGET", "payer", "payee") == [b"20", b"30"]

    run("TXN.RUN", "refill", "SET", "payer", 50)
    run("SCRIPT", "FLUSH")
    assert run("TXN.RUN", "first", "EVALSHA", digest, *call).prefix == "NOSCRIPT"
    assert run("TXN.RUN", "first", "EVAL", MOVE_SCRIPT, *call) == [b"20", b"30"]
    assert run("TXN.RUN", "second", "EVAL", MOVE_SCRIPT, *call).prefix == "NOFUNDS"
    assert "different" in run("TXN.RUN", "first", "EVAL", MOVE_SCRIPT, 2, "payer", "payee", 1).text
    assert [run("TXN.RESULT", token) for token in ("first", "second")] == ["COMMITTED", "FAILED"]
    assert run("MGET", "payer", "payee") == [b"50", b"30"]


@pytest.mark.parametrize("message", ["UNKNOWN_ITEM sword", "TRYAGAIN later", "NOSCRIPT at all"])
def test_error_of_a_script_never_asks_for_a_resend(
    connection: RespConnection, message: str
) -> None:
    call = ("TXN.RUN", message, "EVAL", "return redis.error_reply(ARGV[1])", 0, message)
    for _ in range(2):
        error = connection.run_command(*call)
        assert error.prefix == "ERR" and error.text.endswith(message)


def test_every_declared_key_follows_the_token_rule(connection: RespConnection) -> None:
    run = connection.run_command
    script = "return redis.call('INCR', KEYS[1])"
    assert run("EVAL", script, 2, "free:count", "free:other") == 1
    assert (
        "a write of 'guarded' needs a token" in run("EVAL", script, 2, "free:count", "guarded").text
    )
    undeclared = run("EVAL", "return redis.call('INCR', 'guarded')", 1, "free:count")
    assert "not in KEYS: 'guarded'" in undeclared.text
    reader = "return redis.call('MGET', unpack(KEYS))"
    assert run("EVAL_RO", reader, 2, "free:count", "guarded") == [b"1", None]
    assert run("EVAL", "return 7", 0) == 7


def test_pipeline_keeps_its_order_around_scripts(connection: RespConnection) -> None:
    script = ("EVAL", "redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[1])", 2)
    commands = [("INCR", "free:order"), (*script, "free:order", "free:second")] * 20
    assert connection.run_pipeline(commands) == list(range(1, 41))
    replies = connection.run_pipeline([("MULTI",), commands[0], commands[1], ("EXEC",)])
    assert "not allowed inside MULTI" in replies[2].text
    assert replies[3].prefix == "EXECABORT"


def test_call_beyond_a_limit_is_refused_and_applies_nothing(connection: RespConnection) -> None:
    run = connection.run_command
    large = "x" * (256 * 1024 + 1)
    keys = [f"free:limit:{index}" for index in range(257)]
    write = "for _, key in ipairs(KEYS) do redis.call('SET', key, 1) end "
    run("MSET", *(part for key in keys[200:216] for part in (key, large)))
    for call in [
        (write, 257, *keys),
        (f"{write}--{large}", 2, *keys[:2]),
        (write, 2, *keys[:2], large),
        (write, 18, *keys[:2], *keys[200:216]),
    ]:
        assert "too large" in run("EVAL", *call).text
    long_reply = ("EVAL", write + "return ('x'):rep(70000)", 2, *keys[:2])
    assert "with a token the limit is 64 KiB" in run("TXN.RUN", "long reply", *long_reply).text
    assert "1024 bytes" in run("EVAL", write, 1, "free:" + "k" * 1020).text
    for ending in [
        "while true do pcall(function() while true do end end) end",
        "local s = 'x' while true do s = s .. s end",
        "('a'):rep(999):find('.-.-.-.-x')",
        "return ('x'):rep(300000)",
        "redis.call('SET', KEYS[1], ('x'):rep(300000))",
    ]:
        assert "exceeded" in run("EVAL", write + ending, 8, *keys[:8]).text
    assert run("EXISTS", *keys[:200]) == 0
    assert run("EVAL", write, 200, *keys[:200]) is None
    assert run("EXISTS", *keys[:200]) == 200


@pytest.mark.parametrize("python", [sys.executable, RECENT_PYTHON], ids=["debian", "recent"])
def test_redis_py_lock(port: int, python: str | None) -> None:
    if not python:
        pytest.skip("PAIRKV_RECENT_PYTHON is not set")
    result = run_program(python, Path(__file__).with_name("redis_py_lock.py"), port)
    assert result.returncode == 0


def test_redlock_and_rate_limiter_flexible(port: int) -> None:
    assert run_node_script(NODE_PROJECT / "script_libraries.cjs", port).returncode == 0
