"""Checks DBSIZE and SCAN against the few keys that are created and deleted meanwhile.

Neither is a snapshot. Each must include every key that exists throughout the call, and may include
those that exist during a part of it.
"""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from audit_record import Call, Outcome, Record, Violation

COUNTED_KEY_PREFIX = "counted:"
FULL_SCAN = ["SCAN", "0", "MATCH", f"{COUNTED_KEY_PREFIX}*", "COUNT", "100000"]


@dataclass
class Lifetime:
    """The key cannot exist outside the first interval, and must exist inside the second."""

    key: str
    possible_start_time: float
    certain_start_time: float
    possible_end_time: float = math.inf
    certain_end_time: float = math.inf


def list_lifetimes(record: Record) -> list[Lifetime]:
    """One session sets each key once, and then deletes it until that commits."""
    lifetimes: dict[str, Lifetime] = {}
    for call in record.select_calls("counted"):
        name, *arguments = call.commands[0]
        end_time = call.end_time if call.outcome is Outcome.COMMITTED else math.inf
        if call.outcome is Outcome.FAILED:
            continue
        if name == "MSET":
            lifetimes |= {key: Lifetime(key, call.start_time, end_time) for key in arguments[::2]}
            continue
        for lifetime in map(lifetimes.__getitem__, arguments):
            lifetime.certain_end_time = min(lifetime.certain_end_time, call.start_time)
            # An unknown MSET that this deletion did not find may still apply.
            if lifetime.certain_start_time < math.inf or call.reply == len(arguments):
                lifetime.possible_end_time = end_time
    return sorted(lifetimes.values(), key=lambda each: each.possible_start_time)


def list_answered_queries(record: Record) -> list[Call]:
    calls = [call for call in record.select_calls("count") if call.outcome is Outcome.COMMITTED]
    return sorted(calls, key=lambda call: call.start_time)


def count_key_queries(record: Record) -> Counter[str]:
    return Counter(call.commands[0][0] for call in list_answered_queries(record))


def check_key_counts(record: Record) -> Iterator[Violation]:
    later_lifetimes = list_lifetimes(record)[::-1]
    lifetimes: list[Lifetime] = []
    for call in list_answered_queries(record):
        while later_lifetimes and later_lifetimes[-1].possible_start_time <= call.end_time:
            lifetimes.append(later_lifetimes.pop())
        lifetimes = [each for each in lifetimes if each.possible_end_time >= call.start_time]
        possible_keys = {
            each.key for each in lifetimes if each.possible_start_time <= call.end_time
        }
        certain_keys = {
            each.key
            for each in lifetimes
            if each.certain_start_time < call.start_time and call.end_time < each.certain_end_time
        }
        if call.commands[0] == ["DBSIZE"]:
            key_count = call.reply - record.constant_key_count
            is_valid = len(certain_keys) <= key_count <= len(possible_keys)
        else:
            cursor, keys = call.reply
            is_valid = len(set(keys)) == len(keys) and possible_keys.issuperset(keys)
            is_valid &= cursor != "0" or certain_keys.issubset(keys)
        if not is_valid:
            bounds = f"{len(certain_keys)} to {len(possible_keys)} counted keys"
            yield (
                "exact_results",
                f"expected {bounds} and {record.constant_key_count} others: {call}",
            )
