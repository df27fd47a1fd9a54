"""A password that a reload removes loses its role on the connections that are open."""

import contextlib
import subprocess
import time

import pytest
import redis
from harness import LOOPBACK, PAIRKV, Secrets, is_port_open, run_in_background, wait_until
from native_protocol import (
    NO_NODE,
    WIRE_VERSION,
    MessageType,
    NativeConnection,
    encode_fields,
    encode_frame,
)
from resp_support import NODE_PROJECT, Error, RespConnection
from test_password_rotation import count_events

IDLE_SECONDS = 5  # A stop abandons an idle WATCH after 3 s.


@pytest.fixture
def own_secrets(tmp_path):
    secrets = Secrets(tmp_path / "secrets")
    for role in ("application", "admin"):
        secrets.get_password_file(role).write_text(f"{role}-secret\nold-{role}\n")
    return secrets


@pytest.fixture
def cluster(start_cluster, own_secrets):
    return start_cluster(*own_secrets.password_flags, node_count=2, bucket_count=4)


def remove_old_passwords(cluster, secrets, http_port):
    for role in ("application", "admin"):
        secrets.get_password_file(role).write_text(f"{role}-secret\n")
    cluster.run("cluster", "reload")
    wait_until(lambda: count_events(http_port, "admin-secret", "password_reloads"), timeout=10)


@pytest.mark.parametrize("server", ["node", "gateway"])
def test_resp_connection_loses_its_role(cluster, own_secrets, base_port, exit_stack, server):
    port, http_port = map(cluster.get_node(0).get, ("resp_port", "http_port"))
    if server == "gateway":
        port, http_port = base_port, base_port + 1
        flags = [f"--resp-address={LOOPBACK}:{port}", f"--http-address={LOOPBACK}:{http_port}"]
        flags += ["--dir", cluster.directory, *own_secrets.password_flags[:4]]
        exit_stack.enter_context(run_in_background(PAIRKV, "gateway", *flags))
        wait_until(lambda: is_port_open(http_port))
    with RespConnection(port) as revoked, RespConnection(port) as valid:
        assert revoked.run_command("AUTH", "old-application") == "OK"
        assert valid.run_command("AUTH", "application-secret") == "OK"
        wait_until(lambda: revoked.run_command("SET", "key", 1) == "OK")
        remove_old_passwords(cluster, own_secrets, http_port)
        with contextlib.suppress(EOFError, ConnectionError):
            assert revoked.run_command("SET", "key", 2) == Error("TRYAGAIN")
            assert revoked.reader.read() == b""
        assert valid.run_command("GET", "key") == b"1"


def increment_wallet(port):
    with RespConnection(port) as connection:
        connection.run_command("AUTH", "application-secret")
        return connection.run_command("INCRBY", "wallet", 100)


@pytest.mark.parametrize("behavior", ["idle", "resends_read", "resends_block"])
def test_ioredis_keeps_its_watch(cluster, own_secrets, behavior):
    port, http_port = map(cluster.get_node(0).get, ("resp_port", "http_port"))
    increment_wallet(port)
    program = ["node", NODE_PROJECT / "watching_client.cjs", port]
    program += ["old-application", "application-secret"]
    program += ["price"] if behavior == "resends_read" else []
    with run_in_background(*program, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        assert client.stdout.readline()
        remove_old_passwords(cluster, own_secrets, http_port)
        increment_wallet(port)
        time.sleep(IDLE_SECONDS if behavior == "idle" else 0)
        client.communicate(timeout=30)
    assert increment_wallet(port) == 300


def test_redis_py_keeps_its_watch(cluster, own_secrets):
    port, http_port = map(cluster.get_node(0).get, ("resp_port", "http_port"))
    trade = redis.Redis(LOOPBACK, port, password="old-application").pipeline()
    trade.watch("wallet")
    remove_old_passwords(cluster, own_secrets, http_port)
    trade.multi()
    with pytest.raises(redis.WatchError):
        trade.set("wallet", 1).execute()
    assert increment_wallet(port) == 100


@pytest.mark.parametrize("password", [b"old-application", b"old-admin"])
def test_native_connection_is_closed(cluster, own_secrets, password):
    node = cluster.get_node(0)
    with NativeConnection(node["port"], send_hello=False) as connection:
        hello = encode_fields(WIRE_VERSION, 0, 0, password, NO_NODE, NO_NODE, 1, 1, 0)
        connection.socket.sendall(encode_frame(MessageType.HELLO, hello))
        connection.read_frame(MessageType.HELLO)
        remove_old_passwords(cluster, own_secrets, node["http_port"])
        connection.socket.settimeout(15)
        assert b"password was removed" in connection.input.read()
