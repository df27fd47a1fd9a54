"""With default settings, no resend of a Redis library applies a write twice or in part."""

import signal
import time

import pytest
from harness import run_pairkv, wait_until
from resp_support import RespConnection, encode_command

pytestmark = pytest.mark.usefixtures("default_settings")


def is_write_accepted(port, key):
    with RespConnection(port) as connection:
        reply = connection.run_command("SET", key, 1)
    assert reply == "OK" or "needs a token" in reply.text
    return reply == "OK"


def test_nodes_and_gateways_require_tokens(start_cluster, start_gateway):
    cluster = start_cluster(node_count=2, bucket_count=4)
    for port in (cluster.nodes[0]["resp_port"], start_gateway(cluster)):
        assert not is_write_accepted(port, "key")
        with RespConnection(port) as connection:
            assert connection.run_command("WATCH", "key").prefix == "ERR"
            assert connection.run_command("TXN.RUN", "first", "INCRBY", "key", 5) == 5
            assert "different" in connection.run_command("TXN.RUN", "first", "DEL", "key").text
            assert connection.run_command("GET", "key") == b"5"


@pytest.mark.parametrize(
    ("flags", "variables", "file_text", "expected_keys"),
    [
        (["--require-tokens"], {}, "", ""),
        (["--require-tokens=false"], {}, "", "abc"),
        (["--tokenless-prefix", "a", "--tokenless-prefix=b"], {}, "", "ab"),
        ([], {"REQUIRE_TOKENS": "false"}, "", "abc"),
        ([], {"TOKENLESS_PREFIX": "a, b"}, "", "ab"),
        ([], {}, "tokenless-prefix = a\ntokenless_prefix = c\n", "ac"),
        ([], {}, "require-tokens = false\n", "abc"),
        ([], {"REQUIRE_TOKENS": ""}, "require-tokens = false\n", "abc"),
        ([], {"REQUIRE_TOKENS": "true"}, "require-tokens = false\n", ""),
        (["--tokenless-prefix=a"], {"TOKENLESS_PREFIX": "b"}, "tokenless-prefix = c\n", "a"),
        ([], {"DIR": "/overridden/by/seeds"}, "", ""),
    ],
)
def test_settings_select_the_tokenless_keys(
    shared_cluster, start_gateway, monkeypatch, tmp_path, flags, variables, file_text, expected_keys
):
    (tmp_path / "gateway.conf").write_text(file_text)
    for name, value in {**variables, "CONFIG": tmp_path / "gateway.conf"}.items():
        monkeypatch.setenv(f"PAIRKV_{name}", str(value))
    port = start_gateway(shared_cluster, *flags)
    assert "".join(key for key in "abc" if is_write_accepted(port, key)) == expected_keys


@pytest.mark.parametrize(
    ("command", "name", "value"),
    [
        ("gateway", "PAIRKV_REQUIRE_TOKENS", "maybe"),
        ("gateway", "PAIRKV_TOKENLESS_PREFIX", "a,"),
        ("node", "PAIRKV_ID", "first"),
        ("controller", "PAIRKV_BUCKETS", "0"),
    ],
)
def test_an_invalid_variable_is_named(monkeypatch, command, name, value):
    monkeypatch.setenv(name, value)
    result = run_pairkv(command, check=False, timeout=10)
    assert (result.returncode, name in result.stderr) == (2, True), result.stderr


def test_a_lookup_tells_whether_an_order_was_paid(shared_cluster, start_gateway):
    def pay(order):
        charge = ("CHECK", "coins", "MIN", 30), ("DECRBY", "coins", 30)
        return connection.run_transaction(("TXN.ID", order, *options), *charge)

    options = ("ISSUED", time.time_ns() // 10**6, "RETAIN", 30 * 86_400)
    with RespConnection(start_gateway(shared_cluster)) as connection:
        assert connection.run_command("TXN.RUN", "deposit", *options, "SET", "coins", 40) == "OK"
        assert connection.run_command("TXN.RESULT", "paid", *options) == "NOTFOUND"
        assert pay("paid") == ["OK", "OK", 10]
        assert pay("unpaid").text.endswith("(key 'coins')")
    with RespConnection(shared_cluster.nodes[0]["resp_port"]) as connection:
        lookups = [("TXN.RESULT", order, *options) for order in ("deposit", "paid", "unpaid")]
        assert connection.run_pipeline(lookups) == ["COMMITTED", "COMMITTED", "FAILED"]
        assert connection.run_command("TXN.RESULT", "paid") == "COMMITTED"


@pytest.mark.parametrize("token_count", [1, 3])
def test_a_resend_after_the_retention_is_unknown(start_cluster, start_gateway, token_count):
    cluster = start_cluster(node_count=2, bucket_count=4)
    issue_time = ("ISSUED", time.time_ns() // 10**6)
    tokens = [(index, *issue_time, "RETAIN", 1) for index in range(token_count)]
    writes = [("TXN.RUN", *token, "INCR", "count") for token in tokens]
    kept_write = ("TXN.RUN", "kept", *issue_time, "RETAIN", 3600, "INCR", "other")
    with RespConnection(start_gateway(cluster, "--token-retention-seconds=1")) as connection:
        assert connection.run_pipeline([*writes, kept_write]) == [*range(1, token_count + 1), 1]
        for token in tokens:
            lookup = ("TXN.RESULT", *token)
            wait_until(lambda lookup=lookup: connection.run_command(*lookup) != "COMMITTED")
            assert connection.run_command(*lookup).prefix == "UNKNOWN"
    with RespConnection(start_gateway(cluster)) as connection:
        assert connection.run_command(*kept_write) == 1
        replies = connection.run_pipeline(writes)
    assert [reply.prefix for reply in replies] == ["UNKNOWN"] * token_count
    assert "no resend will apply" in replies[0].text
    assert int(cluster.connect().get("count")) == token_count


def test_the_version_of_a_hash_guards_its_update(shared_cluster, start_gateway):
    def run_update(token, version):
        check = ("CHECK", "bag", "VERSION", version)
        return connection.run_transaction(("TXN.ID", token), check, ("HINCRBY", "bag", "axe", 1))

    with RespConnection(start_gateway(shared_cluster)) as connection:
        assert connection.run_command("HGETALLV", "bag") == [[], 0]
        assert run_update("create", 0) == ["OK", "OK", 1]
        items, version = connection.run_command("HGETALLV", "bag")
        assert items == [b"axe", b"1"]
        assert connection.run_command("HGETV", "bag", "axe") == [b"1", version]
        assert connection.run_command("HGETV", "bag", "bow") == [None, version]
        assert run_update("current", version) == ["OK", "OK", 2]
        assert run_update("outdated", version).prefix == "CHECKFAILED"


@pytest.mark.parametrize("flags", [[], ["--require-tokens=false"]])
@pytest.mark.parametrize("answered_count", [1, 2, 3, 4])
def test_the_rest_of_a_committed_block_is_unknown(
    request, shared_cluster, start_gateway, flags, answered_count
):
    name = request.node.name
    keys = f"{name}:buyer", f"{name}:seller"
    block = [("MULTI",), ("TXN.ID", name), ("DECR", keys[0]), ("INCR", keys[1]), ("EXEC",)]
    port = start_gateway(shared_cluster, *flags)
    with RespConnection(port) as connection:
        assert connection.run_pipeline(block)[-1] == ["OK", -1, 1]
    with RespConnection(port) as connection:
        assert connection.run_pipeline(block[answered_count:])[-1].prefix == "UNKNOWN"
        assert connection.run_pipeline(block)[-1] == ["OK", -1, 1]
        assert connection.run_command("MGET", *keys) == [b"-1", b"1"]


def test_input_of_a_closed_connection_is_not_started(
    shared_cluster, start_gateway_process, base_port
):
    gateway = start_gateway_process(shared_cluster, "--require-tokens=false")
    with RespConnection(base_port) as connection:
        assert connection.run_command("INCR", "abandoned") == 1
        gateway.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        connection.socket.sendall(encode_command("INCR", "abandoned"))
    gateway.send_signal(signal.SIGCONT)
    with RespConnection(base_port) as connection:
        wait_until(lambda: b"connected_clients:1\r" in connection.run_command("INFO"))
        time.sleep(0.3)  # A started write would outlive its connection.
        assert connection.run_command("GET", "abandoned") == b"1"


def test_a_stalled_client_does_not_delay_a_stop(shared_cluster, start_gateway_process, base_port):
    gateway = start_gateway_process(shared_cluster, "--require-tokens=false")
    with RespConnection(base_port) as connection:
        connection.socket.sendall(b"INCR stalled\r\n*2\r\n")
        assert connection.read_reply() == 1
        gateway.terminate()
        assert gateway.wait(5) == 0
        assert connection.reader.read() == b""
