"""A bucket that was recovered by force alternates between nodes of two releases."""

import pytest
from harness import Cluster, wait_until


@pytest.mark.parametrize("old_release", ["0.1.3"])
def test_version_in_a_recovered_bucket_does_not_decrease_during_an_upgrade(
    start_cluster, old_binary
):
    cluster = start_cluster(node_count=3, bucket_count=1, binary=old_binary)
    cluster.connect().set("key", "value")
    for node_id in range(3):
        cluster.pause_node(node_id)
    for node_id in range(3):
        cluster.kill_node(node_id)
        (cluster.directory / f"node-{node_id}/origin").touch()
    cluster.run("cluster", "up", "--timeout", 0)
    wait_until(lambda: cluster.run("status", check=False).stdout.count("copied files") == 2)
    cluster.run("admin", "recover-bucket", "--all-lost", "--accept-data-loss")
    cluster.wait_until_balanced()

    def read_version():
        cluster.wait_until_balanced()
        running_id = next(node["id"] for node in cluster.nodes if node["pid"])
        return cluster.connect(running_id).execute_command("GETV", "key")[1]

    # The second failover makes the upgraded node the primary, and the third an old node again.
    location = cluster.locate_key("key")
    (upgraded_id,) = {0, 1, 2} - {location["primary"], location["backup"]}
    cluster.run("cluster", "stop-node", upgraded_id)
    Cluster(cluster.directory).start_node(upgraded_id)
    versions = [read_version()]
    for node_id in (location["primary"], location["backup"], upgraded_id):
        cluster.kill_node(node_id)
        versions.append(read_version())
        cluster.start_node(node_id)
        cluster.wait_until_balanced()
    assert versions == sorted(versions)
