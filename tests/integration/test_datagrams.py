"""The datagram path of a cluster under load, while UDP passes, is lossy, or is blocked."""

import json
import subprocess
import sys

import pytest
from harness import run_cluster

UDP_RULES = {
    "open": "",
    "lossy": "meta l4proto udp numgen random mod 100 < 5 drop;",
    "blocked": "meta l4proto udp drop;",
    "only-probes-pass": "udp length > 40 drop;",
}


def measure_cluster(directory, rule):
    """Runs in a private network namespace. Returns the nodes' counters after a checked load."""
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
    chain = f"chain input {{ type filter hook input priority 0; {rule} }};"
    subprocess.run(["nft", f"table ip datagrams {{ {chain} }}"], check=True)
    with run_cluster(directory) as cluster:
        cluster.run("bench", "--accounts", 2000, "--rate", 1000, "--duration", 3, "--threads", 2)
        return [node["counters"] for node in cluster.get_status()["nodes"]]


@pytest.mark.parametrize("network", UDP_RULES)
def test_load_passes_every_check(tmp_path, network):
    if subprocess.run(["unshare", "-rn", "true"], check=False).returncode != 0:
        pytest.skip("this machine does not allow network namespaces")
    command = ["unshare", "-rn", sys.executable, "-B", __file__, tmp_path, UDP_RULES[network]]
    counters = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    def sum_counter(name):
        return sum(node.get(name, 0) for node in counters)

    assert sum_counter("datagrams_sent") > 0
    if network == "open":
        assert sum_counter("datagrams_received") > 1000
    elif network == "blocked":
        assert sum_counter("datagrams_received") == sum_counter("datagram_fallbacks") == 0
    else:
        assert sum_counter("datagram_fallbacks") > 0


if __name__ == "__main__":
    print(json.dumps(measure_cluster(*sys.argv[1:])))
