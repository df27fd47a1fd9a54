"""Open bugs in which a fault of one link or client affects healthy nodes, clients or keys."""

import socket
import threading
import time

import pytest
from harness import LOOPBACK, run_in_background, wait_until
from native_protocol import NativeConnection, encode_fields, encode_frame
from resp_support import Error, RespConnection, encode_command, run_proxy

UNREACHABLE_REPORT_TYPE = 72


@pytest.mark.xfail(
    reason="O19: controllers that lose the host with most nodes evict its healthy nodes",
    strict=False,
)
def test_controllers_evict_no_node_of_an_unreachable_majority(start_cluster, base_port, exit_stack):
    is_cut = threading.Event()

    def forward_until_cut(controller, node):
        while data := controller.recv(65536):
            if not is_cut.is_set():
                node.sendall(data)

    # The longer timeout keeps a busy machine from causing a failover.
    cluster = start_cluster(
        "--controller-flag=--failure-timeout-ms=300", node_count=2, bucket_count=16
    )
    proxy_addresses = [
        f"{LOOPBACK}:{exit_stack.enter_context(run_proxy(controller['port'], forward_until_cut))}"
        for controller in cluster.read_manifest()["controllers"]
    ]
    for node_id in (2, 3, 4):
        flags = [
            f"--id={node_id}",
            "--host-label=large",
            f"--controllers={','.join(proxy_addresses)}",
            f"--data-dir={cluster.directory}/node-{node_id}",
            f"--listen-address={LOOPBACK}:{base_port + 2 * node_id}",
            f"--resp-address={LOOPBACK}:{base_port + 2 * node_id + 1}",
        ]
        exit_stack.enter_context(run_in_background(cluster.binary, "node", *flags))

    def get_node_states():
        return [node["state"] for node in cluster.get_status()["nodes"]]

    wait_until(lambda: get_node_states() == ["up"] * 5, timeout=20)
    cluster.wait_until_balanced()
    is_cut.set()
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        # The state of a silent node is "down" even while eviction is suspended.
        status = cluster.get_status()
        assert status["failover_count"] == 0, str([node["problem"] for node in status["nodes"]])
        time.sleep(0.2)


@pytest.mark.xfail(
    reason="U9: false reports of two application sessions get a healthy node excluded", strict=False
)
def test_false_unreachable_reports_exclude_no_node(start_cluster, exit_stack):
    cluster = start_cluster(bucket_count=16)
    cluster.wait_until_balanced()
    location = cluster.locate_key("key")
    backup_port = cluster.get_node(location["backup"])["port"]
    sessions = [exit_stack.enter_context(NativeConnection(backup_port)) for _ in range(2)]
    report = encode_frame(UNREACHABLE_REPORT_TYPE, encode_fields(location["bucket"]))
    deadline = time.monotonic() + 10
    while time.monotonic() < deadline:
        for session in sessions * 25:
            session.socket.sendall(report)
            time.sleep(0.01)
        primary = cluster.get_status()["nodes"][location["primary"]]
        assert primary["state"] not in ("draining", "drained"), primary["problem"]


@pytest.mark.xfail(
    reason="L6: the unread replies of stalled clients get large reads of other clients refused",
    strict=False,
)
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


@pytest.mark.xfail(
    reason="5.3: after -UNKNOWN, a connection refuses writes of healthy keys", strict=False
)
def test_write_of_a_healthy_key_succeeds_after_an_unknown_write(start_cluster, exit_stack):
    cluster = start_cluster(node_count=5, bucket_count=64)
    cluster.wait_until_balanced()

    def get_holders(key):
        return set(map(cluster.locate_key(key).get, ("primary", "backup")))

    paused_ids = get_holders("unavailable")
    healthy_key = next(key for key in range(200) if not get_holders(key) & paused_ids)
    port = cluster.get_node(min(get_holders(healthy_key)))["resp_port"]
    with RespConnection(port) as connection, RespConnection(port) as other_connection:
        assert connection.run_command("SET", "unavailable", 1) == "OK"
        for node_id in paused_ids:
            cluster.pause_node(node_id)
            exit_stack.callback(cluster.resume_node, node_id)
        assert connection.run_command("SET", "unavailable", 2).prefix == "UNKNOWN"
        assert other_connection.run_command("SET", healthy_key, 1) == "OK"
        time.sleep(1)  # The next command must not count as part of the same pipeline.
        assert connection.run_command("SET", healthy_key, 2) == "OK"
