#!/usr/bin/env python3
"""Runs pairkv and Valkey alternately under one closed-loop workload, and prints a table."""

import argparse
import itertools
import json
import statistics
import subprocess
import sys
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from systems import SYSTEMS, Report, add_common_arguments, find_valkey_server, start_system


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    add_common_arguments(parser, node_count=6)
    parser.add_argument("--valkey-server", help="default: valkey-server, else redis-server")
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--concurrency", type=int, nargs="+", default=[128, 2048])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--accounts", type=int, default=500_000)
    parser.add_argument("--value-bytes", type=int, default=100, help="0 for the main job's sizes")
    parser.add_argument("--output-file", type=Path, help="receives every run's figures as JSON")
    parser.set_defaults(threads=4)
    return parser.parse_known_args()


def measure_system(
    options: argparse.Namespace, system: str, concurrency: int, extra_arguments: Sequence[str]
) -> Report:
    """Returns the figures of one run on newly started servers."""
    with start_system(options, system) as target:
        run: Report = target.run_benchmark(
            f"--accounts={options.accounts}",
            f"--value-bytes={options.value_bytes}",
            f"--concurrency={concurrency}",
            f"--threads={options.threads}",
            f"--duration={options.duration}",
            *extra_arguments,
        )["run"]
    del run["timeline"]
    return run


def format_spread(values: Sequence[float], digit_count: int) -> str:
    median, low, high = (
        f"{value:,.{digit_count}f}"
        for value in (statistics.median(values), min(values), max(values))
    )
    return f"{median} ({low}-{high})"


def print_table(results: dict[tuple[int, str], list[Report]]) -> None:
    print("Median (range) of each system's runs:\n")
    print(
        "| Concurrency | System | ops/s | ops per server CPU-second | Server cores "
        "| Client cores | Trade p99 (ms) |"
    )
    print("| --- " * 7 + "|")
    for (concurrency, system), runs in results.items():
        cells = [
            format_spread([run["throughput"] for run in runs], 0),
            format_spread([run["operations_per_server_cpu_second"] for run in runs], 0),
            format_spread([run["server_cores"] for run in runs], 2),
            format_spread([run["client_cores"] for run in runs], 2),
            format_spread([run["latency"]["trades"]["p99_ms"] for run in runs], 1),
        ]
        print(f"| {concurrency:,} | {system} | {' | '.join(cells)} |")


def main() -> None:
    options, extra_arguments = parse_arguments()
    if options.systems != ["pairkv"]:
        subprocess.run([find_valkey_server(options.valkey_server), "--version"], check=True)
    results: dict[tuple[int, str], list[Report]] = defaultdict(list)
    for _, concurrency, system in itertools.product(
        range(options.repeats), options.concurrency, options.systems
    ):
        run = measure_system(options, system, concurrency, extra_arguments)
        results[concurrency, system].append(run)
        print(
            f"{system} at {concurrency}: {run['throughput']:,.0f} ops/s, "
            f"{run['operations_per_server_cpu_second']:,.0f} per server CPU-second",
            file=sys.stderr,
        )
    print_table(results)
    if options.output_file:
        named_results = {f"{system}/{count}": runs for (count, system), runs in results.items()}
        options.output_file.write_text(json.dumps(named_results, indent=1))


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"compare_valkey: {error}")
