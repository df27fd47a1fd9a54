#!/usr/bin/env python3
"""Measures the main job through one gateway of the cluster of reference.py.

A capacity line has the throughput of a closed loop. An overload line is that of overload.py, with
that throughput as the peak.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from overload import measure_overload
from pinned_cluster import PinnedCluster, add_cluster_arguments, start_pinned_cluster

ADDRESS = "127.0.0.1:17000"
ONE_CONNECTION = "--gateway-connections=1"


@dataclass(frozen=True)
class Style:
    """How the clients use the gateway."""

    concurrency: int
    arguments: tuple[str, ...] = ()
    uses_socket: bool = False
    uses_gateway: bool = True


STYLES = {
    "pool": Style(256),
    "socket": Style(256, uses_socket=True),
    "ordered": Style(256, (ONE_CONNECTION,)),
    "multiplexed": Style(1024, (ONE_CONNECTION, "--gateway-setup=CLIENT ORDERING KEY")),
    "refusing": Style(
        1024, (ONE_CONNECTION, "--gateway-setup=CLIENT ORDERING KEY,CLIENT OVERLOAD REFUSE")
    ),
    "unloaded": Style(1),
    "unloaded-native": Style(1, uses_gateway=False),
}


@contextlib.contextmanager
def start_gateway(cluster: PinnedCluster, style: Style, cores: list[int]) -> Iterator[str]:
    """Yields the argument of `pairkv bench` that selects the gateway."""
    options = cluster.options
    socket_path = cluster.directory / "gateway.sock"
    command = [options.gateway_binary or options.binary, "gateway", "--dir", cluster.directory]
    command += ["--log-level=error", f"--resp-address={ADDRESS}"]
    command += [f"--resp-socket={socket_path}"] if style.uses_socket else []
    with subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *command]) as process:
        try:
            time.sleep(0.3)
            yield f"--gateways={f'unix:{socket_path}' if style.uses_socket else ADDRESS}"
        finally:
            process.kill()


def measure_style(cluster: PinnedCluster, specification: str) -> None:
    name, core_count, *factors = specification.split(":")
    style, load_cores = STYLES[name], cluster.options.load_cores
    os.sched_setaffinity(0, load_cores[int(core_count) :])
    with start_gateway(cluster, style, load_cores[: int(core_count)]) as argument:
        arguments = [argument, *style.arguments] if style.uses_gateway else []
        concurrency = f"--concurrency={style.concurrency * int(core_count)}"
        run = cluster.run_load(concurrency, "--warm-up=1.5", "--duration=2", *arguments)
        capacity, trade_ms = round(run["throughput"]), run["latency"]["trades"]["p50_ms"]
        print(f"{name}, cores {core_count}: {capacity} ops/s; trade p50 {trade_ms:.2f} ms")
        for factor in factors:
            line = measure_overload(cluster, capacity, float(factor), *arguments)
            print(f"  {factor}x: {line}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.set_defaults(clients=10, threads=10)
    parser.add_argument("--gateway-binary", type=Path, help="default: --binary")
    parser.add_argument("--duration", type=int, default=3, help="seconds of each overload")
    parser.add_argument(
        "--runs",
        nargs="+",
        default=["pool:1", "socket:1", "pool:4", "multiplexed:1:1.5:3", "refusing:1:1.5:3:10"],
        metavar="STYLE:CORES[:FACTOR...]",
        help=f"the factors are overloads; a style is one of {', '.join(STYLES)}",
    )
    options, bench_arguments = parser.parse_known_args()
    with start_pinned_cluster(options, bench_arguments) as cluster:
        for specification in options.runs:
            measure_style(cluster, specification)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"gateway: {error}")
