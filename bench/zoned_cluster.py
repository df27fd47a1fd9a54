"""A cluster in three zones on loopback, for faults of whole zones.

Zone z uses 127.(10+z).0.0/16, and has one etcd member and one controller. Clients use 127.0.0.1.
"""

import contextlib
import json
import os
import subprocess
import time
import urllib.request
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from systems import Report, Target

ZONES = range(3)
# etcd's members and its clients dial from 127.0.0.1, so their group ID selects those connections.
ETCD_GROUP_ID = 5000
CONTROLLER_GROUP_ID = 6000
ELECTION_TIMEOUT_MS = 150  # As in the etcd configuration that `pairkv cluster up` writes.


def get_subnet(zone: int) -> str:
    return f"127.{10 + zone % 3}.0.0/16"


def get_etcd_host(zone: int) -> str:
    return f"127.{10 + zone}.0.1"


def get_controller_host(zone: int) -> str:
    return f"127.{10 + zone}.0.2"


def get_node_host(node: int) -> str:
    return f"127.{10 + node % 3}.{1 + node // 250}.{1 + node % 250}"


def fetch_page(url: str, body: Report | None = None) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, None if body is None else json.dumps(body).encode(), 5) as response:
        return str(response.read().decode())


def fetch_metrics(address: str) -> dict[str, float]:
    """Returns no metrics if nothing answers at `address`. A counter's name is its event."""
    metrics = {}
    with contextlib.suppress(OSError):
        for line in fetch_page(f"http://{address}/metrics").splitlines():
            if line and not line.startswith("#"):
                name, value = line.removeprefix("pairkv_").rsplit(" ", 1)
                name = name.removeprefix('events_total{event="').removesuffix('"}')
                metrics[name] = float(value)
    return metrics


def wait_until(condition: Callable[[], object], timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a condition was false for {timeout_seconds} s")
        time.sleep(0.05)


def set_drop_rules(input_matches: Sequence[str] = (), output_matches: Sequence[str] = ()) -> None:
    """Replaces all earlier rules at one instant."""
    script = "add table ip faults\nflush table ip faults\n"
    for hook, matches in ("input", input_matches), ("output", output_matches):
        script += f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}\n"
        script += "".join(f"add rule ip faults {hook} {match} drop\n" for match in matches)
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


@dataclass
class ZonedCluster:
    binary: Path
    directory: Path
    memory_limits: Sequence[str]  # One for each node.
    bucket_count: int
    node_flags: Sequence[str] = ()
    node_environments: dict[int, dict[str, str]] = field(default_factory=dict)
    has_zone_labels: bool = True
    election_timeout_ms: int = ELECTION_TIMEOUT_MS
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    def list_nodes(self, zone: int | None = None) -> list[int]:
        return [node for node in range(len(self.memory_limits)) if zone in (None, node % 3)]

    def get_target(self) -> Target:
        seeds = ",".join(f"{get_node_host(node)}:7412" for node in self.list_nodes()[:6])
        return Target(self.binary, ["--seeds", seeds])

    def start_process(self, name: str, command: Sequence[object], group_id: int = 0) -> None:
        node = int(name.split("-")[1]) if name.startswith("node-") else -1
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [str(argument) for argument in command],
                stdout=log,
                stderr=log,
                group=group_id,
                env={**os.environ, **self.node_environments.get(node, {})},
            )

    def start_zone(self, zone: int) -> None:
        url = f"http://{get_etcd_host(zone)}"
        members = ",".join(f"e{other}=http://{get_etcd_host(other)}:2380" for other in ZONES)
        command: list[object] = ["etcd", f"--name=e{zone}", f"--initial-cluster={members}"]
        command += [f"--data-dir={self.directory}/etcd-{zone}", "--pre-vote"]
        command += [f"--election-timeout={self.election_timeout_ms}"]
        command += [f"--heartbeat-interval={self.election_timeout_ms // 10}"]
        command += [f"--listen-client-urls={url}:2379", f"--advertise-client-urls={url}:2379"]
        command += [f"--listen-peer-urls={url}:2380", f"--initial-advertise-peer-urls={url}:2380"]
        self.start_process(f"etcd-{zone}", command, ETCD_GROUP_ID + zone)

        host = get_controller_host(zone)
        command = [self.binary, "controller", f"--buckets={self.bucket_count}"]
        command += ["--etcd=" + ",".join(f"{get_etcd_host(other)}:2379" for other in ZONES)]
        command += [f"--listen-address={host}:7402", f"--http-address={host}:7403"]
        command += [f"--source-host={host}", f"--initial-nodes={len(self.memory_limits)}"]
        self.start_process(f"controller-{zone}", command, CONTROLLER_GROUP_ID + zone)

        controllers = ",".join(f"{get_controller_host(other)}:7402" for other in ZONES)
        for node in self.list_nodes(zone):
            host = get_node_host(node)
            command = [self.binary, "node", f"--id={node}", f"--controllers={controllers}"]
            command += [f"--data-dir={self.directory}/node-{node}", f"--host-label=host-{node}"]
            command += [f"--listen-address={host}:7412", f"--resp-address={host}:7413"]
            command += [f"--http-address={host}:7414", f"--source-host={host}", *self.node_flags]
            command += [f"--max-memory-bytes={self.memory_limits[node]}"]
            command += [f"--zone=zone-{zone}"] if self.has_zone_labels else []
            self.start_process(f"node-{node}", command)

    def kill_zone(self, zone: int) -> None:
        names = [f"etcd-{zone}", f"controller-{zone}"]
        names += [f"node-{node}" for node in self.list_nodes(zone)]
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def wait_until_balanced(self) -> None:
        command = [str(self.binary), "admin", "wait-balanced", *self.get_target().arguments]
        wait_until(lambda: subprocess.run(command, capture_output=True).returncode == 0)

    def fetch_controller_metrics(self) -> list[dict[str, float]]:
        return [fetch_metrics(f"{get_controller_host(zone)}:7403") for zone in ZONES]

    def find_active_zone(self) -> int:
        metrics = self.fetch_controller_metrics()
        return next(zone for zone in ZONES if metrics[zone].get("controller_active"))

    def move_etcd_leader(self, zone: int) -> None:
        urls = [f"http://{get_etcd_host(other)}:2379/v3/maintenance" for other in ZONES]
        statuses = [json.loads(fetch_page(f"{url}/status", {})) for url in urls]
        member_ids = [status["header"]["member_id"] for status in statuses]
        leader_url = urls[member_ids.index(statuses[0]["leader"])]
        fetch_page(f"{leader_url}/transfer-leadership", {"targetID": member_ids[zone % 3]})

    def cut_off_zone(self, zone: int, reaches_etcd: bool = False) -> None:
        subnet = get_subnet(zone)
        group_ids = [ETCD_GROUP_ID] if reaches_etcd else [ETCD_GROUP_ID, CONTROLLER_GROUP_ID]
        set_drop_rules(
            [f"ip saddr {subnet} ip daddr != {subnet}", f"ip saddr != {subnet} ip daddr {subnet}"],
            [f"meta skgid {base + zone % 3} ip daddr != {subnet}" for base in group_ids],
        )
