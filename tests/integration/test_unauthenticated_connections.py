"""Connections without a password take few resources, and lock nobody out."""

import contextlib
import resource
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import LOOPBACK, fetch_path


@pytest.fixture
def open_sockets(exit_stack):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    def open_all(port, count, payload=b""):
        sockets = []
        for _ in range(count):
            sockets.append(exit_stack.enter_context(socket.create_connection((LOOPBACK, port), 30)))
            sockets[-1].sendall(payload)
        return sockets

    return open_all


def encode_hello_header(announced_bytes):
    return b"\x16\x03\x01\x00\x04\x01" + announced_bytes.to_bytes(3, "big")


def read_peak_mib(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


@pytest.mark.parametrize("port_name", ["port", "resp_port"])
def test_unfinished_tls_handshakes_take_little_memory(
    start_cluster, secrets, open_sockets, port_name
):
    cluster = start_cluster(*secrets.password_flags, *secrets.tls_flags, node_count=2)
    node = cluster.get_node(0)
    peak_before_mib = read_peak_mib(node["pid"])
    for announced_bytes in (131_000, 16_000):
        open_sockets(node[port_name], 1500, encode_hello_header(announced_bytes))
    context = ssl.create_default_context(cafile=secrets.ca_file)
    (connection,) = open_sockets(node[port_name], 1)
    context.wrap_socket(connection, server_hostname=LOOPBACK).close()
    assert read_peak_mib(node["pid"]) - peak_before_mib < 80


def test_mass_reconnect_with_tls_fails_no_connection(start_cluster, secrets, open_sockets):
    cluster = start_cluster(*secrets.password_flags, *secrets.tls_flags, node_count=2)
    context = ssl.create_default_context(cafile=secrets.ca_file)

    def authenticate_socket(connection):
        with context.wrap_socket(connection, server_hostname=LOOPBACK) as session:
            session.sendall(f"AUTH {secrets.application_password}\r\n".encode())
            return session.recv(100)

    sockets = open_sockets(cluster.get_node(0)["resp_port"], 600)
    with ThreadPoolExecutor(32) as executor:
        assert set(executor.map(authenticate_socket, sockets)) == {b"+OK\r\n"}


def test_busy_client_keeps_its_unfinished_tls_connections(start_cluster, secrets, open_sockets):
    cluster = start_cluster(*secrets.password_flags, *secrets.tls_flags, node_count=2)
    context = ssl.create_default_context(cafile=secrets.ca_file)
    sessions = [
        context.wrap_socket(connection, server_hostname=LOOPBACK, do_handshake_on_connect=False)
        for connection in open_sockets(cluster.get_node(0)["resp_port"], 300)
    ]
    for session in sessions:
        session.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            session.do_handshake()
    time.sleep(1.2)

    def authenticate_session(session):
        with session:
            session.settimeout(30)
            session.sendall(f"AUTH {secrets.application_password}\r\n".encode())
            return session.recv(100)

    with ThreadPoolExecutor(64) as executor:
        assert set(executor.map(authenticate_session, sessions)) == {b"+OK\r\n"}


@pytest.mark.parametrize(
    ("kind", "port_name"), [("nodes", "port"), ("nodes", "resp_port"), ("controllers", "port")]
)
def test_silent_connections_leave_descriptors_for_others(
    start_cluster, secrets, open_sockets, kind, port_name
):
    cluster = start_cluster(*secrets.password_flags, node_count=2)
    process = cluster.read_manifest()[kind][0]
    resource.prlimit(process["pid"], resource.RLIMIT_NOFILE, (512, 512))
    sockets = open_sockets(process[port_name], 600)
    # The answer to invalid input shows that the process has accepted all of them.
    (last_socket,) = open_sockets(process[port_name], 1, b"invalid\r\n")
    assert last_socket.recv(100)
    assert fetch_path(process["http_port"], "/livez")[0] == 200
    assert cluster.connect(password=secrets.application_password).set("key", 1)
    assert sockets[0].recv(100) == b""
