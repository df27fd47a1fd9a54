"""The faults of the audit."""

import contextlib
import random
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import large_buckets
from audit_cluster import PROCESS_KINDS, Cluster, Process, has_log_only_bucket
from audit_record import Backup, Fault
from controller_log import ControllerLog
from network_faults import (
    CLIENT_HOST,
    NODE_HOST_PREFIX,
    filter_packets,
    format_partition_rules,
    format_udp_rule,
    is_in_network_namespace,
    limit_packet_rate,
)
from recovery_probe import RecoveryProbe

NETWORK_FAULT_NAMES = ("partition", "udp_fault", "lost_replies", "congestion")
BENCH_FAULT_NAMES = ("congestion", "client_failure")
CONGESTED_PACKETS_PER_SECOND = (15_000, 25_000, 40_000)
# The controller's log lines for the verdict, the first map and the last activation of a failover.
FAILOVER_STEPS = ("node {} failed", "failover of node {} is stored", "of node {} serve again")
FAILOVER_STEP_TIMEOUT = 1
BENCH_ARGUMENTS = (
    "bench",
    "--accounts=20000",
    "--threads=1",
    "--clients=8",
    "--rate=20000",
    "--duration=5",
)


class FaultInjector:
    """Each inject_* method returns the nodes that could not answer their RESP connections."""

    def __init__(self, cluster: Cluster, probe: RecoveryProbe, seed: int) -> None:
        self.cluster = cluster
        self.probe = probe
        self.path_counts: Counter[str] = Counter()
        self.failover_times: dict[str, float] = {}  # Of the current fault.
        self.key_prefix = ""  # Of the current round.
        self.backups: list[Backup] = []  # Of the current round.
        self.random = random.Random(seed)

    @classmethod
    def list_fault_names(cls) -> list[str]:
        prefix = "inject_"
        return [name.removeprefix(prefix) for name in vars(cls) if name.startswith(prefix)]

    def run_fault(self, name: str) -> Fault:
        """Returns once every process runs and every bucket has two complete copies again."""
        self.cluster.check_processes()
        self.cluster.sample_counters()
        start_time = time.monotonic()
        self.failover_times = {}
        nodes = getattr(self, f"inject_{name}")()
        fault = Fault(name, [node["id"] for node in nodes], start_time, time.monotonic())
        self.cluster.wait_for_repair(fault)
        fault.failover_times = self.failover_times
        fault.recovery_times = self.probe.measure_recovery()
        return fault

    def choose_nodes(self, node_count: int) -> list[Process]:
        return self.random.sample(self.cluster.list_processes("nodes"), node_count)

    def choose_pair(self, key: str | None = None) -> list[Process]:
        pair = self.cluster.locate_pair(key or str(self.random.random()), *self.choose_nodes(1))
        return self.random.sample(pair, 2)

    def choose_directions(self) -> list[str]:
        return self.random.sample(["sd", "ds"], self.random.randint(1, 2))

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

    @contextlib.contextmanager
    def lose_disk(self, node: Process) -> Iterator[None]:
        with self.restart_nodes([node]):
            shutil.rmtree(self.get_data_directory(node))
            yield

    def choose_failure(self, node: Process) -> contextlib.AbstractContextManager[None]:
        """Returns a kill, a pause or a partition of `node` that lasts while the body runs."""
        failures = [self.restart_nodes([node]), self.cluster.pause_processes([node])]
        if is_in_network_namespace():
            rules = format_partition_rules(node, None, self.choose_directions(), "tcp, udp")
            failures.append(filter_packets(f"partition{node['id']}", rules))
        return self.random.choice(failures)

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
        self.cluster.wait_for_repair("the snapshot")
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

    def fail_during_failover(self, role: str, loses_disk: bool = False) -> list[Process]:
        """A member of a large bucket fails, and then the node in `role`, before the image arrives.

        `role` is "survivor" or "new_backup". With `loses_disk` that node returns empty. Either
        node may return first.
        """
        key = large_buckets.format_key("", self.random.randrange(large_buckets.LARGE_BUCKET_COUNT))
        base, second = self.choose_pair(key)
        log = ControllerLog(self.cluster)
        with contextlib.ExitStack() as first_failure, contextlib.ExitStack() as second_failure:
            first_failure.enter_context(self.choose_failure(base))
            step = self.random.choice(FAILOVER_STEPS[role == "new_backup" :])
            log.wait_for_text(step.format(base["id"]), FAILOVER_STEP_TIMEOUT)
            # The image starts 200 ms after the failover.
            delay = self.random.choice([0, self.random.uniform(0.01, 0.4)])
            time.sleep(delay)
            if role == "new_backup" or delay:
                others = [each for each in self.cluster.locate_pair(key, second) if each != second]
                if others[0] != base:
                    self.path_counts[f"{role}_failures_before_image"] += has_log_only_bucket(
                        others[0]
                    )
                    second = others[0] if role == "new_backup" else second
            else:
                self.path_counts[f"{role}_failures_at_a_failover_step"] += 1
            second_failure.enter_context(
                self.lose_disk(second) if loses_disk else self.choose_failure(second)
            )
            self.hold_fault()
            self.random.choice([first_failure, second_failure]).close()
            self.hold_fault()
        return [base, second]

    def inject_survivor_failure(self) -> list[Process]:
        return self.fail_during_failover("survivor")

    def inject_survivor_disk_loss(self) -> list[Process]:
        return self.fail_during_failover("survivor", loses_disk=True)

    def inject_new_backup_failure(self) -> list[Process]:
        return self.fail_during_failover("new_backup", loses_disk=self.random.random() < 0.5)

    def inject_cluster_failure_during_failover(self) -> list[Process]:
        """Every node is killed while backups are log-only, and any one of them loses its disk."""
        nodes = self.choose_nodes(len(self.cluster.list_processes("nodes")))
        log = ControllerLog(self.cluster)
        self.cluster.kill_processes(nodes[:1])
        step = self.random.choice(FAILOVER_STEPS)
        log.wait_for_text(step.format(nodes[0]["id"]), FAILOVER_STEP_TIMEOUT)
        time.sleep(self.random.choice([0, self.random.uniform(0.01, 0.4)]))
        self.cluster.kill_processes(nodes[1:])
        shutil.rmtree(self.get_data_directory(self.random.choice(nodes)))
        self.cluster.run_command("cluster", "up")
        return nodes

    def inject_disk_loss_in_early_epoch(self) -> list[Process]:
        """etcd fails before it stores an activation, and then the survivor loses its disk.

        No later controller knows whether the new epoch has served.
        """
        base, survivor = nodes = self.choose_pair()
        log = ControllerLog(self.cluster)
        etcd_members = self.cluster.list_processes("etcd")
        with self.cluster.pause_processes([base]):
            log.wait_for_text(FAILOVER_STEPS[1].format(base["id"]), FAILOVER_STEP_TIMEOUT)
            self.cluster.kill_processes(etcd_members)
            time.sleep(self.random.choice([0.05, 0.15, 0.5]))
            is_activated = log.has_text(FAILOVER_STEPS[2].format(base["id"]))
            self.path_counts["disk_losses_before_activation"] += not is_activated
            controllers = self.cluster.list_processes("controllers")
            self.cluster.kill_processes([survivor, *controllers[: self.random.choice([0, 3])]])
            shutil.rmtree(self.get_data_directory(survivor))
        self.cluster.run_command("cluster", "up")
        return nodes

    def inject_flapping(self) -> list[Process]:
        """The members of a pair pause in turn for about the failure timeout, or much longer."""
        nodes = self.choose_pair()[: self.random.randint(1, 2)]
        for _ in range(self.random.randint(4, 12)):
            with self.cluster.pause_processes([self.random.choice(nodes)]):
                time.sleep(self.random.choice([0.02, 0.04, 0.06, 0.1, 0.3]))
            time.sleep(self.random.choice([0, 0.01, 0.05, 0.3]))
        # One may lose its disk while it, or its partner, is being taken back.
        if self.random.random() < 0.5:
            self.inject_empty_disk([self.random.choice(nodes)])
        return nodes

    def inject_planned_restart(self) -> list[Process]:
        """A node gets SIGTERM, with or without a drain. It must answer what it has started."""
        node = self.choose_pair()[0]
        if is_drained := self.random.random() < 0.5:
            self.cluster.run_command("admin", "drain", node["id"], "--timeout", 5, check=False)
        start_time = time.monotonic()
        with self.restart_nodes([node], signal.SIGTERM):
            self.failover_times = {"stop": time.monotonic() - start_time}
        if is_drained:
            self.cluster.run_command("admin", "undrain", node["id"])
        return [node]

    def inject_failure_during_backup(self) -> list[Process]:
        """A backup that succeeds counts as one read of all the round's lists and accounts."""
        directory = self.cluster.directory / "backups"
        arguments = ("backup", "create", "--to", directory)
        start_time = time.monotonic()
        with ThreadPoolExecutor(1) as pool:
            backup = pool.submit(self.cluster.run_command, *arguments, check=False)
            time.sleep(self.random.uniform(0, 0.1))
            nodes = self.random.choice([self.inject_kill, self.inject_pause, list])()
        is_complete = backup.result().returncode == 0
        self.path_counts["complete_backups" if is_complete else "failed_backups"] += 1
        if is_complete:
            end_time = time.monotonic()
            values = self.cluster.export_backup(directory, f"{self.key_prefix}:")
            self.backups.append(Backup(start_time, end_time, values))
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

    def inject_restart_controllers(self) -> list[Process]:
        """This is the first step of an upgrade."""
        self.cluster.kill_processes(self.cluster.list_processes("controllers"), signal.SIGTERM)
        self.cluster.run_command("cluster", "up")
        return []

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
        # Without TCP alone, open connections continue over UDP until a write is large or lost.
        protocols = self.random.choice(["tcp, udp"] * 3 + ["tcp"])
        rules = format_partition_rules(
            first, second if is_link else None, self.choose_directions(), protocols
        )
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

    def inject_lost_replies(self) -> list[Process]:
        """The node aborts its sockets after 3 s, which leaves their other ends half open."""
        node, other_node = self.choose_nodes(2)
        match = f"ip daddr {{ {CLIENT_HOST}, {NODE_HOST_PREFIX}{other_node['id']} }}"
        # Bare TCP acknowledgements pass, so a client's own kernel sees no fault.
        rules = [
            f"{match} udp sport {node['port']} drop;",
            f"{match} tcp sport {node['port']} tcp flags & psh == psh drop;",
        ]
        time.sleep(4.1)  # The probe's idle libraries then refresh a link before they use it.
        with filter_packets("lost_replies", rules):
            end_time = time.monotonic() + 4.5
            self.probe.send_library_reads()
            time.sleep(max(0, end_time - time.monotonic()))
        return []

    @contextlib.contextmanager
    def load_bench_accounts(self) -> Iterator[Cluster]:
        """Yields the cluster with one of its binaries, and then checks the ledger."""
        bench = Cluster(self.random.choice(self.cluster.binaries), self.cluster.directory)
        self.cluster.run_command(*BENCH_ARGUMENTS, "--phase=load", "--overwrite")
        yield bench
        self.cluster.wait_for_repair("`bench`")
        bench.run_command(*BENCH_ARGUMENTS, "--phase=audit")

    def inject_congestion(self) -> list[Process]:
        """`pairkv bench` overloads a rate limit and checks its own answers. A node may fail."""
        rate = self.random.choice(CONGESTED_PACKETS_PER_SECOND)
        with (
            self.load_bench_accounts() as bench,
            limit_packet_rate(self.cluster.list_processes("nodes"), rate),
            ThreadPoolExecutor(1) as pool,
        ):
            load = pool.submit(bench.run_command, *BENCH_ARGUMENTS, "--phase=run")
            time.sleep(4)
            nodes = self.random.choice([self.inject_kill, self.inject_pause, list])()
            output = load.result().stdout
        self.path_counts["refused_bench_calls"] += int(re.findall(r"unavailable (\d+)", output)[-1])
        return nodes

    def inject_client_failure(self) -> list[Process]:
        """A client stops amid hundreds of trades, whose locks then get no waiter."""
        with (
            self.load_bench_accounts() as bench,
            subprocess.Popen(
                bench.format_command(*BENCH_ARGUMENTS, "--phase=run", "--reads=0", "--quiet"),
                stdout=subprocess.DEVNULL,
            ) as client,
        ):
            try:
                time.sleep(self.random.uniform(0.5, 1))
                client.send_signal(self.random.choice([signal.SIGKILL, signal.SIGSTOP]))
                time.sleep(0.2)  # Its last requests take their locks.
                self.failover_times = self.probe.measure_recovery()
            finally:
                client.kill()
        return []

    def inject_slow_node(self) -> list[Process]:
        """The controller excludes it, also beyond its restart."""
        nodes = self.choose_nodes(self.random.randint(1, 2))
        for _ in range(self.random.randint(10, 60)):
            with self.cluster.pause_processes(nodes[:1]):
                time.sleep(0.06)
            time.sleep(0.001)
        # Another node may fail while the evacuation still runs.
        with self.restart_nodes(nodes):
            return nodes

    def inject_failure_after_stalls(self) -> list[Process]:
        """A node stays away until all clients are served. With 12 nodes, that is in an overload."""
        nodes = self.choose_nodes(4)
        for node in nodes[1:]:
            with self.cluster.pause_processes([node]):
                time.sleep(0.7)
        self.cluster.wait_for_repair("the stalls")
        with self.choose_failure(nodes[0]):
            self.failover_times = self.probe.measure_recovery(failed_node_id=nodes[0]["id"])
        return nodes
