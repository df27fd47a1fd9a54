#!/usr/bin/python3
"""Audits the promises of docs/guarantees.md through RESP, while faults occur under load.

Exits with 0 only if every check held. After a failure the directory keeps the logs, and the
record of the failed round as failed-record.json.
"""

import argparse
import contextlib
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import large_buckets
from audit_cluster import AuditError, Cluster, wait_until
from audit_load import run_sessions
from audit_record import INITIAL_BALANCE, LIST_WORKLOADS, Fault, Outcome, Record, Violation
from audit_session import LoadOptions, list_account_keys
from fault_injector import BENCH_FAULT_NAMES, NETWORK_FAULT_NAMES, FaultInjector
from key_counts import count_key_queries
from network_faults import (
    assign_node_hosts,
    enter_network_namespace,
    filter_packets,
    format_udp_rule,
    is_in_network_namespace,
)
from promise_checks import find_violations
from recovery_probe import RecoveryProbe
from resp_connection import Command, Reply, RespConnection

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/release/bin/pairkv"
ROUND_DURATION = 30
LOAD_PROCESS_COUNT = 2
KEYS_PER_CALL = 200
# The processes' counters that show which paths a run has reached.
PATH_COUNTERS = (
    "client_one_round_commits",
    "client_one_round_resolves",
    "one_round_recovered_commits",
    "one_round_recovered_aborts",
    "prepares_fenced",
    "lock_conflicts",
    "provisional_reads",
    "speculative_grants",
    "votes_from_partial_votes",
    "speculative_reads",
    "queue_waits",
    "batched_reads",
    "datagrams_received",
    "datagram_fallbacks",
    "peer_channel_merges",
    "log_segments_reused",
    "client_confirmations_abandoned",
    "client_second_pass_reads",
    "client_read_validation_failures",
    "client_locking_reads",
    "resp_merge_splits",
    "unlocked_read_validations",
    "unlocked_reads_changed",
    "log_compaction_images",
    "log_staged_images",
    "log_staged_batches_abandoned",
    "move_images_sent",
    "partial_images_cancelled",
    "copies_interrupted",
    "log_only_copies",
    "early_epochs",
    "copy_suffixes_sent",
    "copy_suffixes_refused",
    "copies_rolled_back",
    "suffixes_merged",
    "suffixes_not_merged",
    "epochs_of_restarted_backups",
    "controller_returns",
    "controller_restarted_sources",
    "controller_cut_links",
    "speculative_values_committed",
    "client_queued_retries",
    "client_token_groups",
    "client_token_group_reads",
    "client_token_replays",
    "client_late_outcomes",
    "overdue_outcome_queries",
    "client_key_count_fallbacks",
    "client_refused_calls",
    "resp_group_waits",
    "resp_shared_groups",
    "datagram_segments_shared",
    "packet_spacing_integral",
    "controller_wrong_verdicts",
    "controller_exclusions",
    "controller_evacuated_buckets",
    "base_images_sent",
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=300, help="seconds of load")
    parser.add_argument(
        "--count-duration", type=float, default=5, help="seconds of DBSIZE and SCAN before that"
    )
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument(
        "--initial-binary", type=Path, help="starts the cluster; each restart upgrades to --binary"
    )
    parser.add_argument("--dir", type=Path, help="a new directory; default: a temporary one")
    parser.add_argument("--base-port", type=int, default=7600)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--buckets", type=int, default=256)
    parser.add_argument("--large-bucket-keys", type=int, default=30_000, help="in each of two")
    parser.add_argument("--sessions", type=int, default=30)
    parser.add_argument(
        "--update-sessions", type=int, default=6, help="of audit_update_client, beside --binary"
    )
    parser.add_argument("--seed", type=int, default=random.randrange(2**32))
    parser.add_argument("--node-flag", action="append", default=[])
    parser.add_argument("--faults", nargs="+", choices=FaultInjector.list_fault_names())
    parser.add_argument(
        "--partitions", action="store_true", help="run in a network namespace, with partitions"
    )
    parser.add_argument(
        "--udp-loss", type=float, help="percent of datagrams always dropped; needs --partitions"
    )
    parser.add_argument(
        "--required-paths", nargs="+", default=[], help="counters that must be above 0 at the end"
    )
    parser.add_argument("--check-record", type=Path, help="only check this saved record")
    return parser.parse_args()


def generate_fault_names(arguments: argparse.Namespace) -> Iterator[str]:
    """Yields every kind once before it repeats one."""
    names = [name for name in FaultInjector.list_fault_names() if name not in NETWORK_FAULT_NAMES]
    names = arguments.faults or names + [*NETWORK_FAULT_NAMES] * (2 if arguments.partitions else 0)
    generator = random.Random(arguments.seed)
    while True:
        yield from generator.sample(names, len(names))


class Audit:
    def __init__(
        self, cluster: Cluster, probe: RecoveryProbe, arguments: argparse.Namespace
    ) -> None:
        self.cluster = cluster
        self.probe = probe
        self.arguments = arguments
        self.injector = FaultInjector(cluster, probe, arguments.seed)
        self.fault_names = generate_fault_names(arguments)
        self.resp_ports = {
            node["id"]: node["resp_port"] for node in cluster.list_processes("nodes")
        }
        self.earlier_values: dict[str, large_buckets.Value] = {}
        self.earlier_lists: dict[str, str] = {}
        self.constant_values = large_buckets.build_constant_values(arguments.large_bucket_keys)
        self.totals: Counter[str] = Counter()
        self.faults: list[Fault] = []

    def execute_until_success(self, command: Command) -> Reply:
        """Repeats `command` after -TRYAGAIN."""
        replies = []

        def try_command() -> bool:
            with contextlib.closing(RespConnection(self.resp_ports[0], timeout=30)) as connection:
                connection.send_commands([command])
                replies.append(connection.read_reply())
            if isinstance(replies[-1], dict) and not replies[-1]["error"].startswith("TRYAGAIN"):
                raise AuditError(f"{command[0]} failed without a fault: {replies[-1]}")
            return not isinstance(replies[-1], dict)

        wait_until(try_command, f"{command[0]} succeeds")
        return replies[-1]

    def read_lists(self, keys: list[str]) -> dict[str, str]:
        values: list[str | None] = []
        for offset in range(0, len(keys), KEYS_PER_CALL):
            values += self.execute_until_success(["MGET", *keys[offset : offset + KEYS_PER_CALL]])
        return {key: value or "" for key, value in zip(keys, values, strict=True)}

    def read_values(self, keys: list[str]) -> dict[str, large_buckets.Value]:
        strings = self.read_lists([key for key in keys if not large_buckets.is_hash_key(key)])
        return {key: value or None for key, value in strings.items()} | {
            key: large_buckets.convert_value(self.execute_until_success(["HGETALL", key]))
            for key in keys
            if large_buckets.is_hash_key(key)
        }

    def write_constant_values(self) -> None:
        arguments = list(itertools.chain(*self.constant_values.items()))
        for offset in range(0, len(arguments), 2 * KEYS_PER_CALL):
            self.execute_until_success(["MSET", *arguments[offset : offset + 2 * KEYS_PER_CALL]])

    def check_constant_values(self) -> list[Violation]:
        return [
            ("durability", f"{key} was written once, and is now {value!r}")
            for key, value in self.read_lists(list(self.constant_values)).items()
            if value != self.constant_values[key]
        ]

    def record_load(self, key_prefix: str, duration: float, counts_keys: bool = False) -> Record:
        end_time = time.monotonic() + duration
        self.injector.key_prefix, self.injector.backups = key_prefix, []
        options = LoadOptions(
            key_prefix,
            self.resp_ports,
            self.arguments.seed,
            end_time,
            self.cluster.list_update_commands(),
            self.arguments.sessions,
            counts_keys,
        )
        session_count = self.arguments.sessions + self.arguments.update_sessions
        nodes = self.cluster.list_processes("nodes")
        record = Record(
            old_node_ids=[node["id"] for node in nodes if not self.cluster.is_upgraded(node)]
        )
        with ProcessPoolExecutor(LOAD_PROCESS_COUNT) as pool:
            loads = [
                pool.submit(run_sessions, range(index, session_count, LOAD_PROCESS_COUNT), options)
                for index in range(LOAD_PROCESS_COUNT)
            ]
            time.sleep(1)
            while time.monotonic() < end_time - 1:
                # `pairkv bench` creates keys.
                if (name := next(self.fault_names)) not in BENCH_FAULT_NAMES or not counts_keys:
                    record.faults.append(self.injector.run_fault(name))
                time.sleep(self.injector.random.uniform(0, 1.5))
            record.calls = [call for load in loads for call in load.result()]
        self.cluster.check_processes()
        return record

    def record_count_round(self) -> Record:
        """Needs a cluster without other keys than the probe's."""
        record = self.record_load("count", self.arguments.count_duration, counts_keys=True)
        record.constant_key_count = self.probe.count_keys()
        return record

    def record_round(self, key_prefix: str, duration: float) -> Record:
        balances = [(key, str(INITIAL_BALANCE)) for key in list_account_keys(key_prefix)]
        self.execute_until_success(["MSET", *itertools.chain(*balances)])
        record = self.record_load(key_prefix, duration)
        suffix = large_buckets.SCANNED_KEY_SUFFIX
        record.scanned_keys = [key for key in self.constant_values if key.endswith(suffix)]
        list_calls = record.select_calls(*LIST_WORKLOADS)
        keys = sorted({each[1] for call in list_calls for each in call.find_commands("APPEND")})
        for backup in self.injector.backups:
            record.calls.append(backup.convert_to_read("list", keys))
            record.calls.append(backup.convert_to_read("account", list_account_keys(key_prefix)))
        # A write without a reply may apply between two reads; two equal passes are one state.
        while (final_lists := self.read_lists(keys)) != record.final_lists:
            record.final_lists = final_lists
        keys = large_buckets.list_written_keys(record.select_calls("large"))
        while (final_values := self.read_values(keys)) != record.final_values:
            record.final_values = final_values
        self.cluster.wait_for_repair(key_prefix)
        return record

    def remember_values(self, record: Record) -> None:
        """Omits the values that an unknown write may still change."""
        self.earlier_lists |= record.final_lists
        calls = [call for call in record.select_calls("large") if call.outcome is Outcome.UNKNOWN]
        keys = record.final_values.keys() - large_buckets.list_written_keys(calls)
        self.earlier_values |= {key: record.final_values[key] for key in keys}

    def check_earlier_rounds(self) -> list[Violation]:
        current = self.read_lists(list(self.earlier_lists))
        changes: list[tuple[str, large_buckets.Value, large_buckets.Value]] = [
            (key, value, current[key])
            for key, value in self.earlier_lists.items()
            if not current[key].startswith(value)
        ]
        changes += [
            (key, self.earlier_values[key], value)
            for key, value in self.read_values(list(self.earlier_values)).items()
            if value != self.earlier_values[key]
        ]
        return [
            ("durability", f"{key} was {earlier!r}, and is {value!r} after later faults")
            for key, earlier, value in changes
        ]

    def check_round(self, name: str, record: Record) -> list[Violation]:
        outcomes = Counter(call.error_code or call.outcome.value for call in record.calls)
        fault_names = [fault.name for fault in record.faults]
        print(f"{name}: {dict(outcomes)} during {fault_names}", flush=True)
        if self.arguments.initial_binary:
            print(f"upgrade: {self.cluster.describe_versions()}", flush=True)
        self.totals.update(outcomes, calls=len(record.calls), faults=len(fault_names))
        self.totals.update(large_buckets.count_paths(record) + count_key_queries(record))
        self.faults += record.faults
        if violations := find_violations(record):
            record.save(self.cluster.directory / "failed-record.json")
        return violations

    def run_rounds(self) -> list[Violation]:
        self.probe.measure_recovery()  # Creates its keys.
        if self.arguments.count_duration and (
            violations := self.check_round("count round", self.record_count_round())
        ):
            return violations
        round_count = max(1, round(self.arguments.duration / ROUND_DURATION))
        self.write_constant_values()
        for index in range(round_count):
            record = self.record_round(f"round{index}", self.arguments.duration / round_count)
            if violations := self.check_round(f"round {index}", record):
                return violations
            if violations := self.check_constant_values():
                return violations
            self.remember_values(record)
        counters = self.cluster.sample_counters()
        self.print_summary(counters)
        return self.check_earlier_rounds() + [
            ("progress", f"the counter {name} is 0")
            for name in self.arguments.required_paths
            if not counters[name]
        ]

    def print_summary(self, counters: Counter[str]) -> None:
        print(f"total: { {**self.totals, **self.injector.path_counts} }")
        print(f"paths: { {name: counters[name] for name in PATH_COUNTERS} }")
        for kind in ("failover_times", "recovery_times"):
            samples = [
                (round(duration, 2), name, fault.name)
                for fault in self.faults
                for name, duration in getattr(fault, kind).items()
            ]
            print(f"longest {kind}: {sorted(samples)[-3:]}")


def run_audit(arguments: argparse.Namespace) -> list[Violation]:
    if arguments.dir:
        arguments.dir.mkdir(parents=True)
    directory = (arguments.dir or Path(tempfile.mkdtemp(prefix="pairkv-audit-"))).resolve()
    print(f"seed {arguments.seed}, directory {directory}", flush=True)
    cluster = Cluster(arguments.binary, directory, arguments.initial_binary)
    initial_cluster = Cluster(arguments.initial_binary or arguments.binary, directory)
    try:
        initial_cluster.run_command(
            *("cluster", "up", "--nodes", arguments.nodes, "--buckets", arguments.buckets),
            *("--base-port", arguments.base_port),
            "--node-flag=--require-tokens=false",  # The audit also covers writes without one.
            *(f"--node-flag={flag}" for flag in arguments.node_flag),
        )
        if arguments.partitions:
            assign_node_hosts(initial_cluster)
        with contextlib.ExitStack() as stack:
            if arguments.udp_loss:
                rules = [format_udp_rule(arguments.udp_loss)]
                stack.enter_context(filter_packets("udp_loss", rules))
            probe = stack.enter_context(contextlib.closing(RecoveryProbe(cluster)))
            violations = Audit(cluster, probe, arguments).run_rounds()
    except AuditError as error:
        violations = [(error.promise, str(error))]
    finally:
        cluster.run_command("cluster", "down", check=False)
    if not violations:
        shutil.rmtree(directory)
    return violations


def main() -> int:
    arguments = parse_arguments()
    if arguments.partitions and not is_in_network_namespace():
        enter_network_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.check_record:
        violations = find_violations(Record.load(arguments.check_record))
    else:
        violations = run_audit(arguments)
    for promise, evidence in violations[:10]:
        print(f"{promise}: {evidence[:3000]}")
    print(f"FAILED: {dict(Counter(each[0] for each in violations))}" if violations else "PASSED")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
