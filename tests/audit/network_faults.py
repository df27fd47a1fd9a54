"""Packet filters and rate limits on the loopback interface of the audit's network namespace."""

import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Iterator

from audit_cluster import AuditError, Cluster, Process

# Packets are only spaced between different hosts, and never toward a loopback address. So each node
# has this prefix and its ID as its address, and the other clients have CLIENT_HOST.
NODE_HOST_PREFIX = "10.1.1."
CLIENT_HOST = "10.1.0.1"
# Added to the size of each packet, so that a limit on bytes becomes one on packets.
PACKET_COST_BYTES = 20_000


def is_in_network_namespace() -> bool:
    return [name for _, name in socket.if_nameindex()] == ["lo"] and "AUDIT_NAMESPACE" in os.environ


def enter_network_namespace() -> None:
    """Replaces this process by a copy of itself in a namespace with only a loopback interface."""
    environment = os.environ | {"AUDIT_NAMESPACE": "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
    script = f'ip link set lo up && ip address add {CLIENT_HOST}/16 dev lo && exec "$@"'
    shell = ["sh", "-c", script, "sh"]
    os.execvpe("unshare", ["unshare", "-rn", *shell, sys.executable, *sys.argv], environment)


def assign_node_hosts(cluster: Cluster) -> None:
    """Restarts the cluster with an address for each node."""
    check_network_namespace()
    cluster.run_command("cluster", "down")
    for node in cluster.list_processes("nodes"):
        path = cluster.directory / f"node-{node['id']}.conf"
        settings = dict(line.split(" = ", 1) for line in path.read_text().splitlines())
        host = f"{NODE_HOST_PREFIX}{node['id']}"
        settings["listen-address"] = f"0.0.0.0:{node['port']}"
        settings["advertise-address"] = f"{host}:{node['port']}"
        settings |= {"source-host": host, "allow-insecure": "true"}
        path.write_text("".join(f"{name} = {value}\n" for name, value in settings.items()))
    cluster.run_command("cluster", "up")


def check_network_namespace() -> None:
    if not is_in_network_namespace():
        raise AuditError("a network fault needs the network namespace that --partitions creates")


@contextlib.contextmanager
def filter_packets(table_name: str, rules: list[str]) -> Iterator[None]:
    """Applies the nftables `rules` to incoming packets while the body runs."""
    check_network_namespace()
    chain = f"chain input {{ type filter hook input priority 0; {' '.join(rules)} }};"
    subprocess.run(["nft", f"table ip {table_name} {{ {chain} }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table ip {table_name}"], check=True)


def format_udp_rule(percent: float, action: str = "drop") -> str:
    return f"meta l4proto udp numgen random mod 10000 <= {round(percent * 100) - 1} {action};"


def format_partition_rules(
    node: Process, other_node: Process | None, directions: list[str], protocols: str
) -> list[str]:
    """Drops native packets between `node` and `other_node`, or all other processes without one.

    A direction is "sd" for the packets from `node`, or "ds" for those to it.
    """

    def format_matches(each: Process, end: str) -> list[str]:
        protocol_match = f"meta l4proto {{ {protocols} }}"
        return [
            f"{protocol_match} ip {end}addr {NODE_HOST_PREFIX}{each['id']}",
            f"{protocol_match} th {end}port {each['port']}",
        ]

    return [
        f"{match} {other_match} drop;"
        for direction in directions
        for match in format_matches(node, direction[0])
        for other_match in (format_matches(other_node, direction[1]) if other_node else [""])
    ]


@contextlib.contextmanager
def limit_packet_rate(nodes: list[Process], packets_per_second: int) -> Iterator[None]:
    """Sends all packets of the nodes' native ports through one queue of 100 ms."""
    check_network_namespace()
    rate = packets_per_second * PACKET_COST_BYTES
    burst = 32 * PACKET_COST_BYTES
    limits = f"rate {rate}bps overhead {PACKET_COST_BYTES} burst {burst} cburst {burst}"
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb {limits} quantum 1500",
        f"qdisc add dev lo parent 1:1 pfifo limit {packets_per_second // 10}",
    ]
    commands += [
        f"filter add dev lo parent 1: u32 match ip {end} {node['port']} 0xffff flowid 1:1"
        for node in nodes
        for end in ("sport", "dport")
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
