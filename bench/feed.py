#!/usr/bin/env python3
"""Archives the feed of the main job, kills the archiver, and checks what the archive restores.

Pass `--faults kill,pause,partition,empty-disk` for the main job's faults. The default cores need an
otherwise idle machine with 32 of them.
"""

import argparse
import base64
import hashlib
import json
import os
import random
import resource
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

from pinned_cluster import PinnedCluster, add_cluster_arguments, parse_cores, start_pinned_cluster
from reference import format_run
from systems import Report

RECORD_HEADER = struct.Struct("<QQqQ")  # Checksum, key ID, balance, trade count; value_format.h.
LAG_SAMPLE_SECONDS = 0.05


class FeedRun:
    def __init__(self, cluster: PinnedCluster) -> None:
        self.options = cluster.options
        self.location = ["--dir", str(cluster.directory)]
        self.backups = cluster.directory.parent / "backups"
        self.archive = self.backups / "feed"
        self.kill_count = 0
        self.archiver_cpu_seconds = 0.0
        self.archiver_peak_kib = 0

    def run_json(self, *arguments: object) -> Report:
        command = [self.options.binary, *map(str, arguments), "--json"]
        report: Report = json.loads(subprocess.check_output(command))
        return report

    def create_backup(self) -> int:
        flags = ["--to", self.backups, "--node-rate-mb=1000", "--quiet"]
        return int(self.run_json("backup", "create", *self.location, *flags)["backup"])

    def read_archive_end(self) -> int:
        return int(self.run_json("feed", "info", self.archive)["end_position"])

    def run_archivers(self, stop: threading.Event) -> None:
        """Starts an archiver again after each SIGKILL, until `stop` is set."""
        cores = ",".join(map(str, self.options.archiver_cores))
        command = ["taskset", "-c", cores, self.options.binary, "feed", "archive"]
        while not stop.is_set():
            process = subprocess.Popen([*command, *self.location, "--to", self.archive])
            interval = self.options.kill_interval
            self.kill_count += not stop.wait(interval * random.uniform(0.5, 1.5) or None)
            if process.poll() is not None:
                raise RuntimeError(f"the archiver exited with {process.returncode}")
            process.kill()
            usage: resource.struct_rusage = os.wait4(process.pid, 0)[2]
            self.archiver_cpu_seconds += usage.ru_utime + usage.ru_stime
            self.archiver_peak_kib = max(self.archiver_peak_kib, usage.ru_maxrss)

    def sample_lags(self, stop: threading.Event) -> list[float]:
        """Returns the age of the archive's end in seconds, at intervals and in ascending order."""
        lags = []
        while not stop.wait(LAG_SAMPLE_SECONDS):
            end = self.read_archive_end()
            lags.append(time.time() - end / 1e6)
        return sorted(lags)

    def export_lines(self, *flags: object) -> Iterator[bytes]:
        command = [self.options.binary, "backup", "export", self.backups, "--quiet"]
        with subprocess.Popen([*command, *map(str, flags)], stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            yield from process.stdout
        if process.returncode != 0:
            raise RuntimeError(f"the export with {flags} exited with {process.returncode}")

    def hash_export(self, *flags: object) -> str:
        digest = hashlib.sha256()
        for line in self.export_lines(*flags):
            digest.update(line)
        return digest.hexdigest()

    def sum_assets(self, *flags: object) -> tuple[list[int], int]:
        """Returns the coins and the items, and the sum of all keys' trade counts."""
        assets, trade_count = [0, 0], 0
        marker = b'"value":{"base64":"'
        for line in self.export_lines(*flags):
            if (start := line.find(marker)) >= 0:  # Only the header is decoded, for speed.
                record = base64.b64decode(line[start + len(marker) :][:48])
            else:
                record = json.loads(line)["value"].encode()
            _, key_id, balance, key_trade_count = RECORD_HEADER.unpack_from(record)
            assets[key_id % 2] += balance
            trade_count += key_trade_count
        return assets, trade_count


def check_restore_points(run: FeedRun, start: int, end: int) -> None:
    """Every other point replays from the first backup, and the rest from the newest before it."""
    expected_assets, previous_count = run.sum_assets("--backup=1")
    points = sorted(random.randint(start, end) for _ in range(run.options.points))
    flags = [
        [f"--until={point}", *["--backup=1"][: index % 2]] for index, point in enumerate(points)
    ]
    with ProcessPoolExecutor(len(run.options.load_cores)) as executor:
        sums = [executor.submit(run.sum_assets, *point_flags) for point_flags in flags]
    for point, future in zip(points, sums, strict=True):
        assets, trade_count = future.result()
        if assets != expected_assets or trade_count < previous_count:
            raise RuntimeError(
                f"at {point} the assets are {assets} instead of {expected_assets}, "
                f"and the trade count is {trade_count} after {previous_count}"
            )
        previous_count = trade_count
    state_count = len({future.result()[1] for future in sums})
    print(f"coins and items are conserved at {len(points)} points with {state_count} states")


def run_load(cluster: PinnedCluster, run: FeedRun, executor: ThreadPoolExecutor) -> None:
    """Takes a second backup halfway through."""
    options = cluster.options
    stop = threading.Event()
    lags = executor.submit(run.sample_lags, stop)
    backup = executor.submit(lambda: stop.wait(options.duration / 2) or run.create_backup())
    try:
        report = cluster.run_load(f"--rate={options.rate}", f"--duration={options.duration}")
    finally:
        stop.set()
    backup.result()
    print(format_run(options.rate, report))
    p50, p99 = (lags.result()[int(len(lags.result()) * share)] for share in (0.5, 0.99))
    print(f"archive lag p50/p99/max {p50:.2f}/{p99:.2f}/{lags.result()[-1]:.2f} s", flush=True)


def check_feed(cluster: PinnedCluster) -> None:
    run = FeedRun(cluster)
    subprocess.run([cluster.options.binary, "feed", "on", *run.location], check=True)
    stop = threading.Event()
    with ThreadPoolExecutor() as executor:
        archivers = executor.submit(run.run_archivers, stop)
        try:
            while not any(run.archive.glob("*.segment")) and not archivers.done():
                time.sleep(0.1)
            run.create_backup()
            start = time.time_ns() // 1000 + 2000
            run_load(cluster, run, executor)
            end = time.time_ns() // 1000
            seconds = (end - start) / 1e6
            last_backup = run.create_backup()
            replayed_digest = run.hash_export("--backup=1", "--until=now")
        finally:
            stop.set()
    archivers.result()
    stored_mb = run.run_json("feed", "info", run.archive)["stored_bytes"] / 1e6
    print(
        f"archiver: {stored_mb:.0f} MB in {seconds:.0f} s, {run.kill_count} kills, "
        f"{run.archiver_cpu_seconds / seconds:.2f} cores, {run.archiver_peak_kib >> 10} MiB"
    )
    if replayed_digest != run.hash_export(f"--backup={last_backup}"):
        raise RuntimeError("the first backup and the feed differ from the cluster")
    print("the first backup and the feed equal the cluster, key for key", flush=True)
    check_restore_points(run, start, end)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--archiver-cores", type=parse_cores, default="10-11")
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--duration", type=float, default=60, help="seconds of load")
    parser.add_argument("--kill-interval", type=float, default=7, help="mean seconds; 0 for none")
    parser.add_argument("--points", type=int, default=100, help="random restore points")
    parser.set_defaults(load_cores=parse_cores("12-31"))
    options, bench_arguments = parser.parse_known_args()
    with start_pinned_cluster(options, bench_arguments) as cluster:
        check_feed(cluster)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"feed: {error}")
