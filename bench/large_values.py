#!/usr/bin/env python3
"""Prints how writers of large values change the latency of small, unrelated writes.

All clients use RESP. With --link-mbit, each node sends at most that rate, which needs root and a
private network namespace:

    unshare -n sh -c 'ip link set lo up mtu 1500; bench/large_values.py --link-mbit 100'
"""

import argparse
import itertools
import json
import multiprocessing
import os
import subprocess
import time
from pathlib import Path

import redis
from systems import Report, add_common_arguments, start_pairkv

SMALL_WRITE_INTERVAL_SECONDS = 0.002


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser, node_count=4)
    parser.add_argument("--writers", type=int, nargs="+", default=[0, 1, 4])
    parser.add_argument("--value-bytes", type=int, default=(4 << 20) - 64)
    parser.add_argument("--link-mbit", type=int)
    return parser.parse_args()


def limit_links(nodes: list[Report], mbit: int) -> None:
    """Gives each node's packets one first-in, first-out queue of about 100 ms."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for node in nodes:
        flow = f"1:{node['id'] + 1}"
        commands.append(
            f"class add dev lo parent 1: classid {flow} htb rate {mbit}mbit quantum 1500"
        )
        commands.append(f"qdisc add dev lo parent {flow} bfifo limit {mbit * 12_500}")
        for match in (f"src 127.1.0.{node['id']}", f"sport {node['port']} 0xffff"):
            commands.append(
                f"filter add dev lo parent 1: protocol ip u32 match ip {match} flowid {flow}"
            )
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def write_values(
    port: int, prefix: str, value_bytes: int, interval: float, duration: float
) -> list[float]:
    """Returns the latency of each write in ms, which is infinite for a failed one."""
    client, value = redis.Redis("127.0.0.1", port), os.urandom(value_bytes)
    latencies: list[float] = []
    deadline = time.monotonic() + duration
    for index in itertools.cycle(range(16 if interval == 0 else 1000)):
        if (start_time := time.monotonic()) > deadline:
            break
        try:
            client.set(f"{prefix}{index}", value)
            latencies.append((time.monotonic() - start_time) * 1000)
        except redis.RedisError:
            latencies.append(float("inf"))
        time.sleep(interval)
    return latencies


def format_latencies(latencies: list[float]) -> str:
    committed = sorted(latency for latency in latencies if latency < float("inf")) or [0]
    quantiles = [committed[int((len(committed) - 1) * share)] for share in (0.5, 0.99, 1)]
    text = "/".join(f"{latency:.1f}" for latency in quantiles)
    return f"{len(latencies)} ({latencies.count(float('inf'))} failed) p50/p99/max {text} ms"


def main() -> None:
    options = parse_arguments()
    options.cluster_flag.append("--node-flag=--source-host=127.1.0.{id}")
    with start_pairkv(options) as target:
        nodes = json.loads(Path(target.arguments[1], "cluster.json").read_text())["nodes"]
        if options.link_mbit:
            limit_links(nodes, options.link_mbit)
        ports = [node["resp_port"] for node in nodes]
        for writer_count in options.writers:
            loads = [(ports[0], "small", 8, SMALL_WRITE_INTERVAL_SECONDS)]
            for index in range(writer_count):
                loads.append(
                    (ports[(index + 1) % len(ports)], f"large{index}.", options.value_bytes, 0)
                )
            with multiprocessing.Pool(len(loads)) as pool:
                small, *large = pool.starmap(
                    write_values, [(*load, options.duration) for load in loads]
                )
            print(
                f"{writer_count} writers: small {format_latencies(small)};",
                f"large {format_latencies(list(itertools.chain(*large)))};",
                f"failovers {target.fetch_status().get('failover_count')}",
                flush=True,
            )


if __name__ == "__main__":
    main()
