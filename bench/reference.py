#!/usr/bin/env python3
"""The reference run: the main job on eight pinned nodes, with one line for each offered rate.

The default cores need an otherwise idle machine with 32 of them.
"""

import argparse
import subprocess
import sys

from pinned_cluster import add_cluster_arguments, start_pinned_cluster
from systems import Report

TAKEOVER_SECONDS = 0.3
MAX_STALL_COUNT = 6


def format_fault(fault: Report, timeline: Report) -> str:
    """Separates the trades that waited for the takeover from those of the repair and the return."""
    bin_seconds = timeline["bin_ms"] / 1000
    first_bin = max(int(fault["start_s"] / bin_seconds) - 1, 0)
    end_bin = round((fault["start_s"] + TAKEOVER_SECONDS) / bin_seconds)
    return (
        f"\n{fault['kind']:>14}: {fault['late_trade_count']} late trades, "
        f"{sum(timeline['late_trade_count'][first_bin:end_bin])} in the takeover; "
        f"slowest read or write {fault['outage_ms']:.0f} ms"
    )


def format_stalls(run: Report) -> str:
    """Lists the stalls with the most late trades, as START+DURATION in seconds and that count."""
    stalls = sorted(run["stalls"], key=lambda stall: -stall["late_trade_count"])[:MAX_STALL_COUNT]
    texts = [
        f"{stall['start_s']:.1f}+{stall['duration_s']:.1f} s: {stall['late_trade_count']}"
        for stall in sorted(stalls, key=lambda stall: stall["start_s"])
    ]
    return f"\n{'stalls':>14}: {', '.join(texts)}" if run["faults"] and texts else ""


def format_run(rate: int, run: Report) -> str:
    reads, trades = run["latency"]["reads"], run["latency"]["trades"]
    cost_us = 1e6 / max(run["operations_per_server_cpu_second"], 1)
    faults = "".join(format_fault(fault, run["timeline"]) for fault in run["faults"])
    return (
        f"{rate:7} ops/s: goodput {run['goodput']:.0f}; "
        f"read p50/p99 {reads['p50_ms']:.2f}/{reads['p99_ms']:.1f} ms; "
        f"trade {trades['p50_ms']:.2f}/{trades['p99_ms']:.1f} ms; "
        f"late {run['late_trade_ratio']:.4%}; {cost_us:.0f} us/op; "
        f"lag p99 {run['generator_lag']['p99_ms']:.1f} ms{faults}{format_stalls(run)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--rates", type=int, nargs="+", default=[30_000, 100_000, 300_000])
    parser.add_argument("--duration", type=float, default=10, help="seconds for each rate")
    parser.add_argument("--warm-up", type=float, default=5, help="seconds before each rate")
    options, bench_arguments = parser.parse_known_args()
    with start_pinned_cluster(options, bench_arguments) as cluster:
        for rate in options.rates:
            times = [f"--duration={options.duration}", f"--warm-up={options.warm_up}"]
            print(format_run(rate, cluster.run_load(f"--rate={rate}", *times)), flush=True)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"reference: {error}")
