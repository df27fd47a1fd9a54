"""Commands with unusual arguments get Redis's replies, and take no undue time or memory."""

import re
from pathlib import Path

import pytest
from harness import LOOPBACK, PAIRKV, is_port_open, run_in_background, wait_until
from resp_support import Error, RespConnection

EMPTY_PAGE = [b"0", []]
SYNTAX_ERROR = Error("ERR syntax error")
WRONG_TYPE_ERROR = Error("WRONGTYPE Operation against a key holding the wrong kind of value")
REDIS_REPLIES = {
    "GETEX absent EX 0": None,
    "GETEX absent EX 1 PX 1": SYNTAX_ERROR,
    "GETEX text EX 0": Error("ERR invalid expire time in 'getex' command"),
    "GETEX hash EX 0": WRONG_TYPE_ERROR,
    "GETEX text EX 0 EX 200": b"1",
    "GETEX text PERSIST PERSIST": b"1",
    "GETEX text PERSIST EX 1": SYNTAX_ERROR,
    "HSCAN absent 0 COUNT 0": EMPTY_PAGE,
    "HSCAN hash 0 COUNT 0": SYNTAX_ERROR,
    "HSCAN hash 0 MATCH": SYNTAX_ERROR,
    "HSCAN hash 0 TYPE hash": SYNTAX_ERROR,
    "HSCAN text 0 COUNT 0": WRONG_TYPE_ERROR,
    "HSCAN hash 00 MATCH f*": [b"0", [b"field", b"1"]],
    f"HSCAN absent {2**64 - 1}": EMPTY_PAGE,
    f"HSCAN absent {2**64}": Error("ERR invalid cursor"),
    "SCAN -1 MATCH absent": EMPTY_PAGE,
    "CONFIG GET TIMEOUT": [b"TIMEOUT", b"0"],
    "CONFIG GET TIMEOU?": [b"timeout", b"0"],
    "EXEC now": Error(
        "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command"
    ),
}


@pytest.mark.parametrize("command", REDIS_REPLIES)
def test_the_reply_is_that_of_redis(resp_port, command):
    with RespConnection(resp_port) as connection:
        connection.run_pipeline([("SET", "text", 1), ("HSET", "hash", "field", 1, "other", 2)])
        assert connection.run_command(*command.split()) == REDIS_REPLIES[command]


def test_an_oversized_hash_command_is_refused_before_its_key_is_copied(shared_cluster, base_port):
    def read_peak_bytes():
        status = Path(f"/proc/{gateway.pid}/status").read_text()
        return 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])

    flags = ["--seeds", shared_cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
    with run_in_background(PAIRKV, "gateway", *flags) as gateway:
        wait_until(lambda: is_port_open(base_port))
        initial_bytes = read_peak_bytes()
        with RespConnection(base_port) as connection:
            reply = connection.run_command("HMGET", "k" * 1024, *["f"] * 200_000)
        assert reply.text.startswith("ERR transaction is too large")
        assert read_peak_bytes() - initial_bytes < 100 * 2**20
