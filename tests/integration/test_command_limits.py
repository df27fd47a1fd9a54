"""Each command at and just past each of its limits, on nodes with a memory cap."""

import hashlib
import random
import zlib

import memory_inputs
import pytest
from harness import wait_until
from resp_support import Error, RespConnection
from test_memory_limit import start_limited_nodes

SEED = 21
MAX_NAME_BYTES = 2**10
MAX_VALUE_BYTES = 4 * 2**20
MAX_ELEMENT_COUNT = 100_000
MAX_COMMAND_COUNT = 1000
MAX_WATCH_COUNT = 10_000
MAX_TRANSACTION_BYTES = 16 * 2**20
MAX_SCRIPT_BYTES = 256 * 2**10
MAX_SCRIPT_KEY_COUNT = 256
MAX_INLINE_BYTES = 64 * 2**10

# In a template, "?" stands for the argument whose size is tested, and "new" for an unused key.
KEY_TEMPLATES = [
    *(f"{name} ?" for name in ("GET", "GETV", "GETDEL", "GETEX", "INCR", "DECR", "STRLEN", "MGET")),
    *(f"{name} ?" for name in ("HGETALL", "HKEYS", "HVALS", "HLEN", "DEL", "UNLINK", "EXISTS")),
    *(f"{name} ?" for name in ("TYPE", "TTL", "PTTL", "PERSIST", "WATCH", "HGETALLV")),
    *("HGETV ? 1", "HGETV new ?", "TXN.RUN ? DEL new", "TXN.RESULT ?"),
    *(f"{name} ? 1" for name in ("SET", "SETNX", "GETSET", "INCRBY", "DECRBY", "APPEND", "MSET")),
    *(f"{name} ? 1" for name in ("MSETNX", "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT")),
    *(f"{name} ? 1" for name in ("HGET", "HMGET", "HDEL", "HEXISTS", "HSTRLEN")),
    *(f"{name} ? 1 1" for name in ("HSET", "HMSET", "HSETNX", "HINCRBY")),
    *("SETEX ? 9999999 1", "PSETEX ? 9999999 1"),
    *("CHECK ? ABSENT", "HCHECK ? 1 ABSENT", "HCHECK new ? ABSENT"),
    *(f"{name} new ?" for name in ("HGET", "HMGET", "HDEL", "HEXISTS", "HSTRLEN")),
    *(f"{name} new ? 1" for name in ("HSET", "HMSET", "HSETNX", "HINCRBY")),
    *("HSCAN ? 0", "HSCAN hash 0 MATCH ?", "SCAN 0 MATCH ?", "CONFIG GET ?"),
]
VALUE_TEMPLATES = [
    *(f"{name} new ?" for name in ("SET", "SETNX", "GETSET", "APPEND", "MSET", "MSETNX")),
    *("SETEX new 9999999 ?", "PSETEX new 9999999 ?", "ECHO ?", "PING ?"),
]
# The start of a command, and what follows each of its keys or fields.
COUNT_TEMPLATES = [
    *((name, []) for name in ("MGET", "EXISTS", "DEL", "UNLINK", "HMGET new", "HDEL new")),
    *((name, ["1"]) for name in ("MSET", "MSETNX", "HSET new", "HMSET new")),
]
CREATING_COMMANDS = {
    *("SET", "SETNX", "SETEX", "PSETEX", "GETSET", "APPEND", "INCR", "DECR", "INCRBY", "DECRBY"),
    *("HSET", "HMSET", "HSETNX", "HINCRBY"),
}
# They take no key, field, value or pattern.
COMMANDS_WITHOUT_LIMITS = {
    *("HELLO", "AUTH", "SELECT", "READONLY", "READWRITE", "CLIENT", "QUIT", "RESET", "DBSIZE"),
    *("INFO", "COMMAND", "TIME", "DISCARD", "UNWATCH", "TXN.NORETRY", "SLOWLOG"),
}


def list_cases(generator):
    """Each case is a name, and a function from the excess over the limit to a list of commands."""

    def expand_template(template, argument_bytes=0):
        sizes = {"?": argument_bytes, "new": 16}
        return [generator.randbytes(sizes[w]) if w in sizes else w for w in template.split()]

    def size_case(template, limit):
        wrap_commands = build_transaction if "CHECK" in template else list
        return template, lambda excess: wrap_commands([expand_template(template, limit + excess)])

    def count_case(template, suffix, limit):
        prefix = "absent" if template == "MSETNX" else "e"
        return template + " ...", lambda excess: [
            expand_template(template)
            + [word for index in range(limit + excess) for word in (f"{prefix}{index}", *suffix)]
        ]

    def build_transaction(commands):
        return [["MULTI"], *commands, ["EXEC"]]

    def list_script_cases(name):
        def build_call(source="return 1", keys=(), arguments=()):
            if "SHA" not in name:
                return [[name, source, len(keys), *keys, *arguments]]
            digest = hashlib.sha1(source.encode()).hexdigest()
            return [["SCRIPT", "LOAD", source], [name, digest, len(keys), *keys, *arguments]]

        return [
            (f"{name} body", lambda excess: build_call(" " * (MAX_SCRIPT_BYTES + excess))),
            (f"{name} key", lambda excess: build_call(keys=["k" * (MAX_NAME_BYTES + excess)])),
            (
                f"{name} keys",
                lambda excess: build_call(
                    keys=[f"s{index}" for index in range(MAX_SCRIPT_KEY_COUNT + excess)]
                ),
            ),
            # The count of the arguments and the length of this one take four bytes.
            (
                f"{name} argument",
                lambda excess: build_call(arguments=["a" * (MAX_SCRIPT_BYTES - 4 + excess)]),
            ),
        ]

    def build_large_mset(excess):
        sizes = [MAX_TRANSACTION_BYTES // 4 - 16 + extra for extra in (0, 0, 0, excess)]
        return ["MSET", *(word for size in sizes for word in expand_template("new ?", size))]

    def build_value_check(excess, write, check, field):
        key, value = expand_template("new ?", MAX_VALUE_BYTES - 3 * len(field))
        expected = value.ljust((MAX_VALUE_BYTES + 1) * excess)
        return build_transaction(
            [[write, key, *field, value], [check, key, *field, "EQ", expected]]
        )

    def build_large_read(excess):
        return ["MGET", *(f"large:{index}" for index in range(8)), *["padding"] * excess]

    def add_token(*commands):
        return build_transaction([expand_template("TXN.ID new"), *commands])

    return [
        *(size_case(template, MAX_NAME_BYTES) for template in KEY_TEMPLATES),
        *(size_case(template, MAX_VALUE_BYTES) for template in VALUE_TEMPLATES),
        *(count_case(*template, MAX_ELEMENT_COUNT) for template in COUNT_TEMPLATES),
        *(
            case
            for name in ("EVAL", "EVAL_RO", "EVALSHA", "EVALSHA_RO")
            for case in list_script_cases(name)
        ),
        count_case("WATCH", [], MAX_WATCH_COUNT),
        count_case("TXN.RUN new RETAIN 600 HDEL new", [], MAX_ELEMENT_COUNT),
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
            lambda excess: [expand_template("HSET new f ?", MAX_VALUE_BYTES - 3 + excess)],
        ),
        ("reply size", lambda excess: [build_large_read(excess)]),
        ("command size", lambda excess: [build_large_mset(excess)]),
        ("command size with a token", lambda excess: add_token(build_large_mset(excess or -256))),
        (
            "reply size of a write",
            lambda excess: build_transaction(
                [["HSET", "hash", "field", 2 + excess], build_large_read(excess)]
            ),
        ),
        (
            "key count with a token",
            lambda excess: add_token(
                ["SET", "e0", 1], ["EXISTS", *range(MAX_ELEMENT_COUNT - 1 + excess)]
            ),
        ),
        (
            "appended size",
            lambda excess: [["APPEND", "appended", "x" * (excess or MAX_VALUE_BYTES)]],
        ),
        ("checked value", lambda excess: build_value_check(excess, "SET", "CHECK", [])),
        ("checked field value", lambda excess: build_value_check(excess, "HSET", "HCHECK", ["f"])),
    ]


def update_expected_keys(expected_keys, commands):
    for name, *arguments in commands:
        keys = [each if isinstance(each, bytes) else str(each).encode() for each in arguments]
        if name in CREATING_COMMANDS:
            expected_keys.add(keys[0])
        elif name in ("MSET", "MSETNX"):
            expected_keys.update(keys[::2])
        elif name in ("DEL", "UNLINK"):
            expected_keys.difference_update(keys)


def read_checksums(cluster):
    """Returns the checksum of the value of every key."""

    def run_reads(commands):
        def try_reads():
            replies = connection.run_pipeline(commands)
            return Error("TRYAGAIN") not in replies and replies

        return wait_until(try_reads)

    checksums, cursor = {}, 0
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        while cursor != b"0":
            cursor, keys = run_reads([("SCAN", cursor, "COUNT", 1000)])[0]
            if not keys:
                continue
            types = run_reads([("TYPE", key) for key in keys])
            names = ["HGETALL" if each == "hash" else "GET" for each in types]
            values = run_reads(list(zip(names, keys, strict=True)))
            for key, value in zip(keys, values, strict=True):
                checksums[key] = zlib.crc32(value if isinstance(value, bytes) else b" ".join(value))
    return checksums


# Four nodes reach their growth limit with the keys of the MSETNX count case.
@pytest.mark.parametrize(("node_count", "omitted_case"), [(4, "MSETNX ..."), (6, None)])
def test_commands_at_their_limits_abort_no_node_and_lose_no_key(
    start_cluster, node_count, omitted_case
):
    cluster = start_cluster(node_count=node_count)
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    generator = random.Random(SEED)
    values = {f"large:{index}": generator.randbytes(MAX_VALUE_BYTES - 256) for index in range(8)}
    values["padding"] = generator.randbytes(8 * 256)
    cases = [case for case in list_cases(generator) if case[0] != omitted_case]
    # The memory peak depends on the order, which a new command must not change.
    script_cases = [case for case in cases if case[0].startswith("EVAL")]
    cases = [case for case in cases if case not in script_cases]
    generator.shuffle(cases)
    cases += script_cases
    for key, value in values.items():
        cluster.connect().set(key, value)
    cluster.connect().hset("hash", "field", 1)
    expected_keys = {b"hash", *(key.encode() for key in values)}
    tested_names = set()
    expected_field_values = {b"2"}
    for name, build_commands in cases:
        for excess in (0, 1):
            with RespConnection(generator.choice(cluster.nodes)["resp_port"]) as connection:
                commands = build_commands(excess)
                replies = connection.run_pipeline(commands)
                errors = [reply for reply in replies if isinstance(reply, Error)]
                prefixes = [error.prefix for error in errors[:1]]
                # Results of this size are not stored, so a failover leaves their write unknown.
                if (name, excess, prefixes) != ("reply size of a write", 0, ["UNKNOWN"]):
                    assert prefixes == ["ERR"] * excess, (name, errors)
                else:
                    expected_field_values.add(b"1")
                assert connection.run_command("PING") == "PONG"
            tested_names.update(command[0] for command in commands)
            if excess == 0:
                update_expected_keys(expected_keys, commands)
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        all_names = {spec[0].decode().upper() for spec in connection.run_command("COMMAND")}
        assert all_names - tested_names == COMMANDS_WITHOUT_LIMITS
        connection.socket.sendall(b"PING".ljust(MAX_INLINE_BYTES - 2) + b"\r\n")
        assert connection.read_reply() == "PONG"
        connection.socket.sendall(b"PING".ljust(MAX_INLINE_BYTES + 1) + b"\r\n")
        assert connection.read_reply().text.startswith("ERR Protocol error")
    checksums = read_checksums(cluster)
    assert not checksums.keys() ^ expected_keys

    for node in cluster.nodes:
        assert cluster.connect(node["id"]).ping()
    for node in cluster.nodes:
        cluster.kill_node(node["id"])
    start_limited_nodes(cluster)
    client = cluster.connect()
    assert all(client.get(key) == value for key, value in values.items())
    assert int(client.get("counter")) == 1 + MAX_COMMAND_COUNT
    assert not read_checksums(cluster).items() ^ checksums.items()
    assert client.hget("hash", "field") in expected_field_values
    cluster.run("verify")


def test_loads_that_exceed_the_memory_abort_no_node_and_lose_no_key(start_cluster):
    full = memory_inputs.start_full_cluster(start_cluster, SEED, hash_ratio=0.5)
    for run_load in full.generator.sample(list(memory_inputs.LOADS), len(memory_inputs.LOADS)):
        run_load(full)
        full.check_service()
    for node in full.cluster.nodes:
        full.cluster.kill_node(node["id"])
    start_limited_nodes(full.cluster)
    full.check_service()
    keys = full.string_keys + full.hash_keys
    assert full.run_until_answered("EXISTS", *keys) == len(keys)
    full.cluster.run("verify")
