#!/usr/bin/env python3
"""Prints how clients with large values change the latency of small, unrelated writes.

By default all use RESP. With --link-mbit, each node sends at most that rate, which needs root and a
private network namespace:

    unshare -n sh -c 'ip link set lo up mtu 1500; bench/large_values.py --link-mbit 100'
"""

import argparse
import itertools
import json
import os
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import redis
from systems import Report, Target, add_common_arguments, start_pairkv

SMALL_WRITE_INTERVAL_SECONDS = 0.002
SMALL_VALUE_BYTES = 8
LARGE_KEY_COUNT = 16


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser, node_count=4)
    parser.add_argument(
        "--clients", type=int, nargs="+", default=[0, 1, 4], help="large clients in each run"
    )
    parser.add_argument("--read", action="store_true", help="read large values instead")
    native = parser.add_mutually_exclusive_group()
    native.add_argument("--native", action="store_true", help="one native client, up to 2 MiB")
    native.add_argument(
        "--main-job-rate", type=int, help="the main job's trades are the small load"
    )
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


@dataclass(frozen=True)
class Latencies:
    """The successful calls of one client. Times are in ms."""

    count: int
    failure_count: int
    p50: float
    p99: float
    maximum: float

    def __str__(self) -> str:
        return (
            f"{self.count} ({self.failure_count} failed) "
            f"p50/p99/max {self.p50:.1f}/{self.p99:.1f}/{self.maximum:.1f} ms"
        )


Load = Callable[[float], Latencies]  # Takes a duration in seconds.


def run_resp_client(
    port: int, prefix: str, value_bytes: int, is_reader: bool, duration: float
) -> Latencies:
    """Sends one command at a time: large ones without a pause, small ones with one."""
    client, value = redis.Redis("127.0.0.1", port), os.urandom(value_bytes)
    is_small = value_bytes == SMALL_VALUE_BYTES
    keys = [f"{prefix}{index}" for index in range(1000 if is_small else LARGE_KEY_COUNT)]
    latencies: list[float] = []
    failure_count = 0
    deadline = time.monotonic() + duration
    while (start_time := time.monotonic()) < deadline:
        key = keys[len(latencies) % len(keys)]
        try:
            if is_reader and len(latencies) >= len(keys):
                client.get(key)
            else:
                client.set(key, value)
            latencies.append((time.monotonic() - start_time) * 1000)
        except redis.RedisError:
            failure_count += 1
        time.sleep(SMALL_WRITE_INTERVAL_SECONDS if is_small else 0)
    ordered = sorted(latencies) or [0]
    quantiles = (ordered[int((len(ordered) - 1) * share)] for share in (0.5, 0.99, 1))
    return Latencies(len(latencies), failure_count, *quantiles)


def run_native_client(target: Target, kind: str, arguments: str, duration: float) -> Latencies:
    """Returns the latencies of the operations of `kind` in `pairkv bench arguments`."""
    run = target.run_benchmark(*arguments.split(), "--warm-up=0", f"--duration={duration}")["run"]
    latency = run["latency"][kind]
    failure_count = sum(run["outcomes"].values()) - run["outcomes"]["committed"]
    return Latencies(
        latency["count"], failure_count, latency["p50_ms"], latency["p99_ms"], latency["max_ms"]
    )


def load_native_client(target: Target, kind: str, arguments: str) -> Load:
    target.run_benchmark(*arguments.split(), "--phase=load")
    return partial(run_native_client, target, kind, f"{arguments} --phase=run")


def create_loads(options: argparse.Namespace, target: Target, ports: list[int]) -> list[Load]:
    """Returns the small load, and then one load for each large client."""
    small: Load = partial(run_resp_client, ports[0], "small", SMALL_VALUE_BYTES, False)
    if options.main_job_rate:
        small = load_native_client(target, "trades", f"--rate={options.main_job_rate} --threads=2")
    if options.native:
        kind, other_kind = ("reads", "writes") if options.read else ("writes", "reads")
        arguments = (
            f"--accounts={LARGE_KEY_COUNT} --value-bytes={options.value_bytes} --hot-keys=1 "
            f"--hot-fraction=0 --{other_kind}=0 --trades=0 --concurrency=1 --threads=1"
        )
        return [small, load_native_client(target, kind, arguments)]
    large_ports = itertools.islice(itertools.cycle(ports), 1, max(options.clients) + 1)
    return [small] + [
        partial(run_resp_client, port, f"large{index}.", options.value_bytes, options.read)
        for index, port in enumerate(large_ports)
    ]


def main() -> None:
    options = parse_arguments()
    options.cluster_flag.append("--node-flag=--source-host=127.1.0.{id}")
    with start_pairkv(options) as target:
        nodes = json.loads(Path(target.arguments[1], "cluster.json").read_text())["nodes"]
        if options.link_mbit:
            limit_links(nodes, options.link_mbit)
        loads = create_loads(options, target, [node["resp_port"] for node in nodes])
        for client_count in options.clients:
            with ProcessPoolExecutor(client_count + 1) as pool:
                runs = [pool.submit(load, options.duration) for load in loads[: client_count + 1]]
                small, *large = (run.result() for run in runs)
            print(
                f"{len(large)} large clients: small {small};",
                *(f"large {latencies};" for latencies in large),
                f"failovers {target.fetch_status().get('failover_count')}",
                flush=True,
            )


if __name__ == "__main__":
    main()
