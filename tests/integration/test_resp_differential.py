"""Seeded random pipelines must get the same replies from pairkv and from a real Redis server."""

import random

import pytest
from harness import is_port_open, run_in_background, wait_until
from resp_support import Error, RespConnection

INT64_MAX = 2**63 - 1
VALUES = ["", "0", "7", "-3", "007", " 1", "text", INT64_MAX, -INT64_MAX - 1, b"\x00\r\n\xff"]
# Each is either in the past, or far enough ahead that no key expires during a test.
TIMES = [0, -5, "x", INT64_MAX, 4_000_000_000_000]
ABSOLUTE_TIMES = [1, 3_000_000_000_000, 4_000_000_000_000, 5_000_000_000_000]
SET_OPTIONS = ["NX", "XX", "GET", "KEEPTTL", "EX t", "PX t", "EXAT t", "PXAT t", "PXAT 1", "NOPE"]
# In a template, k is a key, v a value, f a field, t a time and o an option of SET.
# a is an absolute time, and c a condition of EXPIRE.
WRITE_TEMPLATES = [
    *["SET k v", "SET k v o", "SET k v o o", "SETNX k v", "SETEX k t v", "PSETEX k t v"],
    *["GETSET k v", "GETDEL k", "GETEX k", "GETEX k PERSIST", "GETEX k PX 4000000000000"],
    *["DEL k", "DEL k k k", "UNLINK k k", "INCR k", "DECR k", "INCRBY k v", "DECRBY k v"],
    *["APPEND k v", "MSET k v k v", "MSET k v k", "MSETNX k v k v", "PERSIST k"],
    *["EXPIRE k t", "PEXPIRE k t", "EXPIREAT k t", "PEXPIREAT k t"],
    *["PEXPIREAT k a c", "PEXPIREAT k a c", "PEXPIREAT k a c c", "EXPIRE k 0 c"],
    *["HSET k f v", "HSET k f v f v", "HSET k f v f", "HMSET k f v", "HSETNX k f v"],
    *["HDEL k f", "HDEL k f f", "HINCRBY k f v"],
]
READ_TEMPLATES = [
    *["GET k", "GET", "STRLEN k", "MGET k k k", "EXISTS k k k", "TYPE k", "TTL k", "PTTL k"],
    *["HGET k f", "HMGET k f f", "HGETALL k", "HKEYS k", "HVALS k", "HEXISTS k f", "HLEN k"],
    *["HSCAN k 0", "HSCAN k 0 MATCH a* COUNT 5"],
    *["HSTRLEN k f", "PING", "ECHO v", "EXEC", "DISCARD", "UNWATCH", "SELECT 0"],
]
# These cannot fail at run time, where pairkv aborts the transaction and Redis does not.
MULTI_TEMPLATES = ["SET k v", "SETNX k v", "DEL k k", "MGET k k", "MSET k v k v", "PING", "GET"]


@pytest.fixture
def redis_port(tmp_path, base_port):
    arguments = [
        "--port",
        str(base_port),
        "--bind",
        "127.0.0.1",
        "--save",
        "",
        "--dir",
        str(tmp_path),
    ]
    with run_in_background("redis-server", *arguments):
        wait_until(lambda: is_port_open(base_port))
        yield base_port


def expand_template(generator, keys, template):
    choices = {"k": keys, "v": VALUES, "f": ["a", "b", ""], "t": TIMES}
    choices |= {"a": ABSOLUTE_TIMES, "c": ["NX", "XX", "GT", "LT"]}
    arguments = []
    for word in template.split():
        if word == "o":
            arguments += expand_template(generator, keys, generator.choice(SET_OPTIONS))
        else:
            arguments.append(generator.choice(choices.get(word, [word])))
    return arguments


def generate_pipeline(generator, keys):
    templates = []
    for _ in range(generator.randint(1, 6)):
        group = generator.choice([WRITE_TEMPLATES, WRITE_TEMPLATES, READ_TEMPLATES, None])
        if group:
            templates += generator.choices(group, k=generator.randint(1, 8))
        else:
            body = generator.choices(MULTI_TEMPLATES, k=generator.randint(0, 4))
            templates += ["MULTI", *body, generator.choice(["EXEC", "EXEC", "DISCARD"])]
    return [expand_template(generator, keys, template) for template in templates]


def normalize_reply(command, reply):
    name = command[0]
    if isinstance(reply, Error):
        return reply
    if name in ("TTL", "PTTL") and reply > 0:
        return pytest.approx(reply, abs=60 if name == "TTL" else 60_000)
    if name in ("HKEYS", "HVALS"):
        return sorted(reply)
    if name == "HSCAN":
        return reply[0], normalize_reply(["HGETALL"], reply[1])
    if name == "HGETALL" and isinstance(reply, list):
        return sorted(zip(reply[::2], reply[1::2], strict=True))
    return reply


@pytest.mark.parametrize("ordering", ["CONNECTION", "KEY"])
@pytest.mark.parametrize("protocol", [2, 3])
def test_replies_match_redis(resp_port, redis_port, protocol, ordering):
    seed = f"differential-{protocol}-{ordering}"
    generator = random.Random(seed)
    names = ["a", "b", "c", "{tag}a", "{tag}b"]
    keys = [f"{seed}:{name}".encode() for name in names] + [b"\xfft" + seed.encode()]
    with RespConnection(resp_port) as pairkv, RespConnection(redis_port) as reference:
        assert pairkv.run_command("CLIENT", "ORDERING", ordering) == "OK"
        for connection in (pairkv, reference):
            connection.run_command("HELLO", protocol)
            connection.run_transaction()  # Before the first MULTI, a stray EXEC gets -UNKNOWN.
        for _ in range(300):
            commands = generate_pipeline(generator, keys)
            replies = pairkv.run_pipeline(commands), reference.run_pipeline(commands)
            for command, actual, expected in zip(commands, *replies, strict=True):
                if command[0] not in ("TTL", "PTTL"):
                    actual = normalize_reply(command, actual)  # noqa: PLW2901
                assert actual == normalize_reply(command, expected), (command, commands)

        options = ("MATCH", f"*{seed}*", "COUNT", 1000)
        assert sorted(pairkv.scan_keys(*options)) == sorted(reference.scan_keys(*options))
