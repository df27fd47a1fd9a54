"""Open bugs of log-only backups."""

import shutil
import signal

import pytest
from harness import wait_until


@pytest.mark.xfail(reason="1.5: a log suffix is useless without either old disk", strict=False)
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
