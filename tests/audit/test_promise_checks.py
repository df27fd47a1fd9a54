"""Each check must pass a valid record, and fail once the record has been altered."""

from pathlib import Path

import pytest
from audit_cluster import Cluster, UnequalCopiesError
from audit_record import NO_REPLY, Call, Fault, Record
from audit_session import build_multi
from promise_checks import find_violations

FIRST, SECOND, FAILED, UNKNOWN, NEW, LAST = (f"{index:09};" for index in range(6))


def build_valid_calls():
    """Returns sequential calls by name."""

    def build_appends(element, *commands):
        return build_multi([*commands, ["APPEND", "x", element], ["APPEND", "y", element]])

    def build_update(version, value):
        return build_multi([["CHECK", "r", "VERSION", version], ["SET", "r", value], ["GETV", "r"]])

    token = ["TXN.ID", "token"]
    requests = {
        "first": ("list", build_appends(FIRST), [10, 10]),
        "early_read": ("list", [["MGET", "x", "y"]], [FIRST, FIRST]),
        "lost_reply": ("list", build_appends(SECOND, token), NO_REPLY),
        "resend": ("list", build_appends(SECOND, token), ["OK", 20, 20]),
        "replay": ("list", build_appends(SECOND, token), ["OK", 20, 20]),
        "failed": ("list", build_appends(FAILED), {"error": "TRYAGAIN"}),
        "unknown": ("list", build_appends(UNKNOWN), {"error": "UNKNOWN"}),
        "late_read": ("list", [["MGET", "x", "y"]], [FIRST + SECOND] * 2),
        "disjoint": ("disjoint", build_multi([["TXN.NORETRY"], ["APPEND", "z", NEW]]), ["OK", 10]),
        "pipelined_write": ("list", [["APPEND", "z", LAST]], 20),
        "pipelined_read": ("list", [["GET", "z"]], NEW + LAST),
        "debit": ("account", build_multi([["DECRBY", "a", "1"], ["INCRBY", "b", "1"]]), [99, 101]),
        "balances": ("account", [["MGET", *"abcdefgh"]], ["99", "101", *["100"] * 6]),
        "create": ("register", build_update("0", "one"), ["OK", "OK", ["one", 3]]),
        "update": ("register", build_update("3", "two"), ["OK", "OK", ["two", 5]]),
        "last_update": ("register", build_update("5", "six"), ["OK", "OK", ["six", 6]]),
        "version_read": ("register", [["GETV", "r"]], ["six", 6]),
        "large_write": (
            "large",
            build_multi([["SET", "s", "a"], ["HSET", "h", "f", "a"]]),
            ["OK", 1],
        ),
        "large_read": (
            "large",
            build_multi([["APPEND", "s", "b"], ["HGETALL", "h"]]),
            [2, ["f", "a"]],
        ),
        "large_unknown": ("large", build_multi([["DEL", "s"], ["HDEL", "h", "f"]]), NO_REPLY),
        "first_page": ("scan", [["SCAN", "0"]], ["7", ["k"]]),
        "last_page": ("scan", [["SCAN", "7"]], ["0", ["j"]]),
        "creation": ("counted", [["MSET", "c", "", "d", ""]], "OK"),
        "unknown_creation": ("counted", [["MSET", "u", "", "v", ""]], NO_REPLY),
        "early_count": ("count", [["DBSIZE"]], 2),
        "listing": ("count", [["SCAN", "0"]], ["0", ["c", "d", "u"]]),
        "deletion": ("counted", [["DEL", "c", "d"]], 2),
        "late_count": ("count", [["DBSIZE"]], 2),
        "expiring_write": ("expiry", [["SET", "e", "value", "PX", "1750"]], "OK"),
        "present": ("expiry", [["GET", "e"]], "value"),
        "expired": ("expiry", [["GET", "e"]], None),
        "still_expired": ("expiry", [["GET", "e"]], None),
    }
    calls = {
        name: Call(workload, commands, 0, index, index + 0.5, reply)
        for index, (name, (workload, commands, reply)) in enumerate(requests.items())
    }
    calls["pipelined_read"].start_time = calls["pipelined_write"].start_time
    calls["pipelined_read"].pipeline_id = calls["pipelined_write"].pipeline_id = "pipeline"
    return calls


def find_promises(calls, final_lists=None, **fields):
    final_lists = {"x": FIRST + SECOND, "y": FIRST + SECOND, "z": NEW + LAST} | (final_lists or {})
    fields.setdefault("final_values", {"s": "ab", "h": {"f": "a"}})
    record = Record(
        list(calls.values()), final_lists=final_lists, scanned_keys=["j", "k"], **fields
    )
    return {promise for promise, _ in find_violations(record)}


def test_valid_record_passes_whether_or_not_the_unknown_write_applied():
    assert find_promises(build_valid_calls()) == set()
    with_unknown = dict.fromkeys("xy", FIRST + SECOND + UNKNOWN)
    assert find_promises(build_valid_calls(), with_unknown) == set()
    assert find_promises(build_valid_calls(), final_values={"s": None, "h": None}) == set()


@pytest.mark.parametrize(
    ("name", "reply", "promise"),
    [
        ("late_read", [FIRST, FIRST + SECOND], "atomic_visibility"),
        ("late_read", [FIRST, FIRST], "real_time_order"),
        ("early_read", [FIRST + SECOND] * 2, "real_time_order"),
        ("late_read", [FIRST + SECOND + UNKNOWN] * 2, "read_values_persist"),
        ("late_read", {"error": "ERR invalid operation"}, "documented_replies"),
        ("first", [20, 10], "exact_results"),
        ("first", {"error": "CHECKFAILED"}, "failures_never_apply"),
        ("first", None, "failures_never_apply"),
        ("failed", [30, 30], "durability"),
        ("replay", {"error": "TRYAGAIN"}, "token_replay"),
        ("disjoint", None, "no_disjoint_conflicts"),
        ("disjoint", NO_REPLY, "progress"),
        ("pipelined_read", NEW, "pipeline_order"),
        ("debit", [-1, 101], "guards_hold"),
        ("balances", ["99", *["100"] * 7], "atomic_visibility"),
        ("version_read", ["two", 6], "versions_never_repeat"),
        ("version_read", ["six", 7], "versions_never_repeat"),
        ("version_read", ["two", 5], "real_time_order"),
        ("still_expired", "value", "expiry_never_returns"),
        ("large_read", [3, ["f", "a"]], "exact_results"),
        ("large_read", [2, []], "exact_results"),
        ("last_page", ["0", []], "exact_results"),
        ("last_page", ["0", ["j", "k"]], "exact_results"),
        ("present", None, "expiry_on_time"),
        ("early_count", 1, "exact_results"),
        ("early_count", 5, "exact_results"),
        ("late_count", 3, "exact_results"),
        ("listing", ["0", ["c"]], "exact_results"),
        ("listing", ["0", ["c", "d", "d"]], "exact_results"),
        ("listing", ["9", ["x"]], "exact_results"),
    ],
)
def test_altered_reply_is_reported(name, reply, promise):
    calls = build_valid_calls()
    calls[name].reply = reply
    assert promise in find_promises(calls)


@pytest.mark.parametrize(
    ("final_lists", "promise"),
    [
        ({"z": NEW}, "durability"),
        ({"x": FIRST + SECOND + SECOND}, "at_most_once"),
        ({"x": FIRST + SECOND + UNKNOWN}, "atomic_visibility"),
        ({"x": FIRST + SECOND + NEW}, "only_written_values"),
        (dict.fromkeys("xy", FIRST + SECOND + FAILED), "failures_never_apply"),
    ],
)
def test_altered_final_value_is_reported(final_lists, promise):
    assert promise in find_promises(build_valid_calls(), final_lists)


@pytest.mark.parametrize("string_value", ["a", "abb", None])
def test_altered_value_in_a_large_bucket_is_reported(string_value):
    final_values = {"s": string_value, "h": {"f": "a"}}
    assert find_promises(build_valid_calls(), final_values=final_values) == {"durability"}


def test_key_order_still_orders_the_commands_of_one_key():
    calls = build_valid_calls()
    calls["pipelined_read"].is_key_ordered = calls["pipelined_write"].is_key_ordered = True
    calls["pipelined_read"].reply = NEW
    assert find_promises(calls) == {"pipeline_order"}


@pytest.mark.parametrize("guard", [["CHECK", "r", "VERSION", "3"], ["ECHO", "r 3"]])
def test_version_that_was_replaced_twice_is_reported(guard):
    calls = build_valid_calls()
    calls["last_update"].commands[1] = guard
    assert find_promises(calls) == {"guards_hold"}


def test_value_that_outlives_its_ttl_is_reported():
    calls = build_valid_calls()
    calls["expiring_write"].commands[0][4] = "100"
    assert find_promises(calls) == {"expiry_on_time"}


def test_late_reply_is_excused_only_by_a_fault_of_its_own_node():
    calls = build_valid_calls()
    calls["first"].end_time += 3
    assert find_promises(calls, faults=[Fault("pause", [0], 1, 2)]) == set()
    assert find_promises(calls, faults=[Fault("pause", [1], 1, 2)]) == {"reply_timeout"}
    assert find_promises(calls, faults=[Fault("pause", [0], 4, 5)]) == {"reply_timeout"}


def test_update_without_a_reply_is_reported():
    calls = build_valid_calls()
    calls["first"].workload = calls["unknown"].workload = "update"
    assert find_promises(calls) == set()
    calls["unknown"].reply = NO_REPLY
    assert find_promises(calls) == {"reply_timeout"}


def test_copies_are_complete_only_if_equal_and_not_log_only():
    results = {
        "verify": {"ok": True, "unequal_buckets": 0},
        "status": {"active_controller": "host:1", "buckets": {"log_only": 0}},
    }
    cluster = Cluster(Path(), Path())
    cluster.query_json = results.get
    assert cluster.has_two_complete_copies()
    results["status"]["buckets"]["log_only"] = 1
    assert not cluster.has_two_complete_copies()
    results["verify"] = {"ok": False, "unequal_buckets": 1}
    with pytest.raises(UnequalCopiesError):
        cluster.has_two_complete_copies()


def test_planned_stop_must_answer_a_write_that_applies():
    calls = build_valid_calls()
    calls["unknown"].reply = NO_REPLY
    calls["unknown"].is_closed_by_node = True
    applied = dict.fromkeys("xy", FIRST + SECOND + UNKNOWN)
    stop = [Fault("planned_restart", [0], 5.9, 7)]
    assert find_promises(calls, faults=stop) == set()
    assert find_promises(calls, applied, faults=[Fault("kill", [0], 5.9, 7)]) == set()
    assert find_promises(calls, applied, faults=stop) == {"graceful_stop"}


@pytest.mark.parametrize(("connection_id", "promises"), [("a", {"pipeline_order"}), ("b", set())])
def test_unknown_write_must_not_overtake_on_its_connection(connection_id, promises):
    calls = build_valid_calls()
    calls["unknown"].connection_id = "a"
    calls["later"] = Call(
        "list", [["APPEND", "x", LAST]], 0, 50, 51, 30, connection_id=connection_id
    )
    final_lists = {"x": FIRST + SECOND + LAST + UNKNOWN, "y": FIRST + SECOND + UNKNOWN}
    assert find_promises(calls, final_lists) == promises


@pytest.mark.parametrize("kind", ["failover_times", "recovery_times"])
def test_one_stuck_client_is_reported(kind):
    def build_faults(duration):
        return [Fault("pause", [0], 1, 2, **{kind: {"client 0": 0.1, "client 1": duration}})]

    assert find_promises(build_valid_calls(), faults=build_faults(4.9)) == set()
    assert find_promises(build_valid_calls(), faults=build_faults(5.1)) == {"bounded_recovery"}
