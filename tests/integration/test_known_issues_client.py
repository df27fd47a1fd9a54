"""Open bugs of the client library, which gateways use too."""

import shutil

import pytest
from resp_support import RespConnection
from test_copied_cluster import copy_cluster, restore_etcd
from test_merged_token_replay import find_key, kill_node_without_failover


@pytest.mark.xfail(reason="2.6: a copied node passes for the original's", strict=False)
def test_copied_node_at_the_originals_address_gets_no_write(
    start_cluster, start_gateway, tmp_path, base_port, exit_stack
):
    original = start_cluster(bucket_count=16)
    original.stop()
    copy = copy_cluster(original, tmp_path / "copy", base_port)
    exit_stack.callback(shutil.rmtree, copy.directory)
    exit_stack.callback(copy.stop)
    ports = [str(cluster.get_node(0)["port"]) for cluster in (copy, original)]
    for path in [*copy.directory.glob("*.conf"), copy.directory / "cluster.json"]:
        path.write_text(path.read_text().replace(*ports))
    restore_etcd(copy.directory)

    original.run("cluster", "up")
    key = find_key(original, lambda route: route["primary"] == 0)
    with RespConnection(start_gateway(original)) as connection:
        connection.run_command("MGET", *range(100))
        kill_node_without_failover(original, 0)
        copy.run("cluster", "up")
        connection.run_command("SET", key, "for the original")
    assert copy.connect().get(key) is None
