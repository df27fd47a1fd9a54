"""A cluster directory that still lists a node which was removed or has crashed."""

import signal

from harness import is_port_open, run_pairkv, wait_until


def remove_through_seeds(cluster, node_id):
    cluster.run("admin", "drain", node_id)
    run_pairkv("admin", "remove", node_id, "--seeds", cluster.get_seeds())
    wait_until(lambda: not is_port_open(cluster.get_node(node_id)["port"]))


def test_cluster_starts_after_a_removal_through_seeds(cluster):
    cluster.connect(1).set("key", "value")
    remove_through_seeds(cluster, 0)
    cluster.stop()
    assert "node 0 was removed" in cluster.run("cluster", "up").stderr
    assert [node["id"] for node in cluster.nodes] == [1, 2, 3]
    assert cluster.connect(1).get("key") == b"value"


def test_rolling_restart_skips_a_removed_and_a_crashed_node(start_cluster):
    cluster = start_cluster(
        "--controller-flag=--failure-timeout-ms=500",
        "--controller-flag=--drain-slow-nodes=false",
        node_count=5,
        bucket_count=32,
    )
    remove_through_seeds(cluster, 0)
    cluster.signal_node(1, signal.SIGKILL)
    wait_until(lambda: "down" in [node["state"] for node in cluster.get_status()["nodes"]])
    old_pids = {node["pid"] for node in cluster.nodes}
    cluster.run("cluster", "restart", "--timeout", 60)
    assert all(cluster.get_node(node_id)["pid"] not in {0, *old_pids} for node_id in (2, 3, 4))
