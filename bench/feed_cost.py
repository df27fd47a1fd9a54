#!/usr/bin/env python3
"""Runs the main job on one cluster with the feed off and on in turn, and prints both costs.

The default cores need an otherwise idle machine with 32 of them.
"""

import argparse
import contextlib
import random
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pinned_cluster import PinnedCluster, add_cluster_arguments, parse_cores, start_pinned_cluster
from reference import format_run

from feed import FeedRun


def run_phase(cluster: PinnedCluster, rate: int, archive_parent: Path | None) -> str:
    """The feed is off if `archive_parent` is None."""
    options, run = cluster.options, FeedRun(cluster)
    arguments = [f"--rate={rate}", f"--duration={options.duration}", f"--warm-up={options.warm_up}"]
    if archive_parent is None:
        return f"off{format_run(rate, cluster.run_load(*arguments))}"
    run.run_json("feed", "on", *run.location)
    stop_archiver, stop_sampling = threading.Event(), threading.Event()
    with (
        tempfile.TemporaryDirectory(dir=archive_parent) as directory,
        ThreadPoolExecutor() as executor,
        contextlib.ExitStack() as stack,
    ):
        run.archive = Path(directory)
        stack.callback(stop_archiver.set)
        stack.callback(stop_sampling.set)
        archiver = executor.submit(run.run_archivers, stop_archiver)
        while not any(run.archive.glob("*.segment")) and not archiver.done():
            time.sleep(0.1)
        time.sleep(0.5)
        lags = executor.submit(run.sample_lags, stop_sampling)
        report = cluster.run_load(*arguments)
        stop_sampling.set()
        lag_p99 = lags.result()[int(len(lags.result()) * 0.99)]
    archiver.result()
    run.run_json("feed", "off", *run.location)
    return f"on {format_run(rate, report)}; archive in {archive_parent}: lag p99 {lag_p99:.2f} s"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--archiver-cores", type=parse_cores, default="10-11")
    parser.add_argument(
        "--archive-directories",
        type=Path,
        nargs="+",
        help="parents of the archive, each with its own phase; default: beside the nodes' data",
    )
    parser.add_argument("--rates", type=int, nargs="+", default=[200_000, 450_000])
    parser.add_argument("--duration", type=float, default=10, help="seconds for each phase")
    parser.add_argument("--warm-up", type=float, default=3, help="seconds before each phase")
    parser.set_defaults(load_cores=parse_cores("12-31"), kill_interval=0)
    options, bench_arguments = parser.parse_known_args()
    with start_pinned_cluster(options, bench_arguments) as cluster:
        parents = [None, *(options.archive_directories or [cluster.directory.parent])]
        for rate in options.rates:
            for parent in random.sample(parents, len(parents)):
                print(run_phase(cluster, rate, parent), flush=True)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"feed_cost: {error}")
