"""A saturated gateway moves connections to other threads, which no client notices."""

import contextlib
import re
import signal
import ssl
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import LOOPBACK, fetch_path, wait_until
from resp_support import RespConnection, encode_command

CONNECTION_COUNT = 6
# The input that waits in the sockets saturates the gateway for many of its balancing intervals,
# so the tests do not depend on how often the senders run.
COSTLY_COMMAND = b"INFO none\r\n"
BATCH_SIZE = 30_000


def read_metric(port: int, name: str) -> int:
    match = re.search(
        rf"^pairkv_{re.escape(name)} (\S+)$", fetch_path(port, "/metrics")[1], re.MULTILINE
    )
    return round(float(match[1])) if match else 0


def connect(port: int, ca_file: str | None = None) -> RespConnection:
    connection = RespConnection(port)
    if ca_file:
        connection.reader.close()
        context = ssl.create_default_context(cafile=ca_file)
        connection.socket = context.wrap_socket(connection.socket, server_hostname=LOOPBACK)
        connection.reader = connection.socket.makefile("rb")
    return connection


@contextlib.contextmanager
def saturate_gateway(connections: list[RespConnection], prefix: str) -> Iterator[list[int]]:
    """Increments a key on each connection, in order. The list gets their counts at the end."""
    is_done = threading.Event()
    filler = COSTLY_COMMAND * BATCH_SIZE
    filler_reply = b"$0\r\n\r\n" * BATCH_SIZE

    def increment_key(index: int) -> int:
        connection, key, count = connections[index], f"{prefix}{index}", 0
        block = [("MULTI",), ("INCR", key), ("GET", key), ("EXEC",)]
        batch = b"".join(encode_command(*command) for command in block) + filler
        # One batch is always ahead, so that a move finds unconsumed input.
        connection.socket.sendall(batch)
        for is_last in iter(is_done.is_set, None):
            if not is_last:
                connection.socket.sendall(batch)
            count += 1
            assert [connection.read_reply() for _ in block][-1] == [count, b"%d" % count]
            assert connection.reader.read(len(filler_reply)) == filler_reply
            if is_last:
                break
        return count

    counts: list[int] = []
    with ThreadPoolExecutor(len(connections)) as pool:
        results = pool.map(increment_key, range(len(connections)))
        try:
            yield counts
        finally:
            is_done.set()
            counts += results


def count_threads(connection: RespConnection) -> int:
    match = re.search(rb"thread_count:(\d+)", connection.run_command("INFO", "pairkv"))
    assert match
    return int(match[1])


def test_moved_connections_keep_their_state_and_share_limits(
    shared_cluster, start_gateway_process, base_port, exit_stack
):
    http_port = base_port + 1
    flags = [f"--http-address={LOOPBACK}:{http_port}", "--threads=2", "--slow-log-ms=0"]
    gateway = start_gateway_process(
        shared_cluster, *flags, f"--max-resp-connections={CONNECTION_COUNT + 1}"
    )
    observer = exit_stack.enter_context(connect(base_port))
    # The fixture's probe of the port counts until the gateway has seen it close.
    wait_until(lambda: b"connected_clients:1\r" in observer.run_command("INFO", "clients"))
    connections = [exit_stack.enter_context(connect(base_port)) for _ in range(CONNECTION_COUNT)]
    for index, connection in enumerate(connections):
        assert connection.run_command("CLIENT", "SETNAME", f"name{index}") == "OK"

    with saturate_gateway(connections, "plain") as counts:
        wait_until(lambda: read_metric(http_port, 'events_total{event="resp_moved_connections"}'))
        assert count_threads(observer) == 2
        with connect(base_port) as extra:
            assert "max number of clients" in extra.read_reply().text

    names = re.findall(rb" name=(\w+)", observer.run_command("CLIENT", "LIST"))
    assert sorted(names) == [b"name%d" % index for index in range(CONNECTION_COUNT)]
    histogram = 'resp_request_seconds_count{operation="transaction",outcome="committed"}'
    wait_until(lambda: read_metric(http_port, histogram) == sum(counts))
    assert observer.run_command("SLOWLOG", "RESET") == "OK"
    sha1 = observer.run_command("SCRIPT", "LOAD", "return redis.call('GET', KEYS[1])")
    for index, connection in enumerate(connections):
        assert (
            connection.run_command("EVALSHA_RO", sha1, 1, f"plain{index}") == b"%d" % counts[index]
        )
    assert observer.run_command("SLOWLOG", "LEN") > 0

    gateway.send_signal(signal.SIGTERM)
    for connection in connections:
        with pytest.raises(EOFError):
            connection.read_reply()
    assert gateway.wait(timeout=60) == 0


def test_tls_sessions_move_and_a_password_reload_reaches_them(
    shared_cluster, secrets, start_gateway_process, base_port, exit_stack, tmp_path
):
    password_file = tmp_path / "password"
    password_file.write_text("old-password\n")
    gateway = start_gateway_process(
        shared_cluster,
        *("--tls-certificate-file", secrets.certificate_file, "--tls-key-file", secrets.key_file),
        *("--application-password-file", password_file, "--threads=3"),
    )
    observer, *connections = (
        exit_stack.enter_context(connect(base_port, str(secrets.ca_file)))
        for _ in range(CONNECTION_COUNT + 1)
    )
    for connection in (observer, *connections):
        assert connection.run_command("AUTH", "old-password") == "OK"

    # The third thread starts only when the second is saturated too.
    with saturate_gateway(connections, "encrypted"):
        wait_until(lambda: count_threads(observer) == 3)

    password_file.write_text("new-password\n")
    gateway.send_signal(signal.SIGHUP)
    for connection in connections:
        with pytest.raises(EOFError):
            connection.read_reply()
