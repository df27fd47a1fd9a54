"""Checks of the appended lists. Each element is unique, so a final list orders its writes."""

import bisect
import graphlib
import itertools
import math
from collections import defaultdict
from collections.abc import Hashable, Iterator
from dataclasses import dataclass

from audit_record import ELEMENT_BYTES, LIST_WORKLOADS, Call, Outcome, Record, Violation


@dataclass(eq=False)
class Transaction:
    """One call, or all sends of one token."""

    sends: list[Call]

    def __post_init__(self) -> None:
        self.definite_sends = [call for call in self.sends if call.outcome is not Outcome.UNKNOWN]
        self.result = min(self.definite_sends or self.sends, key=lambda call: call.end_time)
        self.start_time = min(call.start_time for call in self.sends)
        self.end_time = self.result.end_time if self.definite_sends else math.inf
        self.appends = [(key, element) for _, key, element in self.result.find_commands("APPEND")]

    def has_one_execution(self) -> bool:
        """Returns whether every send other than `result` can only have been a replay."""
        return all(call is self.result or call.start_time > self.end_time for call in self.sends)

    def get_reads(self) -> Iterator[tuple[str, str]]:
        for command, result in self.result.get_results():
            if command[0] in ("GET", "MGET"):
                values = [result] if command[0] == "GET" else result
                yield from zip(command[1:], (value or "" for value in values), strict=True)


def group_sends(calls: list[Call]) -> list[Transaction]:
    sends: dict[Hashable, list[Call]] = defaultdict(list)
    for call in calls:
        tokens = call.find_commands("TXN.ID")
        sends[tokens[0][1] if tokens else call].append(call)
    return [Transaction(each) for each in sends.values()]


class ListChecker:
    def __init__(self, record: Record) -> None:
        self.final_lists = record.final_lists
        self.old_node_ids = record.old_node_ids
        self.planned_restarts = [each for each in record.faults if each.name == "planned_restart"]
        self.transactions = group_sends(record.select_calls(*LIST_WORKLOADS))
        self.elements = {
            key: [value[at : at + ELEMENT_BYTES] for at in range(0, len(value), ELEMENT_BYTES)]
            for key, value in record.final_lists.items()
        }
        self.indexes = {
            (key, element): index
            for key, elements in self.elements.items()
            for index, element in enumerate(elements)
        }
        transactions = {each.result: each for each in self.transactions if each.has_one_execution()}
        # In the order of the record, which is that of each connection.
        self.executing_sends = [
            (call, transactions[call]) for call in record.calls if call in transactions
        ]
        self.writers = {append: each for each in self.transactions for append in each.appends}
        self.predecessors: dict[Hashable, set[Hashable]] = defaultdict(set)

    def find_violations(self) -> Iterator[Violation]:
        violations = [*self.check_final_lists()]
        for transaction in self.transactions:
            violations += self.check_transaction(transaction)
        # The dependency graph is defined only if the final lists explain every reply.
        yield from violations or self.check_order()

    def check_final_lists(self) -> Iterator[Violation]:
        for key, elements in self.elements.items():
            if len(set(elements)) != len(elements):
                yield "at_most_once", f"{key} has a repeated element: {self.final_lists[key]}"
            for element in elements:
                if (key, element) not in self.writers:
                    yield "only_written_values", f"no call appended {element} to {key}"

    def is_cut_by_planned_stop(self, call: Call) -> bool:
        return (
            call.is_closed_by_node
            and call.node_id not in self.old_node_ids
            and any(
                call.node_id in fault.node_ids
                and fault.start_time < call.start_time < fault.end_time
                for fault in self.planned_restarts
            )
        )

    def check_transaction(self, transaction: Transaction) -> Iterator[Violation]:
        result = transaction.result
        is_applied = [append in self.indexes for append in transaction.appends]
        if result.outcome is Outcome.COMMITTED and not all(is_applied):
            yield "durability", f"an acknowledged append is missing: {result}"
        elif result.outcome is Outcome.FAILED and any(is_applied):
            yield "failures_never_apply", str(result)
        elif any(is_applied) and not all(is_applied):
            yield "atomic_visibility", f"only some appends were applied: {result}"
        if any(is_applied) and len(transaction.sends) == 1 and self.is_cut_by_planned_stop(result):
            yield "graceful_stop", f"a write applied without a reply: {result}"
        if any(send.reply != result.reply for send in transaction.definite_sends):
            yield "token_replay", f"the replies differ: {transaction.definite_sends}"
        for key, value in transaction.get_reads():
            if len(value) % ELEMENT_BYTES or not self.final_lists.get(key, "").startswith(value):
                yield "read_values_persist", f"not a prefix of the final {key}: {result}"
        for command, length in result.get_results():
            if command[0] == "CHECK":
                yield "guards_hold", f"a check of an absent key passed: {result}"
            elif command[0] == "APPEND":
                index = self.indexes.get((command[1], command[2]))
                if index is not None and length != (index + 1) * ELEMENT_BYTES:
                    yield "exact_results", f"{command} has the final index {index}: {result}"

    def check_order(self) -> Iterator[Violation]:
        for promise, add_edges in [
            ("atomic_visibility", self.add_data_edges),
            ("real_time_order", self.add_real_time_edges),
            ("pipeline_order", self.add_pipeline_edges),
            ("pipeline_order", self.add_unknown_write_edges),
        ]:
            add_edges()
            try:
                graphlib.TopologicalSorter(self.predecessors).prepare()
            except graphlib.CycleError as error:
                cycle = [each.result for each in error.args[1] if isinstance(each, Transaction)]
                yield promise, f"each call must precede the next: {cycle}"
                return

    def add_data_edges(self) -> None:
        writers = {
            key: [self.writers[key, element] for element in elements]
            for key, elements in self.elements.items()
        }
        for key_writers in writers.values():
            for earlier, later in itertools.pairwise(key_writers):
                self.predecessors[later].add(earlier)
        for reader in self.transactions:
            for key, value in reader.get_reads():
                key_writers = writers.get(key, [])
                element_count = len(value) // ELEMENT_BYTES
                if element_count > 0:
                    self.predecessors[reader].add(key_writers[element_count - 1])
                if element_count < len(key_writers):
                    self.predecessors[key_writers[element_count]].add(reader)

    def add_real_time_edges(self) -> None:
        """Vertex i stands for the i-th end time, which keeps the edge count linear."""
        transactions = sorted(self.transactions, key=lambda each: each.end_time)
        end_times = [each.end_time for each in transactions]
        for index, transaction in enumerate(transactions):
            self.predecessors[index] |= {transaction, index - 1}
            ended_count = bisect.bisect_left(end_times, transaction.start_time)
            self.predecessors[transaction].add(ended_count - 1)

    def add_pipeline_edges(self) -> None:
        previous: dict[tuple[str, str], Transaction] = {}
        for call, transaction in self.executing_sends:
            if call.pipeline_id and call.outcome is Outcome.COMMITTED:
                sequence = call.pipeline_id, call.commands[0][1] if call.is_key_ordered else ""
                if sequence in previous:
                    self.predecessors[transaction].add(previous[sequence])
                previous[sequence] = transaction

    def add_unknown_write_edges(self) -> None:
        """A write that applied after -UNKNOWN precedes the later writes of its connection."""
        unknown_writes: dict[str, list[Transaction]] = defaultdict(list)
        for call, transaction in self.executing_sends:
            if not call.connection_id or call.is_key_ordered or call.node_id in self.old_node_ids:
                continue
            if not any(append in self.indexes for append in transaction.appends):
                continue
            if call.error_code == "UNKNOWN":
                unknown_writes[call.connection_id].append(transaction)
            elif call.outcome is Outcome.COMMITTED:
                self.predecessors[transaction].update(unknown_writes.pop(call.connection_id, []))
