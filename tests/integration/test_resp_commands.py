"""Transactions, pipelines, limits and malformed input, against a real cluster."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from resp_support import Error, RespConnection, encode_command, get_resp_ports

MAX_VALUE = b"x" * (4 << 20)


@pytest.fixture
def connection(resp_port):
    with RespConnection(resp_port) as opened:
        yield opened


def test_checks_guard_a_transaction(connection):
    assert connection.run_command("GETV", "guard:a") == [None, 0]
    connection.run_pipeline([("SET", "guard:a", 10), ("HSET", "guard:h", "f", 2)])
    _, version = connection.run_command("GETV", "guard:a")
    passing = [("VERSION", version), ("EQ", 10), ("EXISTS",), ("MIN", 10), ("MAX", 10)]
    failing = [("VERSION", 0), ("EQ", 11), ("ABSENT",), ("MIN", 11), ("MAX", 9)]
    for count, (holds, fails) in enumerate(zip(passing, failing, strict=True), start=1):
        increment = ("INCR", "guard:count")
        failure = connection.run_transaction(increment, ("CHECK", "guard:a", *fails))
        assert failure.prefix == "CHECKFAILED"
        assert connection.run_transaction(increment, ("CHECK", "guard:a", *holds)) == [count, "OK"]
    take_two = [("HINCRBY", "guard:h", "f", -2), ("HCHECK", "guard:h", "f", "MIN", 0)]
    assert connection.run_transaction(*take_two) == [0, "OK"]
    assert connection.run_transaction(*take_two).prefix == "CHECKFAILED"


def test_a_runtime_error_aborts_the_whole_transaction(connection):
    connection.run_command("SET", "abort:text", "x")
    reply = connection.run_transaction(("SET", "abort:a", 1), ("INCR", "abort:text"))
    assert reply.prefix == "EXECABORT"
    assert connection.run_command("EXISTS", "abort:a") == 0


def test_a_token_replays_on_every_node(shared_cluster):
    trade = [("TXN.ID", "replay"), ("INCR", "replay:a"), ("INCR", "replay:b")]
    for port in get_resp_ports(shared_cluster):
        with RespConnection(port) as connection:
            assert connection.run_transaction(*trade) == ["OK", 1, 1]
            assert "TXN.ID" in connection.run_transaction(*trade[:2]).text
            assert connection.run_command("MGET", "replay:a", "replay:b") == [b"1", b"1"]


@pytest.mark.parametrize("ordering", ["CONNECTION", "KEY"])
def test_concurrent_pipelines_lose_no_increment(shared_cluster, ordering):
    keys = [f"contended:{ordering}:{index}" for index in range(10)]

    def increment_keys(port):
        with RespConnection(port) as connection:
            connection.run_command("CLIENT", "ORDERING", ordering)
            return connection.run_pipeline([("INCR", key) for key in keys] * 50)

    with ThreadPoolExecutor() as pool:
        replies = list(pool.map(increment_keys, get_resp_ports(shared_cluster)))
    for index in range(len(keys)):
        counts = [each[index :: len(keys)] for each in replies]
        assert all(each == sorted(each) for each in counts)
        assert sorted(c for each in counts for c in each) == list(range(1, 50 * len(replies) + 1))


def test_other_clients_see_a_pipeline_in_order(shared_cluster):
    keys = [f"order:{index}" for index in range(8)]
    writer_port, reader_port = get_resp_ports(shared_cluster)[:2]

    def write_rounds():
        with RespConnection(writer_port) as writer:
            for number in range(1, 301):
                assert writer.run_pipeline([("SET", key, number) for key in keys]) == ["OK"] * 8

    with RespConnection(reader_port) as reader, ThreadPoolExecutor() as pool:
        reader.run_command("MSET", *(part for key in keys for part in (key, 0)))
        writing = pool.submit(write_rounds)
        while not writing.done():
            # Both pipelines are in order, so reading backwards never finds an older round.
            rounds = [int(each) for each in reader.run_pipeline([("GET", k) for k in keys[::-1]])]
            assert rounds == sorted(rounds)
        writing.result()


def test_scan_and_dbsize_cover_every_key_and_no_token(connection):
    size_before = connection.run_command("DBSIZE")
    keys = [f"scan:{index}".encode() for index in range(1000)]
    keys += [f"scan:{{one}}{index}".encode() for index in range(5000)]
    assert set(connection.run_pipeline([("SET", key, 1) for key in keys])) == {"OK"}
    connection.run_transaction(("TXN.ID", "scan:token"), ("HSET", "scan:hash", "f", 1))
    assert connection.run_command("DBSIZE") == size_before + len(keys) + 1
    assert sorted(connection.scan_keys("MATCH", "*scan:*", "TYPE", "string")) == sorted(keys)
    assert connection.scan_keys("MATCH", "*scan:*", "TYPE", "hash", "COUNT", 500) == [b"scan:hash"]


def test_the_limits_are_exact_and_the_connection_survives(connection):
    assert connection.run_command("SET", "k" * 1024, MAX_VALUE) == "OK"
    assert connection.run_command("GET", "k" * 1024) == MAX_VALUE
    for command in [
        ("SET", "k" * 1025, 1),
        ("SET", "limit:a", MAX_VALUE + b"x"),
        ("APPEND", "k" * 1024, "x"),
        ("MSET", *["limit:a", MAX_VALUE] * 5),
        ("MGET", *["k" * 1024] * 9),
    ]:
        assert "too large" in connection.run_command(*command).text
    for commands in [
        [("INCR", "limit:a")] * 1001,
        [("SET", "limit:a", MAX_VALUE)] * 4,
        [("INCR", "limit:a"), ("SET", "limit:b", MAX_VALUE + b"x"), ("INCR", "limit:a")],
    ]:
        assert connection.run_transaction(*commands).prefix == "EXECABORT"
    assert connection.run_command("EXISTS", "limit:a", "limit:b") == 0
    increments = [("INCR", f"limit:{index}") for index in range(1000)]
    assert connection.run_transaction(*increments) == [1] * 1000


def test_a_client_that_reads_late_gets_every_reply(connection):
    value = b"v" * (1 << 20)
    connection.run_command("SET", "late", value)
    connection.socket.sendall(encode_command("GET", "late") * 200)
    with RespConnection(connection.socket.getpeername()[1]) as other:
        assert other.run_command("STRLEN", "late") == len(value)
    assert all(connection.read_reply() == value for _ in range(200))


@pytest.mark.parametrize(
    "garbage",
    [b"*x\r\n", b"*1\r\n$-7\r\n", b"*1\r\n$9999999999\r\n", b"*1\r\n$1\r\nab\r\n", b"a" * 70_000],
    ids=range(5),
)
def test_malformed_input_gets_an_error_and_applies_nothing(resp_port, connection, garbage):
    connection.socket.sendall(b"MULTI\r\nSET malformed 1\r\n" + garbage + b"\r\nEXEC\r\n")
    assert [connection.read_reply(), connection.read_reply()] == ["OK", "QUEUED"]
    reply = connection.read_reply()
    assert isinstance(reply, Error)
    assert reply.text.startswith("ERR Protocol error")
    assert connection.reader.read() == b""
    with RespConnection(resp_port) as other:
        assert other.run_command("EXISTS", "malformed") == 0


def test_a_half_closed_connection_gets_its_replies(connection, resp_port):
    connection.socket.sendall(b"INCR half\r\n" * 3000 + b"*2\r\n$4\r\nINCR\r\n$4\r\nha")
    connection.socket.shutdown(socket.SHUT_WR)
    replies = [connection.read_reply() for _ in range(3000)]
    refused_count = replies.count(Error("TRYAGAIN"))
    applied_count = 3000 - refused_count
    assert replies == [*range(1, applied_count + 1), *[Error("TRYAGAIN")] * refused_count]
    assert connection.reader.read() == b""
    with RespConnection(resp_port) as other:
        assert other.run_command("INCR", "half") == applied_count + 1
