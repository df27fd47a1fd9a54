"""An open bug of `cluster up` on a host whose only node was removed."""

import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import pytest
from harness import Cluster, run_pairkv


@pytest.mark.xfail(reason="O5: cluster up does not wait for other hosts' nodes", strict=False)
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
