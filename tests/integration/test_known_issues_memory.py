"""Open bugs of nodes with a memory limit of a few hundred MiB."""

import time

import pytest
from harness import is_port_open, wait_until
from resp_support import RespConnection, encode_command
from test_failover_reserve import start_limited_cluster
from test_large_deletions import VALUE, start_full_cluster


@pytest.mark.xfail(reason="L9: writes in progress are copied several times", strict=False)
def test_burst_of_overwrites_ends_no_full_node(start_cluster, exit_stack):
    cluster, keys = start_full_cluster(start_cluster, "key", bucket_count=1)
    route = cluster.locate_key("key")
    node = cluster.get_node(route["primary"])
    connections = [exit_stack.enter_context(RespConnection(node["resp_port"])) for _ in range(800)]
    cluster.pause_node(route["backup"])
    exit_stack.callback(cluster.resume_node, route["backup"])
    for key, connection in zip(keys, connections, strict=False):
        connection.socket.sendall(encode_command("SET", key, VALUE))
    time.sleep(2)
    assert is_port_open(node["port"])


@pytest.mark.xfail(reason="U6: a node needs memory for twice the image", strict=False)
def test_restored_large_bucket_gets_a_second_copy(start_cluster, tmp_path):
    source = start_limited_cluster(start_cluster, "2GB")
    client = source.connect()
    for index in range(228):
        client.set(f"{{guild}}{index}", b"x" * 1_000_000)
    source.run("backup", "create", "--to", tmp_path / "backups")
    source.stop()
    target = start_limited_cluster(start_cluster, "512MB")
    target.run("backup", "restore", "--from", tmp_path / "backups")
    target.kill_node(target.locate_key("guild")["backup"])

    def is_repaired():
        status = target.get_status()
        buckets = status["buckets"]
        return status["failover_count"] and buckets["serving"] == 64 and not buckets["log_only"]

    wait_until(is_repaired, timeout=10)
