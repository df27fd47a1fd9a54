"""A cluster directory that still lists a node which was removed or has crashed."""

import shutil
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

from harness import Cluster, is_port_open, run_pairkv, wait_until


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


def test_host_of_a_removed_node_starts_before_the_other_nodes(tmp_path, base_port):
    hosts = [f"127.0.0.{index}" for index in range(1, 5)]
    (tmp_path / "hosts").write_text("".join(f"{host} 1\n" for host in hosts))
    flags = ["--hosts", tmp_path / "hosts", "--base-port", base_port, "--buckets", 32]
    run_pairkv("cluster", "plan", "--dir", tmp_path / "plan", *flags)
    shares = [Cluster(tmp_path / "plan" / host) for host in hosts]

    def start_share(share):
        return share.run("cluster", "up", "--timeout", 20, check=False, timeout=40)

    with ExitStack() as stack, ThreadPoolExecutor(len(shares)) as executor:
        stack.callback(shutil.rmtree, tmp_path / "plan")
        for share in shares:
            stack.callback(share.stop)
        for result in executor.map(start_share, shares):
            result.check_returncode()
        seed = f"{hosts[1]}:{shares[1].get_node(1)['port']}"
        for command in ("drain", "remove"):
            run_pairkv("admin", command, 0, "--seeds", seed, timeout=20)
        list(executor.map(Cluster.stop, shares))

        # The second host completes etcd's quorum, but no node serves the map yet.
        shares[1].run("cluster", "up", "--timeout", 0)
        shares[1].kill_node(1)
        first_start = executor.submit(start_share, shares[0])
        if not wait([first_start], timeout=8).done:
            list(executor.map(start_share, shares[1:]))
        result = first_start.result()
        assert result.returncode == 0, result.stderr
