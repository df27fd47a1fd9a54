"""The controller's work depends on the number of nodes, not on their highest ID."""

from harness import wait_until


def test_controller_keeps_answering_while_buckets_have_no_target(start_cluster):
    flag = "--controller-flag=--failure-timeout-ms=500"
    cluster = start_cluster(flag, node_count=2, bucket_count=16384)
    cluster.connect().set("key", "value")
    cluster.run("cluster", "add-node", "--id", 65000)
    cluster.run("admin", "drain", 65000)
    cluster.run("admin", "remove", 65000)
    cluster.kill_node(1)

    def is_each_status_from_a_controller():
        return all(cluster.get_status()["buckets"]["one_copy"] == 16384 for _ in range(5))

    wait_until(is_each_status_from_a_controller, timeout=20)
    cluster.start_node(1)
    cluster.wait_until_balanced()
    assert cluster.connect().get("key") == b"value"
