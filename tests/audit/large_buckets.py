"""Keys in buckets whose images have many slices, and their checks.

Each key has one writer, which retires it after an unknown write. Its value is therefore known
exactly, apart from that last write.
"""

import copy
import random
from collections import Counter
from collections.abc import Iterator

from audit_record import Call, Outcome, Record, Violation
from resp_connection import Command, Reply

LARGE_BUCKET_COUNT = 2
CONSTANT_VALUE_BYTES = 200
KEYS_PER_SESSION = 300
SCANNED_KEY_SUFFIX = "00"
MAX_PACKED_FIELD_COUNT = 16
MAX_PACKED_BYTES = 4096
HASH_FIELDS = ["", "\x00", "\xff", "f" * 130, *map(str, range(20))]
# None if absent, a string, or the fields of a hash.
Value = None | str | dict[str, str]


def format_key(name: str, index: int) -> str:
    return f"{{large{index % LARGE_BUCKET_COUNT}}}{name}:{index}"


def build_constant_values(keys_per_bucket: int) -> dict[str, str]:
    """Returns the keys that are written once, before the first round."""
    return {
        format_key("constant", index): str(index).rjust(CONSTANT_VALUE_BYTES, "c")
        for index in range(keys_per_bucket * LARGE_BUCKET_COUNT)
    }


def list_session_keys(key_prefix: str, session_id: int) -> list[str]:
    return [
        format_key(f"{key_prefix}:{session_id}:{'string' if index % 3 else 'hash'}", index)
        for index in range(KEYS_PER_SESSION)
    ]


def is_hash_key(key: str) -> bool:
    return ":hash:" in key


def build_read(key: str) -> Command:
    return ["HGETALL" if is_hash_key(key) else "GET", key]


def convert_value(reply: Reply) -> Value:
    """`reply` answers the command of build_read."""
    if isinstance(reply, list):
        return dict(zip(reply[::2], reply[1::2], strict=True)) or None
    return reply


def build_command(key: str, element: str, generator: random.Random) -> Command:
    text = element * generator.choice([1, 1, 5, 20, 100])
    if is_hash_key(key):
        # A hash so crosses both limits of the packed form.
        fields = generator.sample(HASH_FIELDS, generator.choice([1, 1, 1, 2, 4, 12]))
        pairs = [each for field in fields for each in (field, generator.choice([text, text, ""]))]
        writes = [["HSET", key, *pairs]] * 4 + [["HDEL", key, *fields]] * 2
        writes.append(["HGET", key, fields[0]])
    else:
        writes = [["APPEND", key, text]] * 4 + [["SET", key, text]] * 2
    return generator.choice([*writes, ["DEL", key], build_read(key)])


def apply_command(command: Command, value: Value) -> tuple[Value, Reply | Value]:
    """Returns the new value and the expected result."""
    name, _, *arguments = command
    if name == "SET":
        return arguments[0], "OK"
    if name == "APPEND":
        text = f"{value or ''}{arguments[0]}"
        return text, len(text)
    if name == "DEL":
        return None, int(value is not None)
    if name in ("GET", "HGETALL"):
        return value, value
    fields = copy.copy(value) if isinstance(value, dict) else {}
    if name == "HGET":
        return value, fields.get(arguments[0])
    if name == "HSET":
        new_fields = fields | dict(zip(arguments[::2], arguments[1::2], strict=True))
        return new_fields, len(new_fields) - len(fields)
    deleted_count = sum(fields.pop(field, None) is not None for field in arguments)
    return fields or None, deleted_count


def list_written_keys(calls: list[Call]) -> list[str]:
    return sorted({command[1] for call in calls for command in call.commands[1:-1]})


def build_scan(cursor: str) -> Command:
    return ["SCAN", cursor, "MATCH", f"*constant:*{SCANNED_KEY_SUFFIX}", "COUNT", "20000"]


def count_paths(record: Record) -> Counter[str]:
    """Counts what has no counter in the nodes: hashes by their form, and deletions by result."""
    counts: Counter[str] = Counter()
    for value in record.final_values.values():
        if isinstance(value, dict):
            byte_count = sum(len(field) + len(text) + 2 for field, text in value.items())
            is_small = len(value) <= MAX_PACKED_FIELD_COUNT and byte_count <= MAX_PACKED_BYTES
            counts["small_hashes" if is_small else "large_hashes"] += 1
    for call in record.select_calls("large"):
        if call.outcome is Outcome.COMMITTED and call.find_commands("DEL") == call.commands[1:-1]:
            counts["deletions_of_present_keys" if any(call.reply) else "deletions_of_no_key"] += 1
    return counts


def check_scans(record: Record) -> Iterator[Violation]:
    """One session scans, and repeats a step that failed."""
    keys: list[str] = []
    for call in record.select_calls("scan"):
        for _, (cursor, page) in call.get_results():
            keys += page
            if cursor != "0":
                continue
            if sorted(keys) != sorted(record.scanned_keys):
                yield "exact_results", f"a scan of keys that never change listed {sorted(keys)}"
            keys = []


def check_large_buckets(record: Record) -> Iterator[Violation]:
    values: dict[str, Value] = {}
    for call in record.select_calls("large"):
        for command, result in call.get_results():
            values[command[1]], expected = apply_command(command, values.get(command[1]))
            if convert_value(result) != expected:
                yield "exact_results", f"expected {expected!r} for {command}: {call}"
        if call.outcome is Outcome.UNKNOWN:
            applied = {
                command[1]: apply_command(command, values.get(command[1]))[0]
                for command in call.commands[1:-1]
            }
            # Otherwise none of its writes may have applied.
            if all(record.final_values[key] == value for key, value in applied.items()):
                values |= applied
    for key, final_value in record.final_values.items():
        if final_value != values.get(key):
            yield "durability", f"{key} is {final_value!r} instead of {values.get(key)!r}"
