#!/usr/bin/env python3
"""Overloads the cluster of reference.py, and prints one line for each scenario.

The capacity is the highest goodput of a rising rate. An overload's line has the goodput of each
second in percent of that peak, for single keys (reads and writes) and for trades; the refusals and
their latency; and for how long trades are late after the load has fallen to half the capacity.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

from pinned_cluster import PinnedCluster, add_cluster_arguments, pin_process, start_pinned_cluster
from systems import Report

SCENARIOS = ["1.5x", "3x", "10x", "kill", "gateways", "cold", "reset", "closed"]
BINS_PER_SECOND = 10
TRADE_SHARE = 0.2
LEAD_SECONDS = 1  # At half the capacity, before an overload.
RECOVERY_SECONDS = 3
STEP_SECONDS = 2
FIRST_GATEWAY_PORT = 17000


def count_goodput(run: Report, start_s: int, duration_s: int) -> tuple[float, float]:
    """Returns the single-key operations and the trades per second that were on time."""
    bins = slice(start_s * BINS_PER_SECOND, (start_s + duration_s) * BINS_PER_SECOND)

    def count_on_time(name: str) -> float:
        timeline = run["timeline"]
        return float(sum(timeline[name][bins]) - sum(timeline[f"late_{name}"][bins])) / duration_s

    trade_count = count_on_time("trade_count")
    return count_on_time("operation_count") - trade_count, trade_count


def format_late_trades(run: Report, start_s: int) -> str:
    """Describes the late trades from `start_s` on, and the time until the last of them."""
    counts = run["timeline"]["late_trade_count"][start_s * BINS_PER_SECOND :]
    end_bin = max((index + 1 for index, count in enumerate(counts) if count), default=0)
    return f"{sum(counts)} late in {end_bin / BINS_PER_SECOND:.1f} s"


def format_refusals(run: Report) -> str:
    if "refusal_latency" not in run:
        return ""
    latency, slow_counts = run["refusal_latency"], run["timeline"]["slow_refusal_count"]
    slow_shares = [
        sum(slow_counts[first:]) / max(sum(run["timeline"]["refusal_count"][first:]), 1)
        for first in (0, (LEAD_SECONDS + 2) * BINS_PER_SECOND)
    ]
    return (
        f"refusals p50 {latency['p50_ms']:.0f} ms, over 20 ms {slow_shares[0]:.1%} "
        f"({slow_shares[1]:.1%} from 2 s); "
    )


def measure_capacity(cluster: PinnedCluster, first_rate: int, *arguments: str) -> int:
    rates = [round(first_rate * 1.12**step) for step in range(8)]
    schedule = ",".join(f"{STEP_SECONDS}:{rate}" for rate in rates)
    run = cluster.run_load(f"--rate-schedule={schedule}", "--warm-up=3", *arguments)
    goodputs = [sum(count_goodput(run, step * STEP_SECONDS, STEP_SECONDS)) for step in range(8)]
    steps = " ".join(f"{b / 1000:.0f}/{a / 1000:.0f}" for a, b in zip(rates, goodputs, strict=True))
    print(f"goodput/offered, thousands: {steps}", flush=True)
    return round(max(goodputs))


def measure_overload(cluster: PinnedCluster, capacity: int, factor: float, *arguments: str) -> str:
    duration = cluster.options.duration
    steps = [(LEAD_SECONDS, 0.5), (duration, factor), (RECOVERY_SECONDS, 0.5)]
    schedule = ",".join(f"{seconds}:{round(share * capacity)}" for seconds, share in steps)
    failover_count = cluster.count_failovers()
    run = cluster.run_load(
        f"--rate-schedule={schedule}", "--warm-up=3", "--max-pending=2000000", *arguments
    )
    failover_count = cluster.count_failovers() - failover_count
    seconds = [count_goodput(run, LEAD_SECONDS + second, 1) for second in range(duration)]
    single_keys, trades = (
        " ".join(f"{100 * goodput[index] / (share * capacity):.0f}" for goodput in seconds)
        for index, share in enumerate((1 - TRADE_SHARE, TRADE_SHARE))
    )
    return (
        f"keys {single_keys}; trades {trades}; {format_refusals(run)}"
        f"then {format_late_trades(run, LEAD_SECONDS + duration)}; "
        f"failovers {failover_count}; lag p99 {run['generator_lag']['p99_ms']:.0f} ms"
    )


def measure_kill(cluster: PinnedCluster, capacity: int) -> str:
    # The node returns after the run.
    fault = [f"--fault-start={LEAD_SECONDS + 2}", "--fault-interval=3600", "--fault-duration=600"]
    line = measure_overload(cluster, capacity, 3, "--faults=kill", *fault)
    cluster.pin_processes()
    return line


@contextlib.contextmanager
def start_gateways(cluster: PinnedCluster) -> Iterator[str]:
    """Runs a gateway on each of --gateways of the load's cores, and yields their addresses."""
    options = cluster.options
    addresses = [f"127.0.0.1:{FIRST_GATEWAY_PORT + index}" for index in range(options.gateways)]
    with contextlib.ExitStack() as stack:
        for address, core in zip(addresses, options.load_cores, strict=False):
            command = [options.binary, "gateway", "--dir", cluster.directory, "--log-level=error"]
            process = stack.enter_context(subprocess.Popen([*command, f"--resp-address={address}"]))
            stack.callback(process.terminate)
            time.sleep(0.2)
            pin_process(process.pid, [core])
        load_cores = options.load_cores[options.gateways :] or options.load_cores
        pin_process(os.getpid(), load_cores)
        stack.callback(pin_process, os.getpid(), options.load_cores)
        yield ",".join(addresses)


def measure_gateways(cluster: PinnedCluster, capacity: int) -> str:
    with start_gateways(cluster) as addresses:
        argument = f"--gateways={addresses}"
        gateway_capacity = measure_capacity(cluster, capacity // 3, argument)
        return measure_overload(cluster, gateway_capacity, 3, argument)


def measure_cold_start(cluster: PinnedCluster, capacity: int) -> str:
    run = cluster.run_load(f"--rate={round(0.7 * capacity)}", "--warm-up=0", "--duration=4")
    return format_late_trades(run, 0)


def measure_reset(cluster: PinnedCluster, capacity: int) -> str:
    """Resets the connections of all clients to all nodes, which have other source addresses."""
    ports = " or ".join(f"dport = :{node['port']}" for node in cluster.read_manifest()["nodes"])
    command = ["ss", "-HK", "state", "established", f"src 127.0.0.1 and ( {ports} )"]
    lines: list[bytes] = []
    setup_s, warm_up_s = 3, 3
    timer = threading.Timer(
        setup_s + warm_up_s + LEAD_SECONDS,
        lambda: lines.extend(subprocess.check_output(command).splitlines()),
    )
    times = [f"--start-at={time.time() + setup_s}", f"--warm-up={warm_up_s}", "--duration=5"]
    timer.start()
    run = cluster.run_load(f"--rate={round(0.7 * capacity)}", *times)
    timer.join()
    return f"{len(lines)} connections; {format_late_trades(run, LEAD_SECONDS)}"


def measure_closed_loop(cluster: PinnedCluster, capacity: int) -> str:
    """Runs as many callers as queue for about 100 ms, none of which should be refused."""
    run = cluster.run_load(f"--concurrency={capacity // 10}", "--warm-up=2", "--duration=4")
    failure_count = sum(run["outcomes"].values()) - run["outcomes"]["committed"]
    trades = run["latency"]["trades"]
    return (
        f"throughput {run['throughput']:.0f}; failed {failure_count}; "
        f"trade p50/p99 {trades['p50_ms']:.0f}/{trades['p99_ms']:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--duration", type=int, default=6, help="seconds of each overload")
    parser.add_argument("--capacity", type=int, help="operations per second; default: measured")
    parser.add_argument("--first-rate", type=int, default=150_000, help="of that measurement")
    parser.add_argument("--gateways", type=int, default=10, help="processes of that scenario")
    options, bench_arguments = parser.parse_known_args()
    functions = {
        "kill": measure_kill,
        "gateways": measure_gateways,
        "cold": measure_cold_start,
        "reset": measure_reset,
        "closed": measure_closed_loop,
    }
    with start_pinned_cluster(options, bench_arguments) as cluster:
        capacity = options.capacity or measure_capacity(cluster, options.first_rate)
        # The repair after a kill would disturb a later scenario.
        for name in sorted(options.scenarios, key=lambda name: name == "kill"):
            if name in functions:
                line = functions[name](cluster, capacity)
            else:
                line = measure_overload(cluster, capacity, float(name.removesuffix("x")))
            print(f"{name}: {line}", flush=True)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"overload: {error}")
