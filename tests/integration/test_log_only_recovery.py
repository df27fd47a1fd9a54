"""Recovery of the writes that only a log-only backup still has."""

import shutil
import signal

from harness import wait_until


def test_write_after_a_failover_survives_the_loss_of_both_old_disks(start_cluster):
    flag = "--controller-flag=--failure-timeout-ms=500"
    cluster = start_cluster(flag, node_count=3, bucket_count=1)
    route = cluster.locate_key("key")
    old_ids = route["primary"], route["backup"]
    client = cluster.connect(route["backup"])
    for index in range(40):  # The image then takes longer than one write.
        client.set(f"padding{index}", bytes(2**20))
    cluster.signal_node(route["primary"], signal.SIGKILL)
    client.set("key", "value")
    cluster.kill_node(route["backup"])
    for node_id in old_ids:
        cluster.run("cluster", "stop-node", node_id)
        shutil.rmtree(cluster.directory / f"node-{node_id}")
    cluster.run("cluster", "up", "--timeout", 0)
    recover = "admin", "recover-bucket", "--all-lost", "--accept-data-loss"

    def serves_after_recovery():
        cluster.run(*recover, check=False)
        return cluster.run_json("status", check=False)["buckets"]["serving"]

    wait_until(serves_after_recovery, timeout=20)
    assert cluster.connect().get("key") == b"value"


def expect_whole_values(client):
    assert client.get("string") == b"before+after"
    assert client.hgetall("hash") == {b"kept": b"1", b"added": b"3"}
    assert client.get("expiring") == b"value"
    assert client.ttl("expiring") > 0


def test_partial_writes_after_a_failover_are_recovered_with_whole_values(start_cluster, tmp_path):
    flag = "--controller-flag=--failure-timeout-ms=500"
    cluster = start_cluster(flag, node_count=3, bucket_count=1)
    route = cluster.locate_key("key")
    client = cluster.connect(route["backup"])
    client.mset({"string": "before", "expiring": "value"})
    client.hset("hash", mapping={"kept": 1, "deleted": 2})
    for index in range(40):  # The image then takes longer than the writes.
        client.set(f"padding{index}", bytes(2**20))
    cluster.signal_node(route["primary"], signal.SIGKILL)
    client.append("string", "+after")
    client.pipeline().hset("hash", "added", 3).hdel("hash", "deleted").execute()
    client.expire("expiring", 3600)
    cluster.kill_node(route["backup"])
    cluster.stop()
    for node_id in route["primary"], route["backup"]:
        shutil.rmtree(cluster.directory / f"node-{node_id}")

    report = cluster.run_json("backup", "recover", "--to", tmp_path / "backups", check=False)
    assert len(report["unproven_buckets"]) == 1
    restored = start_cluster(node_count=3, bucket_count=1)
    restored.run("backup", "restore", "--from", tmp_path / "backups", "--accept-unproven")
    expect_whole_values(restored.connect())

    def serves_after_recovery():
        cluster.run("admin", "recover-bucket", "--all-lost", "--accept-data-loss", check=False)
        return cluster.run_json("status", check=False)["buckets"]["serving"]

    cluster.run("cluster", "up", "--timeout", 0)
    wait_until(serves_after_recovery, timeout=20)
    expect_whole_values(cluster.connect())
