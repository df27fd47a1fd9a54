"""This release starts on the data that an earlier one has left after a full stop."""

import time
from pathlib import Path

import pytest
from harness import PAIRKV, run_pairkv, wait_until
from resp_support import RespConnection
from test_old_programs import ALL_RELEASES
from test_resp_token_groups import run_blocks
from test_restored_files import kill_controllers, kill_nodes
from test_upgrade import build_payment, build_payment_reply, expect_upgraded

pytestmark = pytest.mark.parametrize("old_release", ALL_RELEASES)

VALUES = {f"key:{index}": b"%d" % index for index in range(1000)}
PAYMENT_INDEXES = range(40)


def send_payments(port):
    """A gateway merges the blocks of one pipeline, whose tokens then refer to each other."""
    with RespConnection(port) as connection:
        connection.run_command("GET", "payment-count")
        replies = run_blocks(connection, list(map(build_payment, PAYMENT_INDEXES)))
    assert replies == list(map(build_payment_reply, PAYMENT_INDEXES))


def expect_data(cluster):
    client = cluster.connect()
    assert client.mget(VALUES) == list(VALUES.values())
    assert client.hgetall("hash") == {b"field": b"value"}
    assert 0 < client.ttl("hash") <= 3600
    send_payments(cluster.get_node(0)["resp_port"])
    assert int(client.get("payment-count")) == len(PAYMENT_INDEXES)


@pytest.fixture
def old_cluster(start_cluster, start_gateway, old_binary):
    """Its tokens have a retention of 10 s."""
    cluster = start_cluster(bucket_count=16, binary=old_binary)
    cluster.connect().pipeline().mset(VALUES).hset("hash", "field", "value").execute()
    cluster.connect().expire("hash", 3600)
    send_payments(start_gateway(cluster, "--token-retention-seconds", 10, binary=old_binary))
    return cluster


@pytest.mark.parametrize("is_crashed", [False, True])
def test_data_and_tokens_outlive_the_outage(old_cluster, is_crashed):
    if is_crashed:
        kill_controllers(old_cluster)
        kill_nodes(old_cluster)
    old_cluster.stop()
    time.sleep(15)
    old_cluster.binary = PAIRKV
    old_cluster.run("cluster", "up")
    time.sleep(2)  # Each primary looks for expired tokens once a second.
    expect_data(old_cluster)
    expect_upgraded(old_cluster)


def test_cluster_serves_in_format_4_until_a_missing_node_returns(old_cluster):
    cluster = old_cluster
    cluster.run("admin", "drain", 3)
    cluster.kill_node(3)
    cluster.stop()
    data_directory = Path(cluster.get_node(3)["data_dir"])
    saved_directory = data_directory.rename(data_directory.with_name("saved"))
    data_directory.touch()  # Node 3 cannot start.
    cluster.binary = PAIRKV
    cluster.run("cluster", "up", "--timeout", 0, check=False)
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0)
    assert cluster.run_json("status", check=False)["format_version"] == 4
    expect_data(cluster)
    data_directory.unlink()
    saved_directory.rename(data_directory)
    cluster.start_node(3)
    cluster.run("admin", "undrain", 3)
    cluster.wait_until_balanced()
    expect_upgraded(cluster)
    expect_data(cluster)


def test_recover_keeps_the_data_and_tokens(old_cluster, old_release, start_cluster, tmp_path):
    old_cluster.stop()
    time.sleep(15)
    is_provable = old_release != "0.1.0"  # That release records no clean stop.
    flags = ["--to", tmp_path / "backups", "--dir", old_cluster.directory]
    run_pairkv("backup", "recover", *flags, check=is_provable)
    restore_flags = [] if is_provable else ["--accept-unproven"]
    target = start_cluster(node_count=2, bucket_count=4)
    target.run("backup", "restore", "--from", tmp_path / "backups", *restore_flags)
    time.sleep(2)
    expect_data(target)
