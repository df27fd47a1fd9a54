"""A cluster directory, controlled only through `pairkv`, cluster.json, signals and nftables."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from audit_record import Fault
from resp_connection import LOOPBACK

REPAIR_TIMEOUT = 60
NETWORK_FAULT_NAMES = ("partition", "udp_fault")
PROCESS_KINDS = ("nodes", "controllers", "etcd")
EVENT_PATTERN = re.compile(r'^pairkv_events_total\{event="(\w+)"\} (\S+)$', re.MULTILINE)
Process = dict[str, Any]


class AuditError(Exception):
    """The cluster did not start or recover, or a process exited by itself."""


def wait_until(predicate: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + REPAIR_TIMEOUT
    while not predicate():
        if time.monotonic() > deadline:
            raise AuditError(f"timeout of {REPAIR_TIMEOUT} s while waiting until {description}")
        time.sleep(0.05)


def is_thread_running(directory: Path) -> bool:
    try:
        return (directory / "stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


def is_running(process: Process) -> bool:
    try:
        # A process keeps its ports until its last thread has exited.
        return any(map(is_thread_running, Path(f"/proc/{process['pid']}/task").iterdir()))
    except OSError:
        return False


def is_private_network_namespace() -> bool:
    return [name for _, name in socket.if_nameindex()] == ["lo"] and "AUDIT_NAMESPACE" in os.environ


@contextlib.contextmanager
def filter_packets(table_name: str, rules: list[str]) -> Iterator[None]:
    """Applies the nftables `rules` to incoming packets while the body runs."""
    if not is_private_network_namespace():
        raise AuditError("a network fault needs the network namespace that --partitions creates")
    chain = f"chain input {{ type filter hook input priority 0; {' '.join(rules)} }};"
    subprocess.run(["nft", f"table ip {table_name} {{ {chain} }}"], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", f"delete table ip {table_name}"], check=True)


def format_udp_rule(percent: float, action: str = "drop") -> str:
    return f"meta l4proto udp numgen random mod 10000 <= {round(percent * 100) - 1} {action};"


class Cluster:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.counters_by_pid: dict[int, Counter[str]] = {}

    def run_command(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess:
        command = list(map(str, [self.binary, *arguments, "--dir", self.directory]))
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        if check and result.returncode != 0:
            raise AuditError(f"{command} failed: {result.stdout}{result.stderr}")
        return result

    def list_processes(self, *kinds: str) -> list[Process]:
        manifest = json.loads((self.directory / "cluster.json").read_text())
        return [process for kind in kinds for process in manifest[kind]]

    def sample_counters(self) -> Counter[str]:
        """Returns the sums over all runs of all nodes. Each run counts up to its last sample."""
        for node in self.list_processes("nodes"):
            url = f"http://{LOOPBACK}:{node['http_port']}/metrics"
            with urllib.request.urlopen(url, timeout=REPAIR_TIMEOUT) as response:
                samples = EVENT_PATTERN.findall(response.read().decode())
            counters = Counter({name: int(float(value)) for name, value in samples})
            self.counters_by_pid[node["pid"]] = counters
        return sum(self.counters_by_pid.values(), Counter())

    def describe_versions(self) -> str:
        processes = self.list_processes("nodes", "controllers")
        new_count = sum(self.binary.samefile(f"/proc/{each['pid']}/exe") for each in processes)
        version = json.loads(self.run_command("status", "--json", check=False).stdout)[
            "format_version"
        ]
        return f"{new_count} of {len(processes)} processes are new; format version {version}"

    def kill_processes(self, processes: list[Process], signal_number: int = signal.SIGKILL) -> None:
        for process in processes:
            os.kill(process["pid"], signal_number)
        wait_until(lambda: not any(map(is_running, processes)), "the killed processes exit")

    @contextlib.contextmanager
    def pause_processes(self, processes: list[Process]) -> Iterator[None]:
        for process in processes:
            os.kill(process["pid"], signal.SIGSTOP)
        try:
            yield
        finally:
            for process in processes:
                os.kill(process["pid"], signal.SIGCONT)

    def check_processes(self) -> None:
        for process in self.list_processes(*PROCESS_KINDS):
            if not is_running(process):
                raise AuditError(f"a process exited by itself: {process}")

    def verify_copies(self) -> int:
        """Returns the exit code of `pairkv verify`."""
        return self.run_command("verify", check=False).returncode


class FaultInjector:
    """Each inject_* method returns the nodes that could not answer their RESP connections."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.random = random.Random(seed)

    @classmethod
    def list_fault_names(cls) -> list[str]:
        prefix = "inject_"
        return [name.removeprefix(prefix) for name in vars(cls) if name.startswith(prefix)]

    def run_fault(self, name: str) -> Fault:
        """Returns once every process runs and every bucket has two copies again."""
        self.cluster.check_processes()
        self.cluster.sample_counters()
        start_time = time.monotonic()
        nodes = getattr(self, f"inject_{name}")()
        fault = Fault(name, [node["id"] for node in nodes], start_time, time.monotonic())
        wait_until(lambda: self.cluster.verify_copies() == 0, f"`verify` passes after {fault}")
        return fault

    def choose_nodes(self, node_count: int) -> list[Process]:
        return self.random.sample(self.cluster.list_processes("nodes"), node_count)

    def choose_pair(self) -> list[Process]:
        route = json.loads(
            self.cluster.run_command("locate", self.random.random(), "--json").stdout
        )
        member_ids = self.random.sample([route["primary"], route["backup"]], 2)
        nodes = {node["id"]: node for node in self.cluster.list_processes("nodes")}
        return [nodes[member_id] for member_id in member_ids]

    def hold_fault(self) -> None:
        time.sleep(self.random.choice([0, 0.1, 0.3, 1, 2, 4]))

    @contextlib.contextmanager
    def restart_nodes(
        self, nodes: list[Process], signal_number: int = signal.SIGKILL
    ) -> Iterator[None]:
        """The body runs while `nodes` are down."""
        self.cluster.kill_processes(nodes, signal_number)
        yield
        for node in nodes:
            self.hold_fault()
            self.cluster.run_command("cluster", "start-node", node["id"])

    def get_data_directory(self, node: Process) -> Path:
        return self.cluster.directory / node["data_dir"]

    def inject_kill(self) -> list[Process]:
        with self.restart_nodes(nodes := self.choose_nodes(1)):
            return nodes

    def inject_pause(self) -> list[Process]:
        with self.cluster.pause_processes(nodes := self.choose_nodes(1)):
            self.hold_fault()
        return nodes

    def inject_empty_disk(self, nodes: list[Process] | None = None) -> list[Process]:
        with self.restart_nodes(nodes := nodes or self.choose_nodes(1)):
            shutil.rmtree(self.get_data_directory(nodes[0]))
        return nodes

    def inject_old_disk(self, nodes: list[Process] | None = None) -> list[Process]:
        nodes = nodes or self.choose_nodes(1)
        data_directory = self.get_data_directory(nodes[0])
        snapshot_directory = self.cluster.directory / "snapshot"
        with self.cluster.pause_processes(nodes[:1]):
            time.sleep(0.02)  # Lets a rename that is in progress complete.
            shutil.copytree(data_directory, snapshot_directory)
        self.hold_fault()
        wait_until(lambda: self.cluster.verify_copies() == 0, "`verify` passes after the snapshot")
        with self.restart_nodes(nodes):
            shutil.rmtree(data_directory)
            snapshot_directory.rename(data_directory)
        return nodes

    def inject_corrupt_disk(self, nodes: list[Process] | None = None) -> list[Process]:
        with self.restart_nodes(nodes := nodes or self.choose_nodes(1)):
            for path in self.get_data_directory(nodes[0]).glob("*.wal"):
                with path.open("r+b") as segment:
                    segment.seek(self.random.randrange(16) * 4096)
                    segment.write(self.random.randbytes(4096))
        return nodes

    def inject_kill_pair(self) -> list[Process]:
        with self.restart_nodes(nodes := self.choose_pair()):
            return nodes

    def inject_pause_pair(self) -> list[Process]:
        with self.cluster.pause_processes(nodes := self.choose_pair()):
            time.sleep(4)
        return nodes

    def inject_pair_with_empty_disk(self) -> list[Process]:
        return self.inject_empty_disk(self.choose_pair())

    def inject_pair_with_old_disk(self) -> list[Process]:
        return self.inject_old_disk(self.choose_pair())

    def inject_pair_with_corrupt_disk(self) -> list[Process]:
        return self.inject_corrupt_disk(self.choose_pair())

    def inject_pair_with_copied_disk(self) -> list[Process]:
        """A copy made after a clean stop is intact, so the other disk is not needed."""
        with self.restart_nodes(nodes := self.choose_pair(), signal.SIGTERM):
            data_directory = self.get_data_directory(nodes[0])
            copy_directory = shutil.copytree(data_directory, self.cluster.directory / "copy")
            for node in nodes:
                shutil.rmtree(self.get_data_directory(node))
            copy_directory.rename(data_directory)
        return nodes

    def inject_kill_during_failover(self) -> list[Process]:
        nodes = self.choose_nodes(2)
        with self.restart_nodes(nodes[:1]):
            time.sleep(self.random.uniform(0, 0.1))
            with self.restart_nodes(nodes[1:]):
                return nodes

    def inject_kill_during_drain(self) -> list[Process]:
        """The killed node may be the drained one, or a source or a target of the moves."""
        (drained,) = self.choose_nodes(1)
        # The drain continues after the command's timeout.
        self.cluster.run_command("admin", "drain", drained["id"], "--timeout", 1, check=False)
        nodes = self.inject_kill()
        self.cluster.run_command("admin", "undrain", drained["id"])
        return nodes

    def inject_kill_cluster(self) -> list[Process]:
        self.cluster.kill_processes(self.cluster.list_processes(*PROCESS_KINDS))
        self.cluster.run_command("cluster", "up")
        return self.cluster.list_processes("nodes")

    def inject_kill_control_plane(self) -> list[Process]:
        processes = self.cluster.list_processes("controllers", "etcd")
        nodes = self.choose_nodes(self.random.randint(0, 1))
        self.cluster.kill_processes(
            self.random.sample(processes, self.random.randint(2, 6)) + nodes
        )
        self.hold_fault()
        self.cluster.run_command("cluster", "up")
        return nodes

    def inject_pause_control_plane(self) -> list[Process]:
        processes = self.cluster.list_processes("controllers", "etcd")
        nodes = self.choose_nodes(1)
        with self.cluster.pause_processes(self.random.sample(processes, self.random.randint(2, 6))):
            with self.cluster.pause_processes(nodes):
                self.hold_fault()
            self.hold_fault()
        return nodes

    def inject_partition(self) -> list[Process]:
        """Drops native traffic of one node, or between two. RESP clients still reach them."""
        first, second = self.choose_nodes(2)
        is_link = self.random.random() < 0.5
        directions = [("s", "d"), ("d", "s")]
        # Without TCP alone, open connections continue over UDP until a write is large or lost.
        protocols = self.random.choice(["tcp, udp"] * 3 + ["tcp"])

        def format_matches(node: Process, end: str) -> list[str]:
            protocol_match = f"meta l4proto {{ {protocols} }}"
            address_match = f"ip {end}addr 127.1.0.{node['id']}"
            return [
                f"{protocol_match} {address_match}",
                f"{protocol_match} th {end}port {node['port']}",
            ]

        rules = [
            f"{match} {other_match} drop;"
            for end, other_end in self.random.sample(directions, self.random.randint(1, 2))
            for match in format_matches(first, end)
            for other_match in (format_matches(second, other_end) if is_link else [""])
        ]
        with filter_packets("partition", rules):
            time.sleep(self.random.uniform(0.2, 5))
        return []

    def inject_udp_fault(self) -> list[Process]:
        """Drops or repeats datagrams while TCP works. A node may fail meanwhile."""
        (node,) = self.choose_nodes(1)
        rule = self.random.choice(
            [
                format_udp_rule(self.random.choice([1, 10, 100])),
                format_udp_rule(30, "dup to ip daddr device lo"),
                f"udp {self.random.choice('sd')}port {node['port']} drop;",
                "udp length > 200 drop;",
            ]
        )
        with filter_packets("udp_fault", [rule]):
            time.sleep(self.random.uniform(0, 1))
            return self.random.choice([self.inject_kill, self.inject_pause, list])()
