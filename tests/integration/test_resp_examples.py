"""Each example trade is guarded, and applies once although its first reply is lost."""

import contextlib
import os
import struct
import sys
import threading

import pytest
from harness import PAIRKV, REPOSITORY, wait_until
from resp_support import (
    RECENT_PYTHON,
    RespConnection,
    get_resp_ports,
    run_node_script,
    run_program,
    run_proxy,
)

EXAMPLES = REPOSITORY / "examples"
NATIVE_REPLY_TYPE = 18


@contextlib.contextmanager
def run_resp_proxy(cluster, has_dropped):
    def forward_replies(server, client):
        # The first transaction gets no reply at all, and its connection ends once it has committed.
        dropped = b""
        while data := server.recv(65536):
            if has_dropped.is_set() or not (dropped or b"+QUEUED" in data):
                client.sendall(data)
                continue
            dropped += data
            if b"*7\r\n" in dropped:
                has_dropped.set()
                return

    with run_proxy(get_resp_ports(cluster)[0], forward_replies) as port:
        yield port


@contextlib.contextmanager
def run_native_proxies(cluster, has_dropped):
    """Put a proxy before every node, and rewrite the addresses in the cluster map to match."""
    replacements = {}

    def forward_replies(server, client):
        reader = server.makefile("rb")
        while header := reader.read(5):
            size, message_type = struct.unpack("<IB", header)
            payload = reader.read(size)
            if message_type == NATIVE_REPLY_TYPE and not has_dropped.is_set():
                has_dropped.set()
                return
            for old, new in replacements.items():
                payload = payload.replace(bytes([len(old)]) + old, bytes([len(new)]) + new)
            client.sendall(struct.pack("<IB", len(payload), message_type) + payload)

    with contextlib.ExitStack() as stack:
        for port in (node["port"] for node in cluster.nodes):
            address = f"127.0.0.1:{stack.enter_context(run_proxy(port, forward_replies))}"
            replacements[f"127.0.0.1:{port}".encode()] = address.encode()
        yield address


def run_example(language, address, token, tmp_path):
    if language == "cpp":
        return run_program(PAIRKV.with_name("safe_trade"), address, token)
    if language == "node":
        return run_node_script(EXAMPLES / "safe_trade.cjs", address, token)
    if language == "go":
        # Debian installs Go libraries as a GOPATH tree.
        environment = {**os.environ, "GO111MODULE": "off", "GOPATH": "/usr/share/gocode"}
        program = tmp_path / "safe_trade"
        run_program("go", "build", "-o", program, EXAMPLES / "safe_trade.go", env=environment)
        return run_program(program, address, token)
    python = RECENT_PYTHON if language == "recent-python" else sys.executable
    if not python:
        pytest.skip("PAIRKV_RECENT_PYTHON is not set")
    return run_program(python, EXAMPLES / "safe_trade.py", address, token)


@pytest.mark.parametrize("language", ["cpp", "python", "recent-python", "node", "go"])
def test_trade_applies_once_when_its_reply_is_lost(shared_cluster, resp_port, language, tmp_path):
    has_dropped = threading.Event()
    start_proxy = run_native_proxies if language == "cpp" else run_resp_proxy
    with (
        RespConnection(resp_port) as connection,
        start_proxy(shared_cluster, has_dropped) as address,
    ):

        def trade(order):
            will_drop = not has_dropped.is_set()
            result = run_example(language, address, f"{language}-{order}", tmp_path)
            # Only the native client resends by itself.
            assert ("sending again" in result.stderr) == (will_drop and language != "cpp")
            return result.returncode, result.stdout.strip()

        def read_accounts():
            return connection.run_transaction(
                ("MGET", "wallet:1", "wallet:2"),
                ("HGET", "inventory:1", "sword"),
                ("HGET", "inventory:2", "sword"),
            )

        connection.run_transaction(
            ("DEL", "wallet:2", "inventory:1"),
            ("SET", "wallet:1", 70),
            ("HSET", "inventory:2", "sword", 5),
        )
        assert trade(1) == (0, "committed, balance 40")
        assert has_dropped.is_set()
        assert read_accounts() == [[b"40", b"30"], b"1", b"4"]
        assert trade(2) == (0, "committed, balance 10")
        assert trade(3) == (1, "check_failed")
        assert trade(1) == (0, "committed, balance 40")
        assert read_accounts() == [[b"10", b"60"], b"2", b"3"]


def test_a_reward_is_paid_once_although_its_token_expires(shared_cluster, start_gateway):
    port = start_gateway(shared_cluster, "--require-tokens", "--token-retention-seconds", 1)

    def claim(reward):
        return run_program(sys.executable, EXAMPLES / "reward_once.py", port, 7, reward).stdout

    assert claim("first-quest") == "paid, balance 50\n"
    wait_until(lambda: claim("first-quest") == "paid before\n")
    assert claim("second-quest") == "paid, balance 100\n"
