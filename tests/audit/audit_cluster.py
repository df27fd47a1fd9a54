"""A cluster directory, controlled only through `pairkv`, cluster.json and signals."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from resp_connection import LOOPBACK

REPAIR_TIMEOUT = 60
PROCESS_KINDS = ("nodes", "controllers", "etcd")
EVENT_PATTERN = re.compile(r'^pairkv_events_total\{event="(\w+)"\} (\S+)$', re.MULTILINE)
LOG_ONLY_PATTERN = re.compile(r"^pairkv_node_log_only_buckets (\S+)$", re.MULTILINE)
Process = dict[str, Any]


class AuditError(Exception):
    """The cluster did not start or recover, or a process exited by itself."""

    promise = "recovery"


class UnequalCopiesError(AuditError):
    promise = "equal_copies"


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


def fetch_metrics(process: Process) -> str:
    url = f"http://{LOOPBACK}:{process['http_port']}/metrics"
    with urllib.request.urlopen(url, timeout=REPAIR_TIMEOUT) as response:
        return response.read().decode()


def has_log_only_bucket(node: Process) -> bool:
    return any(map(float, LOG_ONLY_PATTERN.findall(fetch_metrics(node))))


class Cluster:
    def __init__(self, binary: Path, directory: Path, initial_binary: Path | None = None) -> None:
        self.binary = binary
        self.binaries = [binary, initial_binary] if initial_binary else [binary]
        self.directory = directory
        self.counters_by_pid: dict[int, Counter[str]] = {}

    def format_command(self, *arguments: object) -> list[str]:
        return list(map(str, [self.binary, *arguments, "--dir", self.directory]))

    def run_command(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess:
        command = self.format_command(*arguments)
        result = subprocess.run(command, capture_output=True, text=True, timeout=300)
        if check and result.returncode != 0:
            raise AuditError(f"{command} failed: {result.stdout}{result.stderr}")
        return result

    def list_processes(self, *kinds: str) -> list[Process]:
        manifest = json.loads((self.directory / "cluster.json").read_text())
        return [process for kind in kinds for process in manifest[kind]]

    def list_update_commands(self) -> list[list[str]]:
        """Returns the command of audit_update_client for each binary that has one beside it."""
        seeds = [f"{LOOPBACK}:{node['port']}" for node in self.list_processes("nodes")]
        paths = [binary.with_name("audit_update_client") for binary in self.binaries]
        return [[str(path), *seeds] for path in paths if path == paths[0] or path.exists()]

    def sample_counters(self) -> Counter[str]:
        """Returns the sums over all runs of all processes. Each counts up to its last sample."""
        for process in self.list_processes("nodes", "controllers"):
            samples = EVENT_PATTERN.findall(fetch_metrics(process))
            counters = Counter({name: int(float(value)) for name, value in samples})
            self.counters_by_pid[process["pid"]] = counters
        return sum(self.counters_by_pid.values(), Counter())

    def is_upgraded(self, process: Process) -> bool:
        return self.binary.samefile(f"/proc/{process['pid']}/exe")

    def query_json(self, *arguments: object) -> dict[str, Any]:
        """Returns an empty object if the command prints no result."""
        return json.loads(self.run_command(*arguments, "--json", check=False).stdout or "{}")

    def locate_pair(self, key: str, seed: Process) -> list[Process]:
        """Returns the primary and the backup of `key` in the map of the node `seed`."""
        command = [str(self.binary), "locate", key, "--json", f"--seeds={LOOPBACK}:{seed['port']}"]
        route = json.loads(subprocess.check_output(command, timeout=REPAIR_TIMEOUT))
        nodes = {node["id"]: node for node in self.list_processes("nodes")}
        return [nodes[route["primary"]], nodes[route["backup"]]]

    def export_backup(self, directory: Path, key_prefix: str) -> dict[str, Any]:
        """Returns the values of the newest backup in `directory`."""
        command = [str(self.binary), "backup", "export", "--quiet", f"--from={directory}"]
        lines = subprocess.check_output([*command, f"--prefix={key_prefix}"]).splitlines()
        return {record["key"]: record["value"] for record in map(json.loads, lines)}

    def describe_versions(self) -> str:
        processes = self.list_processes("nodes", "controllers")
        new_count = sum(map(self.is_upgraded, processes))
        version = self.query_json("status")["format_version"]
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

    def has_two_complete_copies(self) -> bool:
        """Raises if two copies differ, even if a later failover would replace one."""
        verification = self.query_json("verify")
        if verification.get("unequal_buckets"):
            raise UnequalCopiesError(f"`pairkv verify` found unequal copies: {verification}")
        if not verification.get("ok"):
            return False
        status = self.query_json("status")
        return bool(status.get("active_controller")) and status["buckets"]["log_only"] == 0

    def wait_for_repair(self, cause: object) -> None:
        """Afterwards any one disk may be lost."""
        try:
            wait_until(self.has_two_complete_copies, f"all copies are complete after {cause}")
        except AuditError as error:
            (self.directory / "failed-status.json").write_text(
                json.dumps(self.query_json("status"))
            )
            error.args = (f"{error}; {self.query_json('verify')}",)
            raise
