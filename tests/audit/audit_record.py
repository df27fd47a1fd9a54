"""What clients sent and received in one round. Times are seconds of CLOCK_MONOTONIC."""

import enum
import json
from collections.abc import Iterator
from dataclasses import asdict, dataclass, field
from pathlib import Path

from resp_connection import Command, Reply

NO_REPLY = {"error": "NOREPLY"}
NO_NODE_ID = -1  # Of a call through the C++ library.
LIST_WORKLOADS = ("list", "disjoint", "update")
ELEMENT_BYTES = 10
ACCOUNT_COUNT = 8
INITIAL_BALANCE = 100
RECOVERY_TIMEOUT = 5
# The name of the promise, and the evidence.
Violation = tuple[str, str]


class Outcome(enum.Enum):
    COMMITTED = "committed"
    FAILED = "failed"
    UNKNOWN = "unknown"


@dataclass(eq=False)
class Call:
    """One send of a command, or of a MULTI block with the reply of its EXEC."""

    workload: str
    commands: list[Command]
    node_id: int
    start_time: float
    end_time: float
    reply: Reply
    # Calls with the same non-empty value were sent in one write, in the order of the record.
    pipeline_id: str = ""
    # A command with one key, after CLIENT ORDERING KEY.
    is_key_ordered: bool = False
    connection_id: str = ""
    # The reply is NO_REPLY because the node closed the connection, and not after a timeout.
    is_closed_by_node: bool = False
    # It stands for `pairkv backup create`, which has no reply timeout.
    is_backup: bool = False

    @property
    def is_multi(self) -> bool:
        return self.commands[0] == ["MULTI"]

    @property
    def error_code(self) -> str:
        return self.reply["error"].split()[0] if isinstance(self.reply, dict) else ""

    @property
    def outcome(self) -> Outcome:
        if self.error_code in ("UNKNOWN", NO_REPLY["error"]):
            return Outcome.UNKNOWN
        if self.error_code or (self.is_multi and self.reply is None):
            return Outcome.FAILED
        return Outcome.COMMITTED

    def find_commands(self, name: str) -> list[Command]:
        return [command for command in self.commands if command[0] == name]

    def get_results(self) -> Iterator[tuple[Command, Reply]]:
        """Yields each command with its result, or nothing unless the call committed."""
        if self.outcome is not Outcome.COMMITTED:
            return
        if self.is_multi:
            yield from zip(self.commands[1:-1], self.reply, strict=True)
        else:
            yield self.commands[0], self.reply


@dataclass
class Fault:
    name: str
    # The nodes that could not answer their own RESP connections.
    node_ids: list[int]
    start_time: float
    end_time: float
    # The results of RecoveryProbe while a process stayed away, and after the repair.
    failover_times: dict[str, float] = field(default_factory=dict)
    recovery_times: dict[str, float] = field(default_factory=dict)


@dataclass
class Backup:
    start_time: float
    end_time: float
    values: dict[str, Reply]

    def convert_to_read(self, workload: str, keys: list[str]) -> Call:
        reply = [self.values.get(key) for key in keys]
        commands = [["MGET", *keys]]
        return Call(
            workload, commands, NO_NODE_ID, self.start_time, self.end_time, reply, is_backup=True
        )


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    # The value of every appended key once the load and the faults have ended; "" if absent.
    final_lists: dict[str, str] = field(default_factory=dict)
    # Likewise for the keys of the workload "large"; None if absent.
    final_values: dict[str, Reply] = field(default_factory=dict)
    # What every complete scan must list.
    scanned_keys: list[str] = field(default_factory=list)
    # The keys that exist throughout the round of the workload "count".
    constant_key_count: int = 0
    # The nodes that ran the previous release when the round began.
    old_node_ids: list[int] = field(default_factory=list)

    def select_calls(self, *workloads: str) -> list[Call]:
        return [call for call in self.calls if call.workload in workloads]

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> "Record":
        fields = json.loads(path.read_text())
        fields["calls"] = [Call(**call) for call in fields["calls"]]
        fields["faults"] = [Fault(**fault) for fault in fields["faults"]]
        return Record(**fields)
