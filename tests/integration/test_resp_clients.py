"""Stock Redis clients and tools work unchanged."""

import re
import shutil
import sys
from pathlib import Path

import pytest
from resp_support import (
    NODE_PROJECT,
    RECENT_PYTHON,
    RespConnection,
    encode_command,
    run_node_script,
    run_program,
)


@pytest.mark.parametrize(("is_recent", "protocol"), [(False, 2), (True, 2), (True, 3)])
def test_redis_py(resp_port, is_recent, protocol):
    python = RECENT_PYTHON if is_recent else sys.executable
    if not python:
        pytest.skip("PAIRKV_RECENT_PYTHON is not set")
    script = Path(__file__).with_name("redis_py_client.py")
    result = run_program(python, script, resp_port, f"python-{is_recent}-{protocol}", protocol)
    assert result.stdout == "passed\n"


@pytest.mark.parametrize("library", ["ioredis", "node-redis-resp2", "node-redis-resp3"])
def test_node_client(resp_port, library):
    assert run_node_script(NODE_PROJECT / "clients.mjs", library, resp_port).stdout == "passed\n"


@pytest.mark.parametrize("protocol", [2, 3])
def test_redis_cli(resp_port, protocol):
    script = "SET cli 5\nMULTI\nCHECK cli MIN 5\nDECRBY cli 2\nEXEC\nGET cli\n"
    result = run_program("redis-cli", "-p", resp_port, f"-{protocol}", input=script)
    assert result.stdout.split() == ["OK", "OK", "QUEUED", "QUEUED", "OK", "3", "3"]


def test_redis_cli_bulk_load_and_scan(resp_port):
    keys = [f"bulk:{index}" for index in range(5000)]
    commands = b"".join(encode_command("SET", key, "value") for key in keys).decode()
    result = run_program("redis-cli", "-p", resp_port, "--pipe", input=commands)
    assert f"errors: 0, replies: {len(keys)}" in result.stdout
    result = run_program("redis-cli", "-p", resp_port, "--scan", "--pattern", "bulk:*")
    assert sorted(result.stdout.split()) == sorted(keys)


@pytest.mark.parametrize("tool", ["redis-cli", "valkey-cli"])
def test_the_largest_keys_are_found(resp_port, tool):
    if not shutil.which(tool):
        pytest.skip(f"{tool} is not in PATH")
    with RespConnection(resp_port) as connection:
        fields = [item for index in range(5000) for item in (index, "value")]
        connection.run_transaction(("SET", "large-text", "x" * 99_999), ("HSET", "wide", *fields))
    result = run_program(tool, "-p", resp_port, "--bigkeys")
    assert result.returncode == 0
    assert re.search(r"Biggest +string found \S*large-text\S* has 99999 bytes", result.stdout)
    assert re.search(r"Biggest +hash found \S*wide\S* has 5000 fields", result.stdout)


@pytest.mark.parametrize("depth", [1, 16])
def test_redis_benchmark(resp_port, depth):
    with RespConnection(resp_port) as connection:
        connection.run_command("DEL", "counter:__rand_int__")
        options = ["-p", resp_port, "-c", 10, "-n", 1600, "-P", depth, "--csv"]
        result = run_program("redis-benchmark", *options, "-t", "ping,set,get,incr,hset,mset")
        assert (result.returncode, result.stderr) == (0, "")
        assert int(connection.run_command("GET", "counter:__rand_int__")) >= 1600
