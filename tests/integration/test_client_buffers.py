"""The buffers of all clients fit into the memory limit, and no client takes them from another."""

import contextlib
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import LOOPBACK, PAIRKV, is_port_open, run_in_background, wait_until
from native_protocol import NativeConnection, OpCode, encode_operation, encode_request
from resp_support import Error, RespConnection, encode_command
from test_memory_limit import write_until_refused
from test_unauthenticated_connections import read_peak_mib

LIMIT_MIB = 400
VALUE = b"x" * 4_000_000


def read_value(connection, key):
    """Retries, because a busy machine can make any read time out."""
    return wait_until(
        lambda: isinstance(reply := connection.run_command("GET", key), bytes) and reply, timeout=10
    )


def stall_resp_reader(exit_stack, port, commands):
    connection = exit_stack.enter_context(RespConnection(port))
    connection.socket.sendall(b"".join(encode_command(*command) for command in commands))
    return connection


def start_full_cluster(start_cluster, limit_mib, value=VALUE):
    cluster = start_cluster(
        f"--node-flag=--max-memory-bytes={limit_mib}MB", node_count=2, bucket_count=64
    )
    cluster.connect().mset({"items": value, "gold": 0})
    write_until_refused(cluster.connect())
    return cluster


def test_unread_replies_stay_within_the_memory_limit(start_cluster, exit_stack):
    limit_mib = 256
    node = start_full_cluster(start_cluster, limit_mib, b"x" * 1_000_000).get_node(0)
    for index in range(100):
        block = [("MULTI",), ("DEL", f"offer:{index}"), ("GET", "items"), ("EXEC",)]
        stall_resp_reader(exit_stack, node["resp_port"], block * 8)
        time.sleep(0.02)
    assert read_peak_mib(node["pid"]) <= limit_mib


def test_stalled_writers_stay_within_the_memory_limit_and_get_their_replies(
    start_cluster, exit_stack
):
    full_cluster = start_full_cluster(start_cluster, LIMIT_MIB)
    node = full_cluster.get_node(0)
    commands = [("INCR", "gold"), ("MGET", "items", "items")] * 2
    connections = []
    for _ in range(100):
        connections.append(stall_resp_reader(exit_stack, node["resp_port"], commands))
        time.sleep(0.02)
    time.sleep(2)
    assert read_peak_mib(node["pid"]) <= LIMIT_MIB

    def read_replies(connection):
        replies = [connection.read_reply() for _ in commands][::2]
        return [reply.prefix if isinstance(reply, Error) else "OK" for reply in replies]

    with ThreadPoolExecutor(len(connections)) as pool:
        outcomes = [each for replies in pool.map(read_replies, connections) for each in replies]
    applied_count = int(
        read_value(exit_stack.enter_context(RespConnection(node["resp_port"])), "gold")
    )
    assert 0 < outcomes.count("OK") <= applied_count <= len(outcomes) - outcomes.count("TRYAGAIN")


@pytest.mark.parametrize(
    ("stalled_direction", "limit_mib"), [("requests", 400), ("replies", 400), ("replies", 768)]
)
def test_stalled_native_clients_stay_within_the_memory_limit(
    start_cluster, exit_stack, stalled_direction, limit_mib
):
    full_cluster = start_full_cluster(start_cluster, limit_mib)
    route = full_cluster.locate_key("items")
    node = full_cluster.get_node(route["primary"])
    if stalled_direction == "requests":
        operations = [encode_operation(OpCode.SET, "items", VALUE)]
        data = encode_request(route["bucket"], route["epoch"], operations)[:-1]
    else:
        operations = [encode_operation(OpCode.GET, "items")]
        data = encode_request(route["bucket"], route["epoch"], operations) * 12

    def send_data(connection):
        with contextlib.suppress(ConnectionError):
            connection.socket.sendall(data)

    connections = [exit_stack.enter_context(NativeConnection(node["port"])) for _ in range(50)]
    with ThreadPoolExecutor(len(connections)) as pool:
        list(pool.map(send_data, connections))
    time.sleep(2)
    assert read_peak_mib(node["pid"]) <= limit_mib
    with RespConnection(node["resp_port"]) as connection:
        assert read_value(connection, "items") == VALUE


def test_reads_that_wait_for_a_pair_do_not_exhaust_a_gateway(start_cluster, base_port, exit_stack):
    cluster = start_cluster(node_count=5, bucket_count=64)
    cluster.wait_until_balanced()

    def get_holders(key):
        return set(map(cluster.locate_key(key).get, ("primary", "backup")))

    paused_ids = get_holders("unavailable")
    key = next(key for key in range(200) if not get_holders(key) & paused_ids)
    cluster.connect().set(key, VALUE)
    flags = ["--seeds", cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
    limits = [f"--data={LIMIT_MIB << 20}", "--core=0"]
    gateway = exit_stack.enter_context(
        run_in_background("prlimit", *limits, PAIRKV, "gateway", *flags, "--reply-timeout-ms=2500")
    )
    wait_until(lambda: is_port_open(base_port))
    connections = [exit_stack.enter_context(RespConnection(base_port)) for _ in range(200)]
    for connection in connections:
        connection.run_command("GET", "unavailable")
    for node_id in paused_ids:
        cluster.pause_node(node_id)
        exit_stack.callback(cluster.resume_node, node_id)
    for connection in connections:
        connection.socket.sendall(encode_command("MGET", key, "unavailable"))
    assert {connection.read_reply() for connection in connections} == {Error("TRYAGAIN")}
    assert read_value(connections[0], key) == VALUE
    assert gateway.poll() is None


@pytest.mark.parametrize(
    "commands", [[("MGET", *["key"] * 100)], [("GET", "key")] * 100], ids=["MGET", "pipeline"]
)
def test_a_burst_of_stalled_readers_does_not_fail_a_large_read(
    start_cluster, start_gateway, exit_stack, commands
):
    cluster = start_cluster(node_count=2, bucket_count=16)
    port = start_gateway(cluster, "--max-resp-buffer-bytes=16MB")
    connection = exit_stack.enter_context(RespConnection(port))
    value = b"x" * 100_000
    wait_until(lambda: connection.run_command("SET", "key", value) == "OK", timeout=20)
    for _ in range(64):
        # After a write without a token, the gateway does not close the connection at its limit.
        stall_resp_reader(exit_stack, port, [("INCR", "counter"), *commands])
    time.sleep(3)
    assert connection.run_command("GET", "key") == value


def test_stalled_readers_do_not_fail_a_large_read_of_another_client(
    start_cluster, start_gateway, exit_stack
):
    cluster = start_cluster(node_count=2, bucket_count=16)
    port = start_gateway(cluster, "--max-resp-buffer-bytes=16MB")
    connection = exit_stack.enter_context(RespConnection(port))
    value = b"x" * 100_000
    wait_until(lambda: connection.run_command("SET", "key", value) == "OK", timeout=20)
    assert connection.run_command("GET", "key") == value
    for _ in range(16):
        stalled_connection = exit_stack.enter_context(RespConnection(port))
        # After a write without a token, the gateway does not close the connection at its limit.
        stalled_connection.run_command("INCR", "counter")
        stalled_connection.socket.sendall(encode_command("MGET", *["key"] * 100))
        stalled_connection.socket.recv(1, socket.MSG_PEEK)  # Waits for the start of the reply.
    time.sleep(1)
    reply = connection.run_command("GET", "key")
    assert not isinstance(reply, Error), reply.text
