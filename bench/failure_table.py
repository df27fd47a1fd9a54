#!/usr/bin/env python3
"""Measures zone faults and gray failures under the main job, and prints one line for each.

Each row runs on a new cluster, in network and mount namespaces of its own, with its logs on tmpfs.
It ends with an audit and a check of the recorded history. It needs root, nft, tc and a C compiler.
"""

import argparse
import contextlib
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from queue import SimpleQueue

import zoned_cluster as zoned
from systems import DEFAULT_BINARY, Report, Target, start_pairkv
from zoned_cluster import ZonedCluster, set_drop_rules

DIRECTORY = Path("/dev/shm")
FAULT_START_SECONDS = 1
SLOW_DISK_SOURCE = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <unistd.h>
ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (size >= 4096 && access("/dev/shm/is_slow", F_OK) == 0) usleep(100000);
  ssize_t (*write_at)(int, const void*, size_t, off_t) = dlsym(RTLD_NEXT, "pwrite");
  return write_at(descriptor, bytes, size, offset);
}
"""
VICTIM = zoned.get_node_host(3)

# Prepares a fault, and returns the function that starts it.
Fault = Callable[[ZonedCluster], Callable[[], object]]


def lose_zone_with_leaders(cluster: ZonedCluster) -> Callable[[], object]:
    cluster.move_etcd_leader(zone := cluster.find_active_zone())
    return partial(cluster.cut_off_zone, zone)


def lose_zone_without_leaders(cluster: ZonedCluster) -> Callable[[], object]:
    cluster.move_etcd_leader(zone := cluster.find_active_zone())
    return partial(cluster.cut_off_zone, zone + 1)


def isolate_controller_zone(cluster: ZonedCluster) -> Callable[[], object]:
    cluster.move_etcd_leader((zone := cluster.find_active_zone()) + 1)
    return partial(cluster.cut_off_zone, zone, reaches_etcd=True)


def cut_path(first: str, second: str) -> None:
    set_drop_rules([f"ip saddr {first} ip daddr {second}", f"ip saddr {second} ip daddr {first}"])


def cut_zone_link(cluster: ZonedCluster) -> Callable[[], object]:
    zone = cluster.find_active_zone()
    return partial(cut_path, zoned.get_subnet(zone + 1), zoned.get_subnet(zone + 2))


def limit_data_path() -> None:
    """Limits VICTIM to 5 Mbit/s, except towards the controllers."""
    controllers = ", ".join(map(zoned.get_controller_host, zoned.ZONES))
    for command in (
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 5mbit",
        "nft add table ip shaping",
        "nft add chain ip shaping output { type filter hook output priority 0 ; }",
        f"nft add rule ip shaping output ip saddr {VICTIM} ip daddr != {{ {controllers} }}"
        " meta priority set 1:1",
    ):
        subprocess.run(command.split(), check=True)


def return_killed_zone(cluster: ZonedCluster) -> Callable[[], object]:
    cluster.move_etcd_leader(zone := cluster.find_active_zone())
    cluster.kill_zone(other_zone := (zone + 1) % 3)
    time.sleep(1)
    zoned.wait_until(
        lambda: cluster.fetch_controller_metrics()[zone].get("cluster_log_only_buckets") == 0
    )
    return partial(cluster.start_zone, other_zone)


FAULTS: dict[str, Fault] = {
    "zone-with-leaders": lose_zone_with_leaders,
    "zone-without-leaders": lose_zone_without_leaders,
    "zone-link": cut_zone_link,
    "controller-zone": isolate_controller_zone,
    "slow-disks": lambda _: (DIRECTORY / "is_slow").touch,
    "packet-loss": lambda _: partial(set_drop_rules, ["numgen random mod 100 < 1"]),
    "client-path": lambda _: partial(cut_path, "127.0.0.1", VICTIM),
    "slow-data-path": lambda _: limit_data_path,
    "zone-return": return_killed_zone,
}
ROWS = [*FAULTS, "small-node", "rolling-restart"]


@contextlib.contextmanager
def run_cluster(cluster: ZonedCluster) -> Iterator[Target]:
    try:
        for zone in zoned.ZONES:
            cluster.start_zone(zone)
        cluster.wait_until_balanced()
        yield cluster.get_target()
    finally:
        for zone in zoned.ZONES:
            cluster.kill_zone(zone)


def run_load(target: Target, flags: list[str], start_fault: Callable[[], object]) -> Report:
    """Returns the `run` part of the report. Raises an exception if the history has a violation."""
    start_time = time.time() + 1
    history = DIRECTORY / "run.history"
    flags = [*flags, "--phase=run", f"--start-at={start_time}", "--warm-up=2"]
    flags += [f"--seed={random.randrange(1 << 30)}", f"--history-file={history}"]
    with ThreadPoolExecutor() as executor:
        report = executor.submit(target.run_benchmark, *flags, "--history-sample=100")
        time.sleep(start_time + 2 + FAULT_START_SECONDS - time.time())
        start_fault()
        run: Report = report.result()["run"]
    check = [str(target.binary), "check-history", "--preloaded", str(history)]
    subprocess.run(check, check=True, capture_output=True)
    return run


def describe_lateness(run: Report) -> str:
    """Covers the trades that were due from the start of the fault on."""
    late_counts = run["timeline"]["late_trade_count"][10 * FAULT_START_SECONDS :]
    trade_count = sum(run["timeline"]["trade_count"][10 * FAULT_START_SECONDS :])
    last_index = max((index + 1 for index, count in enumerate(late_counts) if count), default=0)
    failure_count = run["refused_count"] + sum(
        run["outcomes"].get(outcome, 0) for outcome in ("unknown", "unavailable")
    )
    return (
        f"longest {run['latency']['trades']['max_ms']:.0f} ms, {sum(late_counts)} late "
        f"({sum(late_counts) / trade_count:.2%}) until {last_index / 10} s, {failure_count} failed"
    )


def measure_fault(row: str, options: argparse.Namespace) -> str:
    cluster = ZonedCluster(options.binary, DIRECTORY, ["4GB"] * options.nodes, options.buckets)
    cluster.election_timeout_ms = options.election_timeout_ms
    cluster.node_flags = options.node_flag
    if row == "slow-disks":
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{DIRECTORY}/slow_disk.so"]
        subprocess.run(compiler, input=SLOW_DISK_SOURCE, text=True, check=True)
        cluster.node_flags = [*options.node_flag, "--io-uring-disk=false"]
        cluster.node_environments = {
            node: {"LD_PRELOAD": compiler[-1]} for node in cluster.list_nodes(zone=0)
        }
    with run_cluster(cluster) as seeds:
        target = Target(seeds.binary, [*seeds.arguments, f"--accounts={options.accounts}"])
        target.run_benchmark("--phase=load", "--threads=1")
        flags = [f"--rate={options.rate}", f"--duration={FAULT_START_SECONDS + options.duration}"]
        flags += ["--threads=1", "--clients=1" if row == "client-path" else "--clients=16"]
        run = run_load(target, flags, FAULTS[row](cluster))
        set_drop_rules()
        if row == "slow-data-path":
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
        health = seeds.fetch_status()["health"]
        (DIRECTORY / "is_slow").unlink(missing_ok=True)
        metrics = cluster.fetch_controller_metrics()
        counts = [
            f"{sum(values.get(f'controller_{name}', 0) for values in metrics):.0f} {name}"
            for name in ("evictions", "exclusions")
        ]
        target.run_benchmark("--phase=audit", "--threads=1")
    return ", ".join([describe_lateness(run), *counts, health])


def measure_small_node(options: argparse.Namespace) -> str:
    """Loads more than fits, and reports the memory that is in use after the first refusal."""
    limits = ["256MB"] + ["1GB"] * 5
    cluster = ZonedCluster(options.binary, DIRECTORY, limits, 1024, has_zone_labels=False)
    with run_cluster(cluster) as target:
        with contextlib.suppress(RuntimeError):
            target.run_benchmark("--phase=load", "--threads=1", "--accounts=3000000")
        nodes = [zoned.fetch_metrics(f"{zoned.get_node_host(node)}:7414") for node in range(6)]
    used, limit, capacity = (
        sum(node[f"node_memory_{name}_bytes"] for node in nodes) / 1e6
        for name in ("used", "growth_limit", "capacity")
    )
    return f"-OOM at {used:.0f} MB; growth limits {limit:.0f} MB, capacity {capacity:.0f} MB"


def measure_rolling_restart(options: argparse.Namespace) -> str:
    layout = argparse.Namespace(binary=options.binary, nodes=6, base_port=18400)
    layout.data_directory, layout.cluster_flag = DIRECTORY, ["--zones=3"]
    with start_pairkv(layout) as location:
        target = Target(location.binary, [*location.arguments, "--accounts=1200000", "--threads=1"])
        target.run_benchmark("--phase=load")
        durations = []

        def restart_cluster() -> None:
            start_time = time.monotonic()
            command = [str(location.binary), "cluster", "restart", *location.arguments]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            durations.append(time.monotonic() - start_time)

        flags = [f"--rate={options.rate}", f"--duration={options.restart_load_seconds}"]
        run = run_load(target, [*flags, "--clients=16"], restart_cluster)
        target.run_benchmark("--phase=audit")
    return f"{durations[0]:.1f} s, {describe_lateness(run)}"


def measure_row(row: str, options: argparse.Namespace) -> str:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", DIRECTORY], check=True)
    if row in FAULTS:
        return measure_fault(row, options)
    return measure_small_node(options) if row == "small-node" else measure_rolling_restart(options)


def run_rows(options: argparse.Namespace) -> bool:
    """Runs as many rows at a time as there are groups of cores. Returns true if all succeed."""
    cores = sorted(os.sched_getaffinity(0))
    size = min(options.cores_per_row, len(cores))
    core_groups: SimpleQueue[list[int]] = SimpleQueue()
    for index in range(0, len(cores) - size + 1, size):
        core_groups.put(cores[index : index + size])

    def run_row(row: str) -> bool:
        group = core_groups.get()
        command = ["taskset", "-c", ",".join(map(str, group)), "unshare", "-nm", sys.executable]
        exit_code = subprocess.run([*command, *sys.argv, f"--own-row={row}"]).returncode
        core_groups.put(group)
        return exit_code == 0

    with ThreadPoolExecutor(core_groups.qsize()) as executor:
        return all(list(executor.map(run_row, options.rows.split(",") * options.runs)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rows", default=",".join(reversed(ROWS)), help="default: %(default)s")
    parser.add_argument("--runs", type=int, default=3, help="of each row")
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--buckets", type=int, default=2048)
    parser.add_argument("--node-flag", action="append", default=[], help="of `pairkv node`")
    parser.add_argument("--accounts", type=int, default=400_000)
    parser.add_argument("--rate", type=int, default=10_000, help="operations per second")
    parser.add_argument("--duration", type=int, default=8, help="seconds with the fault")
    parser.add_argument("--election-timeout-ms", type=int, default=zoned.ELECTION_TIMEOUT_MS)
    parser.add_argument("--restart-load-seconds", type=int, default=40)
    parser.add_argument("--cores-per-row", type=int, default=6)
    parser.add_argument("--own-row", choices=ROWS, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.own_row:
        return 0 if run_rows(options) else 1
    print(f"{options.own_row}: {measure_row(options.own_row, options)}", flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
