"""Checks a record against each promise of docs/guarantees.md."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator

from audit_record import (
    ACCOUNT_COUNT,
    INITIAL_BALANCE,
    NO_REPLY,
    RECOVERY_TIMEOUT,
    Call,
    Outcome,
    Record,
    Violation,
)
from key_counts import check_key_counts
from large_buckets import check_large_buckets, check_scans
from list_checks import ListChecker

REPLY_TIMEOUT = 3
# The server counts a TTL in whole milliseconds of another clock.
EXPIRY_TOLERANCE = 0.005
EXPECTED_ERROR_CODES = ("", "TRYAGAIN", "UNKNOWN", "CHECKFAILED", NO_REPLY["error"])


def check_replies(record: Record) -> Iterator[Violation]:
    previous_end_times: dict[str, float] = {}
    for call in record.calls:
        if call.is_backup:
            continue
        if call.error_code not in EXPECTED_ERROR_CODES:
            yield "documented_replies", str(call)
        if call.workload == "disjoint" and call.reply is None:
            yield "no_disjoint_conflicts", str(call)
        if call.workload == "update" and call.reply == NO_REPLY:
            yield "reply_timeout", f"the library hung or crashed: {call}"
        # A pipeline that makes progress may take longer in total.
        start_time = previous_end_times.get(call.pipeline_id, call.start_time)
        if call.pipeline_id:
            previous_end_times[call.pipeline_id] = call.end_time
        if call.end_time - start_time > REPLY_TIMEOUT and not any(
            call.node_id in fault.node_ids
            and fault.start_time <= call.end_time
            and call.start_time <= fault.end_time
            for fault in record.faults
        ):
            yield "reply_timeout", str(call)


def check_accounts(record: Record) -> Iterator[Violation]:
    for call in record.select_calls("account"):
        for command, result in call.get_results():
            if command[0] == "DECRBY" and result < 0:
                yield "guards_hold", f"a balance became negative: {call}"
            if command[0] == "MGET":
                total = sum(int(balance or 0) for balance in result)
                if total != ACCOUNT_COUNT * INITIAL_BALANCE:
                    yield "atomic_visibility", f"the balances add up to {total}: {call}"


def check_versions(record: Record) -> Iterator[Violation]:
    values: dict[tuple[str, int], str] = {}
    replacements: dict[tuple[str, str], Call] = {}
    observations: dict[str, list[tuple[Call, int]]] = defaultdict(list)
    for call in record.select_calls("register"):
        for command, result in call.get_results():
            if command[0] in ("CHECK", "ECHO"):
                key, replaced = command[1::2] if command[0] == "CHECK" else command[1].split()
                other_call = replacements.setdefault((key, replaced), call)
                if other_call is not call and replaced != "0":
                    yield "guards_hold", f"one version was replaced twice: {other_call}, {call}"
            elif command[0] == "GETV" and result[1] != 0:
                value, version = result
                observations[command[1]].append((call, version))
                if values.setdefault((command[1], version), value) != value:
                    yield "versions_never_repeat", f"the version also had another value: {call}"
    if len(set(values.values())) != len(values):
        yield "versions_never_repeat", "a value that was written once has two versions"
    for key_observations in observations.values():
        key_observations.sort(key=lambda each: each[0].end_time)
        end_times = [call.end_time for call, _ in key_observations]
        maxima = [0, *itertools.accumulate((version for _, version in key_observations), max)]
        for call, version in key_observations:
            if version < (maximum := maxima[bisect.bisect_left(end_times, call.start_time)]):
                yield "real_time_order", f"version {maximum} was returned before {call}"


def check_expiry(record: Record) -> Iterator[Violation]:
    """Only one session uses each key, so its calls are sequential."""
    expiry_bounds: dict[str, tuple[float, float]] = {}
    present_keys: set[str] = set()
    expired_keys: set[str] = set()
    for call in record.select_calls("expiry"):
        for command, result in call.get_results():
            key = command[1]
            if command[0] == "SET":
                ttl = int(command[4]) / 1000
                expiry_bounds[key] = call.start_time + ttl, call.end_time + ttl
            earliest, latest = expiry_bounds.get(key, (0, float("inf")))
            if result is None:
                expired_keys |= {key} & present_keys
                if call.end_time < earliest - EXPIRY_TOLERANCE:
                    yield "expiry_on_time", f"absent before {earliest}: {call}"
                continue
            present_keys.add(key)
            if key in expired_keys:
                yield "expiry_never_returns", str(call)
            elif call.start_time > latest + EXPIRY_TOLERANCE:
                yield "expiry_on_time", f"present after {latest}: {call}"


def check_recovery(record: Record) -> Iterator[Violation]:
    for fault in record.faults:
        for name, duration in [*fault.failover_times.items(), *fault.recovery_times.items()]:
            if duration > RECOVERY_TIMEOUT:
                yield "bounded_recovery", f"{name} took {duration:.1f} s: {fault}"


def check_coverage(record: Record) -> Iterator[Violation]:
    """A cluster that refuses everything must not pass."""
    committed = {call.workload for call in record.calls if call.outcome is Outcome.COMMITTED}
    for workload in sorted({call.workload for call in record.calls} - committed):
        yield "progress", f"no call of the workload {workload} committed"
    if not record.calls:
        yield "progress", "no call was sent"


def find_violations(record: Record) -> list[Violation]:
    checks = [check_replies, check_accounts, check_versions, check_expiry, check_coverage]
    checks += [check_large_buckets, check_scans, check_key_counts, check_recovery]
    violations = [violation for check in checks for violation in check(record)]
    return [*violations, *ListChecker(record).find_violations()]
