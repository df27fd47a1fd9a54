#!/usr/bin/env python3
"""Measures a series of runs on a new local cluster, and writes NAME.json and NAME.svg."""

import argparse
import json
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from plot import draw_plot
from systems import Report, Target, add_common_arguments, start_pairkv

DEFAULT_RATES = [50_000, 100_000, 200_000, 300_000, 450_000, 600_000, 800_000, 1_000_000]
DEFAULT_HOT_FRACTIONS = [0, 0.05, 0.1, 0.2, 0.35, 0.5]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=["latency", "skew", "failover", "overload"])
    add_common_arguments(parser, node_count=8)
    parser.add_argument("--output-directory", type=Path, default=Path("build/plots"))
    parser.add_argument("--accounts-per-node", type=int, default=200_000)
    parser.add_argument("--rates", type=int, nargs="+", default=DEFAULT_RATES, help="for latency")
    parser.add_argument(
        "--hot-fractions", type=float, nargs="+", default=DEFAULT_HOT_FRACTIONS, help="for skew"
    )
    parser.add_argument("--concurrency", type=int, default=1024, help="for skew")
    parser.add_argument("--rate", type=int, default=100_000, help="for failover and overload")
    parser.add_argument("--peak-rate", type=int, help="for overload; default: 3 times --rate")
    parser.add_argument("--faults", default="kill,pause,empty-disk", help="for failover")
    return parser.parse_known_args()


def measure_points(
    target: Target, common_arguments: Sequence[str], option: str, values: Sequence[float]
) -> list[Report]:
    """Loads the accounts once, runs with each of `values` for `option`, then audits."""
    target.run_benchmark("--phase=load", *common_arguments)
    points = []
    for value in values:
        run = target.run_benchmark("--phase=run", f"{option}={value}", *common_arguments)["run"]
        del run["timeline"]
        points.append({"x": value, "run": run})
        print(
            f"{option}={value}: {run['goodput']:,.0f} ops/s on time, "
            f"trade p99 {run['latency']['trades']['p99_ms']:.1f} ms",
            file=sys.stderr,
        )
    target.run_benchmark("--phase=audit", *common_arguments)
    return points


def measure_sweep(target: Target, options: argparse.Namespace, arguments: list[str]) -> Report:
    """Returns the input of draw_plot."""
    if options.name == "failover":
        duration = 15 * len(options.faults.split(",")) + 5
        return target.run_benchmark(
            f"--rate={options.rate}",
            f"--duration={duration}",
            f"--faults={options.faults}",
            *arguments,
        )
    if options.name == "overload":
        rates = [options.rate, options.peak_rate or 3 * options.rate, options.rate]
        schedule = ",".join(f"{options.duration}:{rate}" for rate in rates)
        return target.run_benchmark(f"--rate-schedule={schedule}", *arguments)
    arguments = [*arguments, f"--duration={options.duration}"]
    if options.name == "latency":
        return {"latency": measure_points(target, arguments, "--rate", options.rates)}
    arguments.append(f"--concurrency={options.concurrency}")
    return {
        "skew": {
            style: measure_points(
                target,
                [*arguments, f"--trade-style={style}"],
                "--hot-fraction",
                options.hot_fractions,
            )
            for style in ("versioned", "guarded")
        }
    }


def main() -> None:
    options, arguments = parse_arguments()
    arguments += [
        f"--accounts-per-node={options.accounts_per_node}",
        f"--threads={options.threads}",
    ]
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with start_pairkv(options) as target:
        data = measure_sweep(target, options, arguments)
    path = options.output_directory / options.name
    path.with_suffix(".json").write_text(json.dumps(data))
    draw_plot(data, path.with_suffix(".svg"))
    print(f"wrote {path}.json and {path}.svg")


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"sweep: {error}")
