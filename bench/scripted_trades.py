#!/usr/bin/env python3
"""Measures one trade style through gateways: a guild bank with a JSON record, or the main job.

The bank scenario runs the same background load without and with the bank's trades.
"""

import argparse
import os
from pathlib import Path

from overload import start_gateways
from pinned_cluster import PinnedCluster, add_cluster_arguments, start_pinned_cluster
from systems import Report


def format_latency(run: Report, kind: str) -> str:
    row = run["latency"][kind]
    return f"{kind} {row['p50_ms']:.1f}/{row['p99_ms']:.1f}"


def read_gateway_cpu_seconds() -> float:
    """The gateways are the only running children of this process."""
    pid = os.getpid()
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    paths = [path for child in children for path in Path(f"/proc/{child}").glob("task/*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def run_load(cluster: PinnedCluster, addresses: str, name: str, rate: int, *mix: str) -> None:
    duration_s, warm_up_s = cluster.options.duration, 3
    start_cpu_seconds = read_gateway_cpu_seconds()
    timing = [f"--rate={rate}", f"--duration={duration_s}", f"--warm-up={warm_up_s}"]
    run = cluster.run_load(f"--gateways={addresses}", *timing, *mix)
    gateway_us = 1e6 * (read_gateway_cpu_seconds() - start_cpu_seconds)
    kinds = ["reads", "ordinary_trades", "hot_trades"]
    print(
        f"{name}: p50/p99 in ms {', '.join(format_latency(run, kind) for kind in kinds)}; "
        f"{run['latency']['hot_trades']['count'] / duration_s:.0f} hot trades/s; "
        f"goodput {run['goodput']:.0f}; late {run['late_trade_ratio']:.4%}; us per operation: "
        f"servers {1e6 / run['operations_per_server_cpu_second']:.0f}, "
        f"gateways {gateway_us / rate / (duration_s + warm_up_s):.0f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("scenario", choices=["bank", "main"])
    parser.add_argument("--gateways", type=int, default=4, help="processes")
    parser.add_argument("--rate", type=int, default=20_000, help="without the bank's trades")
    parser.add_argument("--bank-rates", default="5000", help="trades per second, comma-separated")
    parser.add_argument("--duration", type=float, default=10, help="seconds of each run")
    parser.add_argument("--faults", help="of the main job, as for `pairkv bench`")
    options, bench_arguments = parser.parse_known_args()
    if options.scenario == "bank":
        bench_arguments += ["--hot-keys=1", "--json-banks", "--hot-fraction=0"]
    with (
        start_pinned_cluster(options, bench_arguments) as cluster,
        start_gateways(cluster) as addresses,
    ):
        if options.scenario == "main":
            faults = [f"--faults={options.faults}"] if options.faults else []
            return run_load(cluster, addresses, "main job", options.rate, *faults)
        for bank_rate in [0, *map(int, options.bank_rates.split(","))]:
            trade_rate = options.rate // 5 + bank_rate
            mix = [f"--reads={options.rate * 3 // 5}", f"--writes={options.rate // 5}"]
            mix += [f"--trades={trade_rate}", f"--hot-trade-fraction={bank_rate / trade_rate}"]
            run_load(cluster, addresses, f"bank at {bank_rate}", options.rate + bank_rate, *mix)


if __name__ == "__main__":
    main()
