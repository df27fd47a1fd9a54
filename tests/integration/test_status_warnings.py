"""`pairkv status` names the risks of a deployment that is healthy."""

from harness import LOOPBACK, PAIRKV, run_in_background, wait_until

# Hides the real cgroups, and gives the root of either version a quota of half a core.
CPU_LIMIT_SCRIPT = """
mount -t tmpfs none /sys/fs/cgroup && cd /sys/fs/cgroup && mkdir cpu &&
echo 50000 100000 > cpu.max && echo 50000 > cpu/cpu.cfs_quota_us &&
echo 100000 > cpu/cpu.cfs_period_us && exec "$@"
"""


def test_both_copies_on_one_machine(shared_cluster):
    expected = "256 of 256 buckets have both copies on one machine"
    status = shared_cluster.get_status()
    assert status["health"] == "ok" and expected in status["warnings"][0]
    assert expected in shared_cluster.run("status").stdout


def test_node_with_a_cpu_limit(start_cluster, tmp_path, base_port):
    cluster = start_cluster(node_count=2, bucket_count=4)
    command = [
        *("unshare", "--map-root-user", "--mount", "sh", "-c", CPU_LIMIT_SCRIPT, "sh"),
        *(PAIRKV, "node", "--id=2", "--data-dir", tmp_path / "data", "--host-label=limited"),
        "--controllers=" + cluster.read_manifest()["node_settings"]["controllers"],
        f"--listen-address={LOOPBACK}:{base_port}",
        f"--resp-address={LOOPBACK}:{base_port + 1}",
    ]
    with open(tmp_path / "log", "w") as log, run_in_background(*command, stderr=log):
        wait_until(lambda: "2 long enough for a failover" in str(cluster.get_status()["warnings"]))
    assert "CPU limit of 0.5 cores" in (tmp_path / "log").read_text()
