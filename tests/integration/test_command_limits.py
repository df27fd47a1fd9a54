"""Each command at and just past each of its limits, on nodes with a memory cap."""

import random

from resp_support import Error, RespConnection
from test_memory_limit import start_limited_nodes

SEED = 21
MAX_NAME_BYTES = 2**10
MAX_VALUE_BYTES = 4 * 2**20
MAX_ELEMENT_COUNT = 100_000
MAX_COMMAND_COUNT = 1000
MAX_WATCH_COUNT = 10_000

# In a template, "?" stands for the argument whose size is tested, and "new" for an unused key.
KEY_TEMPLATES = [
    *(f"{name} ?" for name in ("GET", "GETV", "GETDEL", "GETEX", "INCR", "DECR", "STRLEN", "MGET")),
    *(f"{name} ?" for name in ("HGETALL", "HKEYS", "HVALS", "HLEN", "DEL", "UNLINK", "EXISTS")),
    *(f"{name} ?" for name in ("TYPE", "TTL", "PTTL", "PERSIST", "WATCH")),
    *(f"{name} ? 1" for name in ("SET", "SETNX", "GETSET", "INCRBY", "DECRBY", "APPEND", "MSET")),
    *(f"{name} ? 1" for name in ("MSETNX", "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT")),
    *(f"{name} ? 1" for name in ("HGET", "HMGET", "HDEL", "HEXISTS", "HSTRLEN")),
    *(f"{name} ? 1 1" for name in ("SETEX", "PSETEX", "HSET", "HMSET", "HSETNX", "HINCRBY")),
    *(f"{name} new ?" for name in ("HGET", "HMGET", "HDEL", "HEXISTS", "HSTRLEN")),
    *(f"{name} new ? 1" for name in ("HSET", "HMSET", "HSETNX", "HINCRBY")),
    *("HSCAN ? 0", "HSCAN hash 0 MATCH ?", "SCAN 0 MATCH ?", "CONFIG GET ?"),
]
VALUE_TEMPLATES = [
    *(f"{name} new ?" for name in ("SET", "SETNX", "GETSET", "APPEND", "MSET", "MSETNX")),
    *("SETEX new 1 ?", "PSETEX new 1 ?"),
]
# The start of a command, and what follows each of its keys or fields.
COUNT_TEMPLATES = [
    *((name, []) for name in ("MGET", "EXISTS", "DEL", "UNLINK", "HMGET new", "HDEL new")),
    *((name, ["1"]) for name in ("MSET", "HSET new", "HMSET new")),
]


def list_cases(generator):
    """Each case is a name, and a function from the excess over the limit to a list of commands."""

    def expand_template(template, argument_bytes=0):
        sizes = {"?": argument_bytes, "new": 16}
        return [generator.randbytes(sizes[w]) if w in sizes else w for w in template.split()]

    def size_case(template, limit):
        return template, lambda excess: [expand_template(template, limit + excess)]

    def count_case(template, suffix, limit):
        return template + " ...", lambda excess: [
            expand_template(template)
            + [word for index in range(limit + excess) for word in (f"e{index}", *suffix)]
        ]

    def build_transaction(commands):
        return [["MULTI"], *commands, ["EXEC"]]

    return [
        *(size_case(template, MAX_NAME_BYTES) for template in KEY_TEMPLATES),
        *(size_case(template, MAX_VALUE_BYTES) for template in VALUE_TEMPLATES),
        *(count_case(*template, MAX_ELEMENT_COUNT) for template in COUNT_TEMPLATES),
        count_case("WATCH", [], MAX_WATCH_COUNT),
        (
            "token size",
            lambda excess: build_transaction(
                [expand_template("TXN.ID ?", MAX_NAME_BYTES + excess), ["INCR", "counter"]]
            ),
        ),
        (
            "command count",
            lambda excess: build_transaction([["INCR", "counter"]] * (MAX_COMMAND_COUNT + excess)),
        ),
        (
            "transaction size",
            lambda excess: build_transaction(
                [
                    expand_template("SET new ?", MAX_VALUE_BYTES - 256 * (1 - excess))
                    for _ in range(4)
                ]
            ),
        ),
        (
            "hash size",
            lambda excess: [expand_template("HSET new f ?", MAX_VALUE_BYTES - 256 * (1 - excess))],
        ),
        ("reply size", lambda excess: [["MGET", *(f"large:{n}" for n in range(8 + excess))]]),
    ]


def test_commands_at_their_limits_abort_no_node_and_lose_no_key(start_cluster):
    cluster = start_cluster()
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    generator = random.Random(SEED)
    values = {f"large:{index}": generator.randbytes(MAX_VALUE_BYTES - 256) for index in range(9)}
    cases = list_cases(generator)
    generator.shuffle(cases)
    for key, value in values.items():
        cluster.connect().set(key, value)
    cluster.connect().hset("hash", "field", 1)
    for name, build_commands in cases:
        for excess in (0, 1):
            with RespConnection(generator.choice(cluster.nodes)["resp_port"]) as connection:
                replies = connection.run_pipeline(build_commands(excess))
                errors = [reply for reply in replies if isinstance(reply, Error)]
                assert [error.prefix for error in errors[:1]] == ["ERR"] * excess, (name, errors)
                assert connection.run_command("PING") == "PONG"

    for node in cluster.nodes:
        assert cluster.connect(node["id"]).ping()
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
    start_limited_nodes(cluster)
    client = cluster.connect()
    assert all(client.get(key) == value for key, value in values.items())
    assert int(client.get("counter")) == 1 + MAX_COMMAND_COUNT
    cluster.run("verify")
