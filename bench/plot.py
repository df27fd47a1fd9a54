#!/usr/bin/env python3
"""Draws the output of sweep.py, or the timeline of a `pairkv bench --json` report."""

import argparse
import json
import sys
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure
from systems import Report

LATE_THRESHOLD_MS = 100


def draw_latency(figure: Figure, points: list[Report]) -> None:
    axes = figure.subplots()
    throughputs = [point["run"]["throughput"] / 1000 for point in points]
    is_split = "hot_trades" in points[0]["run"]["latency"]
    trade_kinds = ["ordinary_trades", "hot_trades"] if is_split else ["trades"]
    for index, kind in enumerate(["reads", *trade_kinds]):
        for quantile, line_style in [("p50", "--"), ("p99", "-")]:
            latencies = [point["run"]["latency"][kind][f"{quantile}_ms"] for point in points]
            label = f"{kind.replace('_', ' ')}, {quantile}"
            axes.plot(throughputs, latencies, f"C{index}o{line_style}", label=label)
    axes.set(xlabel="Throughput (1,000 ops/s)", ylabel="Latency (ms)", yscale="log")
    axes.legend()


def draw_skew(figure: Figure, points_by_style: dict[str, list[Report]]) -> None:
    axes = figure.subplots()
    for style, points in points_by_style.items():
        percentages = [100 * point["x"] for point in points]
        goodputs = [point["run"]["goodput"] / 1000 for point in points]
        axes.plot(percentages, goodputs, "o-", label=f"{style} trades")
    axes.set(xlabel="Operations on guild banks (%)", ylabel="Goodput (1,000 ops/s)", ylim=(0, None))
    axes.legend()


def draw_timeline(figure: Figure, run: Report) -> None:
    rate_axes, latency_axes, late_axes = figure.subplots(3, sharex=True)
    timeline = run["timeline"]
    bin_ms = timeline["bin_ms"]
    times = [index * bin_ms / 1000 for index in range(len(timeline["committed_count"]))]
    for column, label in [("operation_count", "offered"), ("committed_count", "committed")]:
        if column in timeline:
            rate_axes.plot(times, [count / bin_ms for count in timeline[column]], label=label)
    rate_axes.set(ylabel="1,000 ops/s", ylim=(0, None))
    rate_axes.legend(ncols=2)
    latency_axes.plot(times, timeline["max_latency_ms"], label="all operations")
    if "max_single_key_latency_ms" in timeline:
        latency_axes.plot(times, timeline["max_single_key_latency_ms"], label="reads and writes")
    latency_axes.legend(ncols=2)
    latency_axes.axhline(LATE_THRESHOLD_MS, color="gray", linestyle="--")
    latency_axes.set(ylabel="Worst latency (ms)", yscale="log")
    late_axes.plot(times, timeline["late_trade_count"])
    late_axes.set(xlabel="Time (s)", ylabel=f"Late trades\nper {bin_ms} ms")
    for fault in run["faults"]:
        for axes in figure.axes:
            axes.axvline(fault["start_s"], color="C3", linestyle=":")
        rate_axes.text(
            fault["start_s"], 1.03, fault["kind"], transform=rate_axes.get_xaxis_transform()
        )


def draw_plot(data: Report, output_path: Path) -> None:
    """Chooses the kind of plot from `data`, and the image format from `output_path`."""
    figure = Figure(figsize=(8, 5), layout="constrained")
    if "latency" in data:
        draw_latency(figure, data["latency"])
    elif "skew" in data:
        draw_skew(figure, data["skew"])
    elif "run" in data:
        draw_timeline(figure, data["run"])
    else:
        raise ValueError("the input has neither a sweep nor a run")
    for axes in figure.axes:
        axes.grid(alpha=0.3)
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_file", type=Path)
    parser.add_argument("output_file", type=Path, help="ending in .svg or .png")
    options = parser.parse_args()
    draw_plot(json.loads(options.input_file.read_bytes()), options.output_file)


if __name__ == "__main__":
    try:
        main()
    except (ValueError, OSError) as error:
        sys.exit(f"plot: {error}")
