#!/usr/bin/env python3
"""Starts one system, loads it once, prints a line for each --run, and audits the data.

A line has thousands of operations per second (all, and within 100 ms), thousands per server
CPU-second, server+client cores, the p50/p99/maximum latency of reads and of trades in ms, the
share of late trades, and each fault's outage/worst trade in ms.
"""

import argparse
import shlex
import subprocess
import sys
from collections import Counter
from pathlib import Path

from systems import Report, Target, add_single_system_arguments, start_system

DETAILS = ["costs", "size", "failovers", "conflicts", "timeline"]


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    add_single_system_arguments(parser)
    parser.add_argument(
        "--run",
        action="append",
        default=[],
        metavar="LABEL:ARGUMENTS",
        help="arguments of `pairkv bench` for one run",
    )
    parser.add_argument("--details", nargs="+", choices=DETAILS, default=[])
    return parser.parse_known_args()


def read_event_counts(target: Target) -> Counter[str]:
    """Returns the sum of the nodes' counters, and the whole machine's data packets."""
    counts: Counter[str] = Counter()
    for node in target.fetch_status().get("nodes", []):
        counts.update(node.get("counters", {}))
    for file_name, field in (("netstat", "TCPOrigDataSent"), ("snmp", "OutDatagrams")):
        rows = [line.split() for line in Path("/proc/net", file_name).read_text().splitlines()]
        row_index = next(index for index, row in enumerate(rows) if field in row)
        counts["data_packets"] += int(rows[row_index + 1][rows[row_index].index(field)])
    return counts


def format_latency(latency: Report) -> str:
    return f"{latency['p50_ms']:.1f}/{latency['p99_ms']:.1f}/{latency['max_ms']:.0f}"


def format_run(run: Report) -> str:
    fields = [
        f"{run['throughput'] / 1000:.1f}k",
        f"good {run['goodput'] / 1000:.0f}k",
        f"cpu {run['operations_per_server_cpu_second'] / 1000:.1f}k",
        f"{run['server_cores']:.1f}+{run['client_cores']:.1f}",
        f"r {format_latency(run['latency']['reads'])}",
        f"t {format_latency(run['latency']['trades'])}",
        f"late {run['late_trade_ratio']:.2%}",
    ]
    for fault in run["faults"]:
        fields.append(f"{fault['kind']} {fault['outage_ms']:.0f}/{fault['max_latency_ms']:.0f}")
    return " ".join(fields)


def format_costs(run: Report, counts: Counter[str]) -> str:
    """Divides `counts` by the operations of `run`, which must have had `--warm-up 0`."""
    operation_count = run["throughput"] * run["duration_s"]
    labels = {
        "data_packets": "sends",
        "event_loop_iterations": "polls",
        "log_writes": "syncs",
        "log_written_bytes": "log-bytes",
        "requests": "requests",
    }
    return " ".join(
        f"{label} {counts[name] / operation_count:.3f}" for name, label in labels.items()
    )


def format_size(run: Report, status: Report, counts: Counter[str]) -> str:
    def sum_gauge(name: str) -> int:
        return sum(node.get(name, 0) for node in status.get("nodes", []))

    return (
        f"rss {run.get('server_rss_bytes', 0) / 1e6:.0f}M keys {sum_gauge('keys')} "
        f"data {sum_gauge('data_bytes') / 1e6:.0f}M log {sum_gauge('log_bytes') / 1e6:.0f}M "
        f"results {sum_gauge('result_records')} outcomes {sum_gauge('outcome_records')} "
        f"images {counts['log_compaction_images']}"
    )


def format_failovers(status: Report) -> str:
    durations = [str(failover["duration_ms"]) for failover in status["recent_failovers"]]
    return f"failovers {status['failover_count']} [{','.join(durations)}]"


def format_timeline(run: Report) -> str:
    """Lists, for each bin, hundreds committed/worst latency in ms/late trades."""
    columns = ["committed_count", "max_latency_ms", "late_trade_count"]
    bins = zip(*(run["timeline"][column] for column in columns), strict=True)
    return " ".join(f"{count / 100:.0f}/{latency:.0f}/{late}" for count, latency, late in bins)


def measure_run(target: Target, arguments: list[str], details: list[str]) -> str:
    previous_counts = read_event_counts(target)
    run = target.run_benchmark("--phase=run", *arguments)["run"]
    counts = read_event_counts(target) - previous_counts
    formatters = {
        "costs": lambda: format_costs(run, counts),
        "size": lambda: format_size(run, target.fetch_status(), counts),
        "failovers": lambda: format_failovers(target.fetch_status()),
        "conflicts": lambda: f"conflicts {counts['lock_conflicts']}",
        "timeline": lambda: format_timeline(run),
    }
    return " ".join([format_run(run), *(formatters[name]() for name in details)])


def main() -> None:
    options, arguments = parse_arguments()
    with start_system(options, options.system) as target:
        target.run_benchmark("--phase=load", f"--threads={options.threads}", *arguments)
        for description in options.run:
            label, _, text = description.partition(":")
            run_arguments = [*arguments, *shlex.split(text)]
            if "--threads" not in text:
                run_arguments.append(f"--threads={options.threads}")
            if "--duration" not in text and "--rate-schedule" not in text:
                run_arguments.append(f"--duration={options.duration}")
            line = measure_run(target, run_arguments, options.details)
            print(f"{options.label}{label}: {line}", flush=True)
        target.run_benchmark("--phase=audit", f"--threads={options.threads}", *arguments)


if __name__ == "__main__":
    try:
        main()
    except (RuntimeError, OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"measure: {error}")
