"""A rolling upgrade from the previous release, with old and new clients under load."""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import LOOPBACK, PAIRKV, Cluster, run_pairkv, wait_until
from resp_support import RespConnection
from test_resp_token_groups import run_blocks
from transfer_load import run_transfers

FORMAT_VERSION = 5
ROUND_SECONDS = 3
WALLET_COUNT = 16
VERSION_MARKER = f"v{FORMAT_VERSION}.wal"


@contextlib.contextmanager
def run_checked_load(cluster, directory, old_binary):
    """Runs the chaos workload of both versions on the same keys, and checks each round."""
    stop_event = threading.Event()
    seeds = cluster.get_seeds()
    resp_addresses = ",".join(f"{LOOPBACK}:{node['resp_port']}" for node in cluster.nodes)

    def record_history(round_number, process_id):
        history_file = directory / f"{process_id}.history"
        run_pairkv(
            *("chaos", "load", "--seeds", seeds, "--resp-addresses", resp_addresses),
            *("--key-prefix", f"round{round_number}", "--seed", round_number),
            *("--process-id", process_id, "--duration", ROUND_SECONDS),
            *("--sessions", 12, "--keys", 4, "--history-file", history_file),
            binary=(old_binary, PAIRKV)[process_id],
        )
        return history_file

    def run_rounds():
        committed_count = 0
        for round_number in itertools.count():
            files = list(pool.map(record_history, [round_number] * 2, range(2)))
            result = run_pairkv("check-history", "--json", "--max-clock-skew-ms", 1, *files)
            committed_count += json.loads(result.stdout)["committed"]
            if stop_event.is_set():
                return committed_count

    with ThreadPoolExecutor(3) as pool:
        rounds = pool.submit(run_rounds)
        try:
            yield
        finally:
            stop_event.set()
        committed_count = rounds.result()
    print(f"checked {committed_count} committed calls")
    assert committed_count > 100


def build_payment(index):
    increments = [("INCR", f"payer:{index % WALLET_COUNT}"), ("INCR", "payment-count")]
    return [("MULTI",), ("TXN.ID", f"payment:{index}"), *increments, ("EXEC",)]


def build_payment_reply(index):
    return ["OK", index // WALLET_COUNT + 1, index + 1]


@contextlib.contextmanager
def run_resent_payments(port):
    """Pipelines blocks with tokens, resends earlier ones, and finally resends all."""
    stop_event = threading.Event()

    def expect_replies(connection, indexes):
        replies = run_blocks(connection, list(map(build_payment, indexes)))
        assert replies == list(map(build_payment_reply, indexes))

    def send_payments():
        generator = random.Random(1)
        payment_count = 0
        with RespConnection(port) as connection:
            while not stop_event.wait(0.02):
                indexes = range(payment_count, payment_count + generator.choice((1, 4)))
                expect_replies(connection, indexes)
                payment_count = indexes.stop
                expect_replies(connection, [generator.randrange(payment_count)])
            for index in range(payment_count):
                expect_replies(connection, [index])
            assert int(connection.run_command("GET", "payment-count")) == payment_count
        return payment_count

    with ThreadPoolExecutor(1) as pool:
        payments = pool.submit(send_payments)
        try:
            yield
        finally:
            stop_event.set()
        assert payments.result() > 100


def read_executable(process):
    """Returns None for a process that has exited."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{process['pid']}/exe").readlink()
    return None


def stop_controller(controller):
    os.kill(controller["pid"], signal.SIGTERM)
    wait_until(lambda: read_executable(controller) is None)


def restart_controller(cluster, controller):
    """`cluster` starts processes from its own binary."""
    stop_controller(controller)
    cluster.run("cluster", "up")
    cluster.wait_until_balanced()


def restart_node(cluster, node_id):
    """The procedure of docs/operations.md."""
    cluster.run("admin", "drain", node_id)
    cluster.run("admin", "safe-to-stop", node_id)
    cluster.run("cluster", "stop-node", node_id)
    cluster.start_node(node_id)
    cluster.run("admin", "undrain", node_id)
    cluster.wait_until_balanced()


def expect_upgraded(cluster):
    manifest = cluster.read_manifest()
    assert set(map(read_executable, manifest["controllers"] + manifest["nodes"])) == {PAIRKV}
    assert cluster.get_status()["health"] == "ok"
    wait_until(lambda: cluster.get_status()["format_version"] == FORMAT_VERSION)
    assert all((Path(node["data_dir"]) / VERSION_MARKER).exists() for node in cluster.nodes)
    cluster.run("verify")


@pytest.mark.parametrize("has_old_gateway", [True, False], ids=["old-client", "new-client"])
def test_rolling_upgrade_without_a_failed_request(
    start_cluster, start_gateway, tmp_path, old_binary, old_format_version, has_old_gateway
):
    old_cluster = start_cluster(bucket_count=64, binary=old_binary)
    cluster = Cluster(old_cluster.directory)
    assert cluster.get_status()["format_version"] == old_format_version
    gateway_port = start_gateway(cluster, binary=old_binary if has_old_gateway else PAIRKV)
    with (
        run_transfers(gateway_port),
        run_resent_payments(gateway_port),
        run_checked_load(cluster, tmp_path, old_binary),
    ):
        cluster.run("cluster", "restart", "--timeout", 60)
        expect_upgraded(cluster)
        # The load goes on at the new format version.
        time.sleep(ROUND_SECONDS)
    cluster.run("verify")


@pytest.mark.parametrize("upgrades_controllers_first", [True, False])
def test_failovers_between_old_and_new_nodes(
    start_cluster, tmp_path, old_binary, upgrades_controllers_first
):
    old_cluster = start_cluster(bucket_count=64, binary=old_binary)
    cluster = Cluster(old_cluster.directory)
    values = {f"key:{index}": b"%d" % index for index in range(1000)}
    cluster.connect().mset(values)

    def upgrade_controllers():
        for controller in cluster.read_manifest()["controllers"]:
            restart_controller(cluster, controller)

    def crash_and_start(node_ids, starter):
        for node_id in node_ids:
            cluster.kill_node(node_id)
        if len(node_ids) == 1:
            wait_until(lambda: cluster.run("verify", check=False).returncode == 0)
        for node_id in node_ids:
            starter.start_node(node_id)
        cluster.wait_until_balanced()

    with run_checked_load(cluster, tmp_path, old_binary):
        if upgrades_controllers_first:
            upgrade_controllers()
        for node_id in (0, 1):
            restart_node(cluster, node_id)
        crash_and_start([0], cluster)
        crash_and_start([2], old_cluster)
        # Each version recovers the log of the other, and serves the buckets of both from it.
        crash_and_start([1, 2], old_cluster)
        crash_and_start([1, 2, 3], cluster)
        if not upgrades_controllers_first:
            upgrade_controllers()
    expect_upgraded(cluster)
    assert cluster.connect().mget(values) == list(values.values())


def test_held_cluster_rolls_back_and_is_upgraded_later(
    start_cluster, old_binary, old_format_version
):
    cluster = start_cluster(
        f"--controller-flag=--max-format-version={old_format_version}", bucket_count=16
    )
    values = {f"key:{index}": b"%d" % index for index in range(100)}
    cluster.connect().mset(values)
    old_cluster = Cluster(cluster.directory, old_binary)
    for node in cluster.nodes:
        assert not (Path(node["data_dir"]) / VERSION_MARKER).exists()
        restart_node(old_cluster, node["id"])
    assert cluster.get_status()["format_version"] == old_format_version
    assert cluster.connect().mget(values) == list(values.values())

    cluster.stop()
    manifest = cluster.read_manifest()
    for controller in manifest["controllers"]:
        controller["extra_arguments"] = []
    (cluster.directory / "cluster.json").write_text(json.dumps(manifest))
    old_cluster.run("cluster", "up")
    assert cluster.connect().mget(values) == list(values.values())
    old_cluster.stop()
    cluster.run("cluster", "up")
    expect_upgraded(cluster)
    assert cluster.connect().mget(values) == list(values.values())


def test_new_cluster_starts_at_the_latest_format_version(start_cluster):
    cluster = start_cluster(bucket_count=16)
    assert cluster.get_status()["format_version"] == FORMAT_VERSION
    assert re.search(rf"Format version +{FORMAT_VERSION}\n", cluster.run("status").stdout)
