"""Runs the main job on nodes that are pinned to cores, in a private network namespace."""

import argparse
import contextlib
import json
import os
import random
import subprocess
import sys
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from systems import DEFAULT_BINARY, Report, Target, start_pairkv

ACCOUNTS_PER_NODE = 500_000
SKEW = 0.4  # With this skew no player is as busy as a guild bank.
NAMESPACE_VARIABLE = "PAIRKV_BENCH_NAMESPACE"


def parse_cores(text: str) -> list[int]:
    """Converts a list such as "0-3,8" to core numbers."""
    bounds = [[int(number) for number in part.split("-")] for part in text.split(",")]
    return [core for bound in bounds for core in range(bound[0], bound[-1] + 1)]


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--node-cores", type=parse_cores, default="0-7", help="used in turn")
    parser.add_argument("--control-cores", type=parse_cores, default="8-9")
    parser.add_argument("--load-cores", type=parse_cores, default="10-31")
    parser.add_argument("--accounts", type=int, help=f"default: {ACCOUNTS_PER_NODE} for each node")
    parser.add_argument("--clients", type=int, default=1000)
    parser.add_argument("--threads", type=int, default=100, help="load threads")
    parser.add_argument("--data-directory", type=Path, help="parent of the temporary data")
    parser.add_argument("--node-flag", action="append", default=[], help="of `pairkv node`")
    parser.epilog = "Other arguments are passed to `pairkv bench`."
    parser.allow_abbrev = False


def enter_network_namespace() -> None:
    """Restarts this script in a namespace whose loopback has the MTU of an ordinary network."""
    if NAMESPACE_VARIABLE not in os.environ:
        flags = "-n" if os.geteuid() == 0 else "-rn"
        command = ["unshare", flags, sys.executable, *sys.argv]
        os.execvpe(command[0], command, {**os.environ, NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)


def pin_process(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        # A thread may have ended, and the kernel's I/O workers refuse an affinity.
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread.name), cores)


@dataclass(frozen=True)
class PinnedCluster:
    options: argparse.Namespace
    target: Target
    directory: Path

    def read_manifest(self) -> Report:
        manifest: Report = json.loads((self.directory / "cluster.json").read_text())
        return manifest

    def count_failovers(self) -> int:
        status = Target(self.target.binary, ["--dir", str(self.directory)]).fetch_status()
        return int(status["failover_count"])

    def pin_processes(self) -> None:
        manifest, cores = self.read_manifest(), self.options.node_cores
        for record in manifest["etcd"] + manifest["controllers"]:
            pin_process(record["pid"], self.options.control_cores)
        for index, record in enumerate(manifest["nodes"]):
            pin_process(record["pid"], [cores[index % len(cores)]])

    def pin_restarted_nodes(self, stop: threading.Event) -> None:
        """Until `stop` is set. A node that `--faults` restarts inherits the load's cores."""
        pinned_nodes = self.read_manifest()["nodes"]
        while not stop.wait(0.1):
            with contextlib.suppress(OSError):  # A killed node has no threads to list.
                if (nodes := self.read_manifest()["nodes"]) != pinned_nodes:
                    self.pin_processes()
                    pinned_nodes = nodes

    def run_load(self, *arguments: object) -> Report:
        """Returns the `run` part of the report of a run with a new seed."""
        clients = [f"--clients={self.options.clients}", f"--threads={self.options.threads}"]
        seed = f"--seed={random.randrange(1 << 30)}"
        stop = threading.Event()
        threading.Thread(target=self.pin_restarted_nodes, args=[stop], daemon=True).start()
        try:
            report = self.target.run_benchmark("--phase=run", seed, *clients, *arguments)
        finally:
            stop.set()
        run: Report = report["run"]
        return run


@contextlib.contextmanager
def start_pinned_cluster(
    options: argparse.Namespace, bench_arguments: list[str]
) -> Iterator[PinnedCluster]:
    """Loads the accounts first and audits them last. This process stays on the load's cores."""
    enter_network_namespace()
    node_flags = ["--source-host=127.1.0.{id}", *options.node_flag]
    options.cluster_flag = [f"--node-flag={flag}" for flag in node_flags]
    options.base_port = 18400
    os.sched_setaffinity(0, options.node_cores + options.control_cores)
    with start_pairkv(options) as target:
        account_count = options.accounts or ACCOUNTS_PER_NODE * options.nodes
        workload = [f"--accounts={account_count}", f"--skew={SKEW}", *bench_arguments]
        directory = Path(target.arguments[target.arguments.index("--dir") + 1])
        target = Target(target.binary, [*target.arguments, *workload])
        cluster = PinnedCluster(options, target, directory)
        cluster.pin_processes()
        os.sched_setaffinity(0, options.load_cores)
        threads = f"--threads={min(16, len(options.load_cores))}"
        target.run_benchmark("--phase=load", threads)
        yield cluster
        target.run_benchmark("--phase=audit", threads)
