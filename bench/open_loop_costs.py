#!/usr/bin/env python3
"""Prints what the servers spend on one operation of the main job, at a fixed offered rate.

Every client has its own thread and event loop. A line has, for each operation, the servers' CPU
time in us, the packets that they send and receive, their wakeups, loop iterations and syncs; then
the p50/p99 latency of reads and of trades in ms. Run it as root in a private network namespace:

    unshare -n sh -c 'ip link set lo up mtu 1500; bench/open_loop_costs.py --rates 1500 7500'
"""

import argparse
import json
import re
import socket
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from systems import Report, Target, add_single_system_arguments, start_system

OPERATIONS_PER_CLIENT_SECOND = 300  # As in the main job.
WARM_UP_SECONDS = 4
ETHERNET_HEADER_BYTES = 14
UDP_HEADER_BYTES = 8
SEGMENT_HEADER = struct.Struct("<QQQIBBBB")  # See src/runtime/segment_header.h.
FRAME_HEADER = struct.Struct("<IB")
MESSAGE_TYPE_HEADER = Path(__file__).resolve().parent.parent / "src/protocol/message_type.h"


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__)
    add_single_system_arguments(parser)
    parser.add_argument("--rates", type=int, nargs="+", default=[1500], help="ops/s per node")
    parser.add_argument("--by-kind", action="store_true", help="also sample the packets' messages")
    parser.add_argument("--perf", help="arguments of `perf` to run on the servers, as one string")
    return parser.parse_known_args()


def list_server_pids(target: Target) -> list[int]:
    if "--server-pids" in target.arguments:
        return [int(pid) for pid in target.arguments[-1].split(",")]
    manifest = json.loads(Path(target.arguments[1], "cluster.json").read_text())
    return [node["pid"] for node in manifest["nodes"]]


def read_counts(target: Target, pids: list[int]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for node in target.fetch_status().get("nodes", []):
        counts.update(node.get("counters", {}))
    counts["time_ns"] = time.monotonic_ns()
    for pid in pids:
        # The ID of the process's CPU clock, as clock_getcpuclockid computes it.
        counts["cpu_ns"] += time.clock_gettime_ns(~pid << 3 | 2)
        for status in Path(f"/proc/{pid}/task").glob("*/status"):
            for count in re.findall(r"^voluntary_ctxt_switches:\s*(\d+)", status.read_text(), re.M):
                counts["wakeups"] += int(count)
    sockets = subprocess.run(["ss", "-tinpHO"], capture_output=True, text=True, check=True).stdout
    for pid, sent, received in re.findall(r"pid=(\d+).* segs_out:(\d+) segs_in:(\d+)", sockets):
        if int(pid) in pids:
            counts.update(segments_sent=int(sent), segments_received=int(received))
    return counts


def list_frame_types(datagram: bytes) -> Iterator[int]:
    """Yields the type of each frame, and nothing of a segment that starts inside a frame."""
    while len(datagram) >= SEGMENT_HEADER.size:
        end = SEGMENT_HEADER.size + SEGMENT_HEADER.unpack_from(datagram)[3]
        frames, datagram = datagram[SEGMENT_HEADER.size : end], datagram[end:]
        while len(frames) >= FRAME_HEADER.size:
            payload_bytes, frame_type = FRAME_HEADER.unpack_from(frames)
            if payload_bytes > 1 << 16:
                break
            yield frame_type
            frames = frames[FRAME_HEADER.size + payload_bytes :]


def sample_packet_kinds(duration: float) -> Counter[str]:
    """Returns the loopback packets per second, by the set of message types in each."""
    names = re.findall(r"k(\w+) = (\d+)", MESSAGE_TYPE_HEADER.read_text())
    name_by_type = {int(number): name for name, number in names}
    packet_path = Path("/proc/net/dev")

    def read_packet_count() -> int:
        return int(packet_path.read_text().split("lo:")[1].split()[1])

    kinds: Counter[str] = Counter()
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as capture:
        capture.bind(("lo", 0x0800))
        first_count, deadline = read_packet_count(), time.monotonic() + duration
        while time.monotonic() < deadline:
            packet = capture.recv(65536)[ETHERNET_HEADER_BYTES:]
            payload = packet[(packet[0] & 15) * 4 :]
            if packet[9] == socket.IPPROTO_TCP:
                kinds["TCP data" if len(payload) > (payload[12] >> 4) * 4 else "TCP ack"] += 1
                continue
            types = set(list_frame_types(payload[UDP_HEADER_BYTES:]))
            is_empty = len(payload) == UDP_HEADER_BYTES + SEGMENT_HEADER.size
            kind = "+".join(name_by_type.get(number, "?") for number in sorted(types))
            kinds[kind or ("UDP ack" if is_empty else "continuation")] += 1
        scale = (read_packet_count() - first_count) / kinds.total() / duration
    return Counter({kind: round(count * scale) for kind, count in kinds.items()})


def format_costs(counts: Counter[str], run: Report) -> str:
    operation_count = run["throughput"] * counts["time_ns"] / 1e9
    totals = {
        "out": counts["datagrams_sent"] + counts["segments_sent"],
        "in": counts["datagrams_received"] + counts["segments_received"],
        "tcp": counts["segments_sent"] + counts["segments_received"],
        "wakeups": counts["wakeups"],
        "polls": counts["event_loop_iterations"],
        "syncs": counts["log_writes"],
    }
    fields = [f"{run['throughput']:.0f}/s", f"cpu {counts['cpu_ns'] / 1000 / operation_count:.0f}"]
    fields += [f"{name} {total / operation_count:.2f}" for name, total in totals.items()]
    for name in ("reads", "trades"):
        latency = run["latency"][name]
        fields.append(f"{name[0]} {latency['p50_ms']:.1f}/{latency['p99_ms']:.1f}")
    return " ".join(fields)


def measure_rate(options: argparse.Namespace, target: Target, rate: int, extra: list[str]) -> None:
    pids = list_server_pids(target)
    client_count = rate // OPERATIONS_PER_CLIENT_SECOND
    run_duration = options.duration * (1 + options.by_kind + bool(options.perf)) + 1
    arguments = [f"--rate={rate}", f"--clients={client_count}", f"--threads={client_count}"]
    arguments += [f"--warm-up={WARM_UP_SECONDS}", f"--duration={run_duration}", *extra]
    with ThreadPoolExecutor() as executor:
        result = executor.submit(target.run_benchmark, "--phase=run", *arguments)
        time.sleep(WARM_UP_SECONDS)
        first_counts = read_counts(target, pids)
        time.sleep(options.duration)
        counts = read_counts(target, pids) - first_counts
        kinds = sample_packet_kinds(options.duration) if options.by_kind else Counter()
        if options.perf:
            command = ["perf", *options.perf.split(), "-p", ",".join(map(str, pids))]
            subprocess.run([*command, "sleep", str(options.duration)], check=True)
        print(options.label, format_costs(counts, result.result()["run"]), flush=True)
    for kind, packet_rate in kinds.most_common():
        if packet_rate >= rate / 200:
            print(f"  {packet_rate / rate:.2f} {kind}")


def main() -> None:
    options, extra = parse_arguments()
    with start_system(options, options.system) as target:
        target.run_benchmark("--phase=load", f"--threads={options.threads}", *extra)
        for node_rate in options.rates:
            measure_rate(options, target, node_rate * options.nodes, extra)
        target.run_benchmark("--phase=audit", f"--threads={options.threads}", *extra)


if __name__ == "__main__":
    main()
