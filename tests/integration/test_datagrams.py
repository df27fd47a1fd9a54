"""The datagram path of a cluster under load, while UDP is open, faulty or congested."""

import contextlib
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import Cluster, run_cluster, run_pairkv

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


def measure_congested_cluster(directory):
    """Like measure_cluster, on three hosts that share a link of 8,000 packets per second."""
    hosts = [f"192.0.2.{index}" for index in range(1, 4)]
    source = "192.0.2.100"  # Packets between equal addresses are never spaced.
    commands = ["ip link set lo up", f"ip address add {source} dev lo"]
    commands += [f"ip route add local {host} dev lo src {source}" for host in hosts]
    for command in commands:
        subprocess.run(command.split(), check=True)
    hosts_file, plan = Path(directory, "hosts"), Path(directory, "plan")
    hosts_file.write_text("".join(f"{host} 1\n" for host in hosts))
    flags = ["--hosts", hosts_file, "--buckets", 64, "--allow-insecure"]
    run_pairkv("cluster", "plan", "--dir", plan, *flags)
    shares = [Cluster(plan / host) for host in hosts]
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(shares)) as executor:
        for share in shares:
            stack.callback(share.stop)
        list(executor.map(lambda share: share.run("cluster", "up"), shares))
        # Every packet of up to `mpu` bytes counts as that many.
        limit = "tbf rate 576mbit mpu 9000 burst 200000 limit 4000000"
        subprocess.run(f"tc qdisc add dev lo root {limit}".split(), check=True)
        load = ["--rate-schedule", "1:500,4:6000", "--threads", 1, "--clients", 8]
        shares[0].run("bench", "--accounts", 20_000, *load)
        return [node["counters"] for node in shares[0].get_status()["nodes"]]


def run_in_namespace(directory, network):
    """Returns a function that sums a counter over the nodes."""
    if subprocess.run(["unshare", "-rn", "true"], check=False).returncode != 0:
        pytest.skip("this machine does not allow network namespaces")
    command = ["unshare", "-rn", sys.executable, "-B", __file__, directory, network]
    counters = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    return lambda name: sum(node.get(name, 0) for node in counters)


def test_congested_network_coalesces_packets_and_passes_every_check(tmp_path):
    sum_counter = run_in_namespace(tmp_path, "congested")
    assert sum_counter("held_flushes") > 0
    assert sum_counter("datagram_segments_shared") > 0


@pytest.mark.parametrize("network", UDP_RULES)
def test_load_passes_every_check(tmp_path, network):
    sum_counter = run_in_namespace(tmp_path, network)
    assert sum_counter("held_flushes") == 0
    assert sum_counter("datagrams_sent") > 0
    if network == "open":
        assert sum_counter("datagrams_received") > 1000
    elif network == "blocked":
        assert sum_counter("datagrams_received") == sum_counter("datagram_fallbacks") == 0
    elif network == "lossy":
        assert sum_counter("datagrams_missed") > 0
        assert sum_counter("datagrams_resent") > 0
    else:
        assert sum_counter("datagram_fallbacks") > 0


if __name__ == "__main__":
    _, data_directory, network_name = sys.argv
    if network_name == "congested":
        print(json.dumps(measure_congested_cluster(data_directory)))
    else:
        print(json.dumps(measure_cluster(data_directory, UDP_RULES[network_name])))
