#!/usr/bin/env python3
"""Measures how long one large bucket stalls the event loops of four nodes.

Each line has a phase, its duration, the slowest PING to any node during it, and the number of
failovers so far. Only the last phase should cause one.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import redis
from systems import Target, add_common_arguments, start_pairkv

KEYS_PER_COMMAND = 100
PING_INTERVAL_SECONDS = 0.0005


def run_probe(port: int, max_latency: Any) -> None:
    """Keeps the slowest PING in the shared `max_latency`, until the node exits."""
    with socket.create_connection(("127.0.0.1", port)) as connection, contextlib.suppress(OSError):
        while True:
            start_time = time.perf_counter()
            connection.sendall(b"PING\r\n")
            if not connection.recv(64):
                return
            max_latency.value = max(max_latency.value, time.perf_counter() - start_time)
            time.sleep(PING_INTERVAL_SECONDS)


def run_command(target: Target, *arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(target.binary), *map(str, arguments), *target.arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def build_phases(target: Target, nodes: list[Any], key_count: int) -> dict[str, Callable[[], Any]]:
    client = redis.Redis("127.0.0.1", nodes[0]["resp_port"])

    def load_keys() -> None:
        for start in range(0, key_count, KEYS_PER_COMMAND):
            indexes = range(start, start + KEYS_PER_COMMAND)
            client.mset({f"{{large}}{index:013}": b"v" * 100 for index in indexes})

    def overwrite_value() -> None:
        for _ in range(key_count // 200):
            client.set("{large}filler", b"x" * (64 << 10))

    def find_holder() -> int:
        route = json.loads(run_command(target, "locate", "{large}", "--json").stdout)
        return int(max(route["primary"], route["backup"]))

    def kill_holder() -> None:
        os.kill(nodes[find_holder()]["pid"], signal.SIGKILL)
        client.set("{large}filler", b"")

    return {
        "load": load_keys,
        "compact": overwrite_value,
        "verify": lambda: run_command(target, "verify").check_returncode(),
        "scan": lambda: sum(1 for _ in client.scan_iter(match="none*", count=1000)),
        "drain": lambda: run_command(target, "admin", "drain", find_holder()).check_returncode(),
        "kill": kill_holder,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser, node_count=4)
    parser.add_argument("--keys", type=int, default=999_000, help="of 20 B, with 100 B values")
    options = parser.parse_args()
    with start_pairkv(options) as target:
        nodes = json.loads((Path(target.arguments[1]) / "cluster.json").read_text())["nodes"]
        latencies: list[Any] = [multiprocessing.Value("d", 0.0) for _ in nodes]
        for node, latency in zip(nodes, latencies, strict=True):
            arguments = (node["resp_port"], latency)
            multiprocessing.Process(target=run_probe, args=arguments, daemon=True).start()
        for name, run_phase in build_phases(target, nodes, options.keys).items():
            for latency in latencies:
                latency.value = 0
            start_time = time.perf_counter()
            error = ""
            try:
                run_phase()
            except (redis.RedisError, subprocess.CalledProcessError) as exception:
                error = f" {type(exception).__name__}"
            duration = time.perf_counter() - start_time
            time.sleep(0.5)
            print(
                f"{name}: {duration:.2f} s, {max(item.value for item in latencies) * 1000:.1f} ms, "
                f"{target.fetch_status().get('failover_count')} failovers{error}",
                flush=True,
            )


if __name__ == "__main__":
    main()
