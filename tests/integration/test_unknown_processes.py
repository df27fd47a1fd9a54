"""Processes of a copied or restored cluster answer at addresses that clients and nodes know."""

import contextlib
import itertools
import os
import re
import shutil
import signal
import threading
import time

import pytest
from harness import LOOPBACK, PAIRKV, is_port_open, run_in_background, wait_until
from resp_support import RespConnection, encode_command, run_proxy
from test_copied_cluster import copy_cluster, restore_etcd, start_copy
from test_upgrade import stop_controller


def find_key(cluster, is_suitable):
    keys = (f"key{index}" for index in itertools.count())
    return next(key for key in keys if is_suitable(cluster.locate_key(key)))


@pytest.fixture
def original(start_cluster):
    return start_cluster("--controller-flag=--failure-timeout-ms=1000", bucket_count=16)


@pytest.fixture
def copy(original, tmp_path, base_port, exit_stack):
    """A stopped copy of `original`, whose node 0 has the native port of the original's."""
    original.wait_until_balanced()
    original.stop()
    result = copy_cluster(original, tmp_path / "copy", base_port)
    exit_stack.callback(shutil.rmtree, result.directory)
    exit_stack.callback(result.stop)
    ports = [str(cluster.get_node(0)["port"]) for cluster in (result, original)]
    for path in [*result.directory.glob("*.conf"), result.directory / "cluster.json"]:
        path.write_text(path.read_text().replace(*ports))
    restore_etcd(result.directory)
    original.run("cluster", "up")
    original.wait_until_balanced()
    return result


def kill_nodes_without_failover(cluster, node_ids):
    for controller in cluster.read_manifest()["controllers"]:
        stop_controller(controller)
    for node_id in node_ids:
        cluster.kill_node(node_id)


def replace_node_with_copy(original, copy):
    kill_nodes_without_failover(original, [0])
    start_copy(copy, "move")  # It keeps the cluster ID, so only the tags differ.
    copy.wait_until_balanced()


def test_copied_node_at_the_originals_address_gets_no_write(original, copy, start_gateway):
    key = find_key(original, lambda route: route["primary"] == 0)
    healthy_key = find_key(original, lambda route: 0 not in (route["primary"], route["backup"]))
    with RespConnection(start_gateway(original)) as connection:
        connection.run_command("MGET", *range(100))
        replace_node_with_copy(original, copy)
        for _ in range(2):
            assert connection.run_command("SET", key, "for the original") != "OK"
        assert connection.run_command("SET", healthy_key, "for the original") == "OK"
    assert copy.connect().mget(key, healthy_key) == [None, None]
    assert original.connect(1).get(healthy_key) == b"for the original"


def test_copied_node_is_no_backup_of_the_original(original, copy):
    routes = {f"key{index}": original.locate_key(f"key{index}") for index in range(64)}
    replace_node_with_copy(original, copy)
    keys = [key for key, route in routes.items() if route["backup"] == 0]
    key = max(keys, key=lambda key: copy.locate_key(key)["backup"] == 0)
    kill_nodes_without_failover(copy, [1, 2, 3])
    with RespConnection(original.get_node(routes[key]["primary"])["resp_port"]) as connection:
        assert connection.run_command("SET", key, "for the original") != "OK"


def test_backup_takes_no_bucket_from_a_copied_node(original, copy, tmp_path):
    original.run("admin", "drain", 0)
    original.kill_node(0)
    original.connect(1).mset(dict.fromkeys(range(200), "for the original"))
    start_copy(copy, "move")
    assert original.run_json("backup", "create", "--to", tmp_path / "backups")["keys"] == 200


@contextlib.contextmanager
def run_half_open_proxy(port):
    """Yields the port of a proxy that does not forward a close by the server."""
    has_ended = threading.Event()

    def forward_replies(server, client):
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                client.sendall(data)
        has_ended.wait()

    with run_proxy(port, forward_replies) as proxy_port:
        try:
            yield proxy_port
        finally:
            has_ended.set()


def test_paused_gateway_detects_a_restore(original, base_port, exit_stack, tmp_path):
    original.wait_until_balanced()
    original.stop()
    proxy_port = exit_stack.enter_context(run_half_open_proxy(original.get_node(3)["port"]))
    exit_stack.callback(original.stop)
    config = original.directory / "node-3.conf"
    setting = f"advertise-address = {LOOPBACK}:{proxy_port}"
    config.write_text(re.sub("advertise-address = .*", setting, config.read_text()))
    original.run("cluster", "up")  # A copy with a new address would wait for a confirmation.
    original.stop()
    saved_directory = shutil.copytree(original.directory, tmp_path / "saved")
    original.run("cluster", "up")
    original.wait_until_balanced()
    key = find_key(original, lambda route: route["primary"] == 0)
    proxied_key = find_key(original, lambda route: route["primary"] == 3)
    flags = ["--seeds", original.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
    gateway = exit_stack.enter_context(run_in_background(PAIRKV, "gateway", *flags))
    wait_until(lambda: is_port_open(base_port))

    with RespConnection(base_port) as connection, RespConnection(base_port) as reader:
        for _ in range(50):
            assert connection.run_command("SET", key, "abandoned") == "OK"
        assert reader.run_command("GET", proxied_key) is None
        assert connection.run_command("WATCH", key) == "OK"
        version = connection.run_command("GETV", key)[1]
        # The gateway reads this reply only after the restore.
        original.pause_node(3)
        reader.socket.sendall(encode_command("GET", proxied_key))
        time.sleep(0.03)
        os.kill(gateway.pid, signal.SIGSTOP)
        original.resume_node(3)

        original.stop()
        shutil.rmtree(original.directory)
        saved_directory.rename(original.directory)
        original.run("cluster", "up")
        client = original.connect()
        while client.execute_command("GETV", key)[1] < version:
            client.set(key, "restored")
        os.kill(gateway.pid, signal.SIGCONT)
        connection.run_command("GET", key)
        connection.run_transaction(("SET", key, "overwritten"))
    assert client.get(key) == b"restored"
