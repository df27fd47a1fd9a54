"""The controller evicts and excludes no healthy node, and keeps detecting failures."""

import os
import signal
import threading
import time

from harness import LOOPBACK, run_in_background, wait_until
from native_protocol import NativeConnection, encode_fields, encode_frame
from resp_support import run_proxy

UNREACHABLE_REPORT_TYPE = 72


def find_active_controller(cluster):
    controllers = cluster.read_manifest()["controllers"]
    active_address = cluster.get_status()["active_controller"]
    return next(each for each in controllers if active_address.endswith(f":{each['port']}"))


def send_false_reports(cluster, location, exit_stack, duration):
    backup_port = cluster.get_node(location["backup"])["port"]
    sessions = [exit_stack.enter_context(NativeConnection(backup_port)) for _ in range(2)]
    report = encode_frame(UNREACHABLE_REPORT_TYPE, encode_fields(location["bucket"]))
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        for session in sessions:
            session.socket.sendall(report)
            time.sleep(0.01)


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
    assert cluster.get_status()["eviction_suspended"]


def test_false_unreachable_reports_exclude_no_node(start_cluster, exit_stack):
    cluster = start_cluster(bucket_count=16)
    cluster.wait_until_balanced()
    location = cluster.locate_key("key")
    for _ in range(20):
        send_false_reports(cluster, location, exit_stack, duration=0.5)
        primary = cluster.get_status()["nodes"][location["primary"]]
        assert primary["state"] not in ("draining", "drained"), primary["problem"]


def test_eviction_works_after_a_restart_without_the_drained_nodes(start_cluster):
    cluster = start_cluster(node_count=5, bucket_count=16)
    drained_nodes = (2, 3, 4)
    for node_id in drained_nodes:
        cluster.run("admin", "drain", node_id)
    os.kill(find_active_controller(cluster)["pid"], signal.SIGKILL)
    for node_id in drained_nodes:
        cluster.signal_node(node_id, signal.SIGKILL)
    wait_until(lambda: cluster.get_status()["active_controller"], timeout=20)
    time.sleep(3)
    assert not cluster.get_status()["eviction_suspended"]


def test_new_client_reaches_a_pair_that_the_controller_has_not_heard(start_cluster):
    cluster = start_cluster(node_count=3, bucket_count=16)
    cluster.wait_until_balanced()
    cluster.connect().set("key", "value")
    pair = set(map(cluster.locate_key("key").get, ("primary", "backup")))
    (restarted_node,) = {0, 1, 2} - pair
    controllers = cluster.read_manifest()["controllers"]
    active = find_active_controller(cluster)
    os.kill(active["pid"], signal.SIGKILL)
    try:
        for node_id in pair:
            cluster.pause_node(node_id)
        cluster.kill_node(restarted_node)
        cluster.start_node(restarted_node)
        wait_until(
            lambda: cluster.get_status()["nodes"][restarted_node]["incarnation"] == 2, timeout=20
        )
        for controller in controllers:
            if controller != active:
                os.kill(controller["pid"], signal.SIGKILL)
    finally:
        for node_id in pair:
            cluster.resume_node(node_id)
    assert cluster.connect(restarted_node).get("key") == b"value"


def test_restarted_holder_serves_while_its_partner_stays_down(start_cluster):
    cluster = start_cluster(node_count=4, bucket_count=1)
    cluster.connect().set("key", "value")
    location = cluster.locate_key("key")
    pair = location["primary"], location["backup"]
    for node_id in pair:
        cluster.pause_node(node_id)
    for node_id in pair:
        cluster.kill_node(node_id)
    cluster.start_node(pair[1])
    wait_until(lambda: cluster.get_status()["buckets"]["serving"] == 1, timeout=40)
    assert cluster.connect(pair[1]).get("key") == b"value"
