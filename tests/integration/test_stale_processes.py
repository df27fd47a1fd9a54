"""Node 0 has lost the controllers, so its map names no process that has started since."""

import json
import re
import threading

import pytest
from harness import LOOPBACK, PAIRKV, run_in_background, run_pairkv, wait_until
from resp_support import RespConnection, run_proxy

KEYS = [f"key{index}" for index in range(100)]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--controller-flag=--failure-timeout-ms=1000", bucket_count=16)


def prepare_eviction(cluster, exit_stack, node_id):
    """Returns a function that disconnects `node_id` from the controllers, and so evicts it."""
    is_disconnected = threading.Event()

    def forward_replies(server, client):
        while not is_disconnected.is_set() and (data := server.recv(65536)):
            client.sendall(data)

    addresses = ",".join(
        f"{LOOPBACK}:{exit_stack.enter_context(run_proxy(controller['port'], forward_replies))}"
        for controller in cluster.read_manifest()["controllers"]
    )
    exit_stack.callback(cluster.stop)
    cluster.wait_until_balanced()
    cluster.connect(1).mset(dict.fromkeys(KEYS, "value"))
    config = cluster.directory / f"node-{node_id}.conf"
    original_text = config.read_text()
    config.write_text(re.sub("controllers = .*", f"controllers = {addresses}", original_text))
    restart_nodes(cluster, [node_id])
    config.write_text(original_text)
    cluster.wait_until_balanced()

    def disconnect_controllers():
        is_disconnected.set()
        wait_until(lambda: cluster.get_status()["nodes"][node_id]["state"] == "down")

    return disconnect_controllers


@pytest.fixture
def evict_node(cluster, exit_stack):
    return prepare_eviction(cluster, exit_stack, 0)


@pytest.fixture
def replace_node(cluster, exit_stack, base_port, tmp_path):
    """A function that starts a second process of node 0 at another address, and waits for it."""
    flags = [
        f"--config={cluster.directory / 'node-0.conf'}",
        f"--data-dir={tmp_path / 'replacement'}",
        f"--listen-address={LOOPBACK}:{base_port}",
        f"--advertise-address={LOOPBACK}:{base_port}",
        f"--resp-address={LOOPBACK}:{base_port + 1}",
        f"--http-address={LOOPBACK}:{base_port + 2}",
    ]

    def start_replacement():
        exit_stack.enter_context(run_in_background(PAIRKV, "node", *flags))
        wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "up")

    return start_replacement


def wait_until_readable(port, timeout=20):
    with RespConnection(port) as connection:
        wait_until(lambda: connection.run_command("MGET", *KEYS) == [b"value"] * len(KEYS), timeout)


def restart_nodes(cluster, node_ids):
    for node_id in node_ids:
        cluster.run("cluster", "stop-node", node_id)
        cluster.start_node(node_id)
        wait_until_readable(cluster.get_node(node_id)["resp_port"])


def count_backed_up_keys(cluster, seed_id, tmp_path):
    flags = [f"--seeds={LOOPBACK}:{cluster.get_node(seed_id)['port']}", "--timeout=10", "--json"]
    result = run_pairkv("backup", "create", "--to", tmp_path / "backups", *flags)
    return json.loads(result.stdout)["keys"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_backup_succeeds_with_a_stale_seed(
    cluster, evict_node, replace_node, is_replaced, tmp_path
):
    evict_node()
    if is_replaced:
        replace_node()
    restart_nodes(cluster, [1, 2, 3])
    assert count_backed_up_keys(cluster, 0, tmp_path) == len(KEYS)


def test_backup_succeeds_with_two_stale_nodes(start_cluster, exit_stack, tmp_path):
    cluster = start_cluster(
        "--controller-flag=--failure-timeout-ms=1000", node_count=5, bucket_count=16
    )
    for evict_node in [prepare_eviction(cluster, exit_stack, node_id) for node_id in (0, 1)]:
        evict_node()
    restart_nodes(cluster, [2, 3, 4])
    assert count_backed_up_keys(cluster, 1, tmp_path) == len(KEYS)


def test_resp_port_of_a_stale_node_follows_restarts(cluster, evict_node):
    evict_node()
    restart_nodes(cluster, [1, 2, 3])
    wait_until_readable(cluster.get_node(0)["resp_port"])


def test_gateway_that_reaches_a_replaced_process_follows_restarts(
    cluster, evict_node, replace_node, start_gateway
):
    gateway_port = start_gateway(cluster)
    wait_until_readable(gateway_port)
    evict_node()
    replace_node()
    restart_nodes(cluster, [1, 2, 3])
    wait_until_readable(gateway_port, timeout=8)
    wait_until_readable(cluster.get_node(0)["resp_port"])
