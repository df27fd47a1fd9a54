"""The load: each session sends random calls to one node and records them."""

import itertools
import random
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import large_buckets
from audit_record import ACCOUNT_COUNT, ELEMENT_BYTES, NO_REPLY, Call, Outcome
from resp_connection import Command, RespConnection

# Above the promised 3 s, so that a late reply is recorded as late.
SOCKET_TIMEOUT = 3.5
SHORT_SOCKET_TIMEOUT = 0.03
RECONNECT_DELAY = 0.05
LIST_COUNT = 12
# Seconds after which the sessions switch to new lists, which bounds the size of a reply.
LIST_LIFETIME = 2
# A cold list gets a few writes within about this many seconds, so concurrent transactions meet on
# it before any client counts it as hot. Only such transactions commit in one round.
COLD_LIST_LIFETIME = 0.02
COLD_LIST_COUNT = 6
REGISTER_COUNT = 4
MAX_TOKEN_SEND_COUNT = 4
LARGE_WRITE_KEY_COUNT = 12
SIBLING_COUNT = 4


@dataclass
class LoadOptions:
    key_prefix: str
    resp_ports: dict[int, int]
    seed: int
    end_time: float
    update_commands: list[list[str]]
    first_update_session_id: int
    counts_keys: bool


def list_account_keys(key_prefix: str) -> list[str]:
    return [f"{key_prefix}:account:{index}" for index in range(ACCOUNT_COUNT)]


def build_multi(commands: list[Command]) -> list[Command]:
    return [["MULTI"], *commands, ["EXEC"]]


def build_appends_and_reads(keys: list[str], append_count: int, element: str) -> list[Command]:
    appends = [["APPEND", key, element] for key in keys[:append_count]]
    return appends + [["GET", key] for key in keys[append_count:]]


class Session:
    def __init__(self, session_id: int, options: LoadOptions) -> None:
        self.options = options
        self.session_id = session_id
        self.random = random.Random(f"{options.seed}:{options.key_prefix}:{session_id}")
        self.node_ids = sorted(options.resp_ports)
        self.node_id = self.node_ids[session_id % len(self.node_ids)]
        # One session per node abandons a stalled call at once. It so keeps reaching the buckets of
        # an isolated or paused primary, while the other sessions of that node wait for a reply.
        self.has_short_timeout = session_id < len(self.node_ids)
        self.connections: dict[int, RespConnection] = {}
        self.connection_ids: dict[int, str] = {}
        self.siblings: list[Session] = []  # Further connections to the same node.
        self.sequence = itertools.count()
        self.calls: list[Call] = []
        self.token_transactions: deque[list[Command]] = deque(maxlen=50)
        self.expiring_keys: deque[str] = deque(maxlen=6)
        self.scan_cursor = "0"
        self.large_bucket_keys = large_buckets.list_session_keys(options.key_prefix, session_id)

    def run_load(self) -> list[Call]:
        weights = {
            self.append_to_lists: 4,
            self.read_lists: 5,
            self.append_to_cold_lists: 8,
            self.read_cold_lists: 4,
            self.send_pipeline: 1,
            self.send_alternating_pipeline: 1,
            self.send_token_transaction: 2,
            self.replay_token: 1,
            self.send_token_blocks: 1,
            self.write_disjoint_keys: 2,
            self.transfer_balance: 2,
            self.read_accounts: 1,
            self.update_register: 2,
            self.update_watched_register: 1,
            self.read_expiring_key: 3,
            self.repeat_list_read: 1,
            self.send_key_ordered_pipeline: 1,
            self.send_list_blocks: 1,
            self.send_transfer_blocks: 1,
            self.send_register_blocks: 1,
            self.write_large_buckets: 3,
            self.delete_absent_keys: 1,
            self.send_concurrent_pipelines: 1,
        }
        if self.session_id == len(self.node_ids):
            weights[self.continue_scan] = 3
        if self.has_short_timeout:
            weights = {self.access_one_list: 1}
        while time.monotonic() < self.options.end_time:
            self.random.choices(list(weights), list(weights.values()))[0]()
        return self.close()

    def close(self) -> list[Call]:
        for connection in self.connections.values():
            connection.close()
        return self.calls + [call for sibling in self.siblings for call in sibling.close()]

    def create_element(self) -> str:
        return f"{self.session_id:03x}{next(self.sequence):0{ELEMENT_BYTES - 4}x};"

    def choose_lists(self, key_count: int, generation_offset: int = 0) -> list[str]:
        generation = int(time.monotonic() / LIST_LIFETIME) + generation_offset
        # Two lists share each tag, so a transaction may have several keys in one bucket.
        return [
            f"{self.options.key_prefix}:list:{{{generation}.{index // 2}}}{index}"
            for index in self.random.sample(range(LIST_COUNT), key_count)
        ]

    def choose_cold_lists(self, key_count: int) -> list[str]:
        """Some are seconds old, and so may have locks that a fault has left."""
        age = self.random.choice([0, 0, 0, self.random.expovariate(1)])
        generation = int((time.monotonic() - age) / COLD_LIST_LIFETIME)
        return [
            f"{self.options.key_prefix}:cold:{{c{generation}.{index // 2}}}{index}"
            for index in self.random.sample(range(COLD_LIST_COUNT), key_count)
        ]

    def start_calls(self, workload: str, requests: list[list[Command]], node_id: int) -> list[Call]:
        """Sends `requests` in one write. Returns no calls if the node accepts no connection."""
        if node_id not in self.connections:
            try:
                port = self.options.resp_ports[node_id]
                timeout = SHORT_SOCKET_TIMEOUT if self.has_short_timeout else SOCKET_TIMEOUT
                self.connections[node_id] = RespConnection(port, timeout)
                self.connection_ids[node_id] = self.create_element()
            except OSError:
                time.sleep(RECONNECT_DELAY)
                return []
        pipeline_id = self.create_element() if len(requests) > 1 else ""
        now = time.monotonic()
        calls = [
            Call(workload, each, node_id, now, now, NO_REPLY, pipeline_id) for each in requests
        ]
        for call in calls:
            call.connection_id = self.connection_ids[node_id]
        self.calls += calls
        try:
            self.connections[node_id].send_commands(list(itertools.chain(*requests)))
        except OSError:
            self.connections.pop(node_id).close()
        return calls

    def finish_calls(self, calls: list[Call]) -> list[Call]:
        is_closed_by_node = False
        for call in calls:
            if connection := self.connections.get(call.node_id):
                try:
                    call.reply = [connection.read_reply() for _ in call.commands][-1]
                except OSError as error:
                    is_closed_by_node = isinstance(error, ConnectionError)
                    self.connections.pop(call.node_id).close()
            call.is_closed_by_node = is_closed_by_node
            call.end_time = time.monotonic()
        return calls

    def execute_calls(self, workload: str, *requests: list[Command]) -> list[Call]:
        return self.finish_calls(self.start_calls(workload, list(requests), self.node_id))

    def build_list_commands(self, is_cold: bool = False) -> list[Command]:
        append_count = self.random.randint(1, 3)
        key_count = append_count + self.random.randint(0, 2)
        keys = self.choose_cold_lists(key_count) if is_cold else self.choose_lists(key_count)
        element = self.create_element()
        commands = build_appends_and_reads(keys, append_count, element)
        if self.random.random() < 0.2:
            commands.append(["TXN.NORETRY"])
        if self.random.random() < 0.05:
            commands.append(["CHECK", f"{self.options.key_prefix}:absent:{element}", "EXISTS"])
        self.random.shuffle(commands)
        return commands

    def append_to_lists(self) -> None:
        self.execute_calls("list", build_multi(self.build_list_commands()))

    def read_lists(self) -> None:
        self.execute_calls("list", [["MGET", *self.choose_lists(self.random.randint(1, 4))]])

    def append_to_cold_lists(self) -> None:
        """The next call often has one of the keys, and so may overtake the outcome."""
        for _ in range(self.random.randint(1, 2)):
            self.execute_calls("list", build_multi(self.build_list_commands(is_cold=True)))
        if self.random.random() < 0.3:
            self.read_cold_lists()

    def read_cold_lists(self) -> None:
        keys = self.choose_cold_lists(self.random.randint(1, COLD_LIST_COUNT))
        self.execute_calls("list", [["MGET", *keys]])

    def repeat_list_read(self) -> None:
        """Each read leaves settled indexes for the next. Some lists are rarely or never written."""
        keys = self.choose_lists(self.random.randint(0, 2))
        keys += self.choose_lists(self.random.randint(2, 3), generation_offset=2)
        for _ in range(4):
            self.execute_calls("list", [["MGET", *keys]])
        if self.random.random() < 0.5:
            element = self.create_element()
            self.execute_calls("list", build_multi([["APPEND", key, element] for key in keys]))

    def build_list_access(self, key: str, write_probability: float) -> list[Command]:
        is_write = self.random.random() < write_probability
        return [["APPEND", key, self.create_element()] if is_write else ["GET", key]]

    def access_one_list(self) -> None:
        self.execute_calls("list", self.build_list_access(self.choose_lists(1)[0], 0.1))

    def send_pipeline(self) -> None:
        keys = self.random.choices(self.choose_lists(3), k=self.random.randint(2, 8))
        self.execute_calls("list", *(self.build_list_access(key, 0.6) for key in keys))

    def send_alternating_pipeline(self) -> None:
        """It is merged into one call that validates its reads, also in buckets that it writes."""
        keys = self.choose_cold_lists(COLD_LIST_COUNT) + self.choose_cold_lists(COLD_LIST_COUNT)
        requests = [self.build_list_access(key, index % 2) for index, key in enumerate(keys)]
        self.execute_calls("list", *requests)

    def send_key_ordered_pipeline(self) -> None:
        """The first reads occupy the node's client, so the backups confirm the later ones."""
        keys = self.choose_lists(LIST_COUNT, generation_offset=1) + self.choose_lists(LIST_COUNT)
        requests = [self.build_list_access(key, 0.05) for key in keys + keys[-4:]]
        if self.set_ordering("KEY"):
            for call in self.execute_calls("list", *requests):
                call.is_key_ordered = True
            self.set_ordering("CONNECTION")

    def set_ordering(self, mode: str) -> bool:
        calls = self.execute_calls("ordering", [["CLIENT", "ORDERING", mode]])
        if calls and calls[0].reply == "OK":
            return True
        if connection := self.connections.pop(self.node_id, None):
            connection.close()
        return False

    def send_list_blocks(self) -> None:
        blocks = [build_multi(self.build_list_commands()) for _ in range(self.random.randint(3, 8))]
        self.execute_calls("list", *blocks)

    def send_concurrent_pipelines(self) -> None:
        """Their groups wait for each other's keys, and then share a transaction. Some fail."""
        while len(self.siblings) < SIBLING_COUNT:
            self.siblings.append(Session(self.session_id, self.options))
            self.siblings[-1].sequence = self.sequence
        keys = self.choose_lists(3)
        sends = []
        for sibling in self.siblings:
            requests = [
                self.build_list_access(key, 0.8)
                for key in self.random.choices(keys, k=self.random.randint(2, 6))
            ]
            if self.random.random() < 0.3:
                requests.insert(1, build_multi(self.build_list_commands()))
            sends.append(sibling.start_calls("list", requests, self.node_id))
        with ThreadPoolExecutor(SIBLING_COUNT) as pool:
            list(pool.map(Session.finish_calls, self.siblings, sends))

    def build_token_transaction(self, is_cold: bool = False) -> list[Command]:
        token = f"{self.options.key_prefix}:{self.create_element()}"
        request = build_multi([["TXN.ID", token], *self.build_list_commands(is_cold)])
        self.token_transactions.append(request)
        return request

    def send_token_blocks(self) -> None:
        """They are merged, also with replays, a repeated token or a block without a token."""
        is_cold = self.random.random() < 0.7
        blocks = [self.build_token_transaction(is_cold) for _ in range(self.random.randint(2, 6))]
        blocks += self.random.choices(self.token_transactions, k=self.random.choice([0, 0, 1, 2]))
        if self.random.random() < 0.3:
            blocks.append(build_multi(self.build_list_commands(is_cold)))
        self.random.shuffle(blocks)
        calls = self.execute_calls("list", *blocks)
        # A client resends the rest of its pipeline on a new connection.
        if resends := [
            call.commands
            for call in calls
            if call.outcome is Outcome.UNKNOWN and call.find_commands("TXN.ID")
        ]:
            self.finish_calls(self.start_calls("list", resends, self.random.choice(self.node_ids)))

    def send_token_transaction(self) -> None:
        request = self.build_token_transaction()
        node_ids = [self.node_id]
        if self.random.random() < 0.2:
            node_ids = self.random.sample(self.node_ids, 2)
        for _ in range(MAX_TOKEN_SEND_COUNT):
            sends = [self.start_calls("list", [request], node_id) for node_id in node_ids]
            # Each reply is read by its own thread, so that a paused node delays no other end time.
            with ThreadPoolExecutor(len(sends)) as pool:
                calls = list(itertools.chain(*pool.map(self.finish_calls, sends)))
            if any(call.error_code not in ("UNKNOWN", NO_REPLY["error"]) for call in calls):
                return
            node_ids = [self.random.choice(self.node_ids)]

    def replay_token(self) -> None:
        if self.token_transactions:
            self.execute_calls("list", self.random.choice(self.token_transactions))

    def write_disjoint_keys(self) -> None:
        """The keys are new, and share their buckets with the contended lists."""
        element = self.create_element()
        appends = [["APPEND", f"{key}:{element}", element] for key in self.choose_lists(3)]
        self.execute_calls("disjoint", build_multi([["TXN.NORETRY"], *appends]))

    def choose_large_bucket_keys(self, key_count: int) -> list[str]:
        """Returns no keys once most have been retired."""
        keys = self.large_bucket_keys
        return self.random.sample(keys, key_count) if len(keys) >= key_count else []

    def execute_large_block(self, commands: list[Command]) -> None:
        keys = {command[1] for command in commands}
        if not keys or not keys.issubset(self.large_bucket_keys):
            return
        for call in self.execute_calls("large", build_multi(commands)):
            if call.outcome is Outcome.UNKNOWN:
                self.large_bucket_keys = [key for key in self.large_bucket_keys if key not in keys]

    def write_large_buckets(self) -> None:
        keys = self.choose_large_bucket_keys(LARGE_WRITE_KEY_COUNT)
        element = self.create_element()
        self.execute_large_block(
            [large_buckets.build_command(key, element, self.random) for key in keys]
        )

    def delete_absent_keys(self) -> None:
        """Most of these deletions find no key, and so write no entry."""
        for keys in [self.choose_large_bucket_keys(2)] * 4 + [self.choose_large_bucket_keys(2)]:
            self.execute_large_block([["DEL", key] for key in keys])

    def continue_scan(self) -> None:
        for call in self.execute_calls("scan", [large_buckets.build_scan(self.scan_cursor)]):
            if not call.error_code:
                self.scan_cursor = call.reply[0]

    def build_transfer(self) -> list[Command]:
        payer, payee = self.random.sample(list_account_keys(self.options.key_prefix), 2)
        amount = str(self.random.randint(1, 120))
        debit = [["CHECK", payer, "MIN", amount], ["DECRBY", payer, amount]]
        return build_multi([*debit, ["INCRBY", payee, amount]])

    def transfer_balance(self) -> None:
        self.execute_calls("account", self.build_transfer())

    def send_transfer_blocks(self) -> None:
        self.execute_calls("account", *(self.build_transfer() for _ in range(4)))

    def read_accounts(self) -> None:
        self.execute_calls("account", [["MGET", *list_account_keys(self.options.key_prefix)]])

    def choose_register(self) -> str:
        return f"{self.options.key_prefix}:register:{self.random.randrange(REGISTER_COUNT)}"

    def update_watched_register(self) -> None:
        key = self.choose_register()
        # Two equal versions around the WATCH show which version it saw.
        reads = self.execute_calls("register", [["GETV", key]], [["WATCH", key]], [["GETV", key]])
        # Some watches are abandoned by choice, so that UNWATCH is not only sent to failed nodes.
        is_abandoned = self.random.random() < 0.1
        if is_abandoned or not reads or reads[2].error_code or reads[0].reply != reads[2].reply:
            self.execute_calls("unwatch", [["UNWATCH"]])
            return
        # The ECHO only records that version.
        echo = ["ECHO", f"{key} {reads[2].reply[1]}"]
        self.execute_calls("register", build_multi([echo, ["SET", key, self.create_element()]]))

    def update_register(self) -> None:
        key = self.choose_register()
        for read in self.execute_calls("register", [["GETV", key]]):
            if read.error_code:
                return
            commands = [["CHECK", key, "VERSION", str(read.reply[1])]]
            is_delete = self.random.random() < 0.1
            commands.append(["DEL", key] if is_delete else ["SET", key, self.create_element()])
            commands.append(["GETV", key])
            if self.random.random() < 0.5:
                # A first write in another bucket makes the register a participant.
                commands.insert(0, ["INCR", f"{self.options.key_prefix}:count:{self.session_id}"])
            self.execute_calls("register", build_multi(commands))

    def send_register_blocks(self) -> None:
        """At most one of the guarded blocks may commit, and each GETV needs its own version."""
        key = self.choose_register()
        for read in self.execute_calls("register", [["GETV", key]]):
            if read.error_code:
                return
            guard = ["CHECK", key, "VERSION", str(read.reply[1])]
            blocks = [[guard, ["SET", key, self.create_element()]] for _ in range(2)]
            blocks += [[["SET", key, self.create_element()], ["GETV", key]] for _ in range(2)]
            self.execute_calls("register", *map(build_multi, blocks))

    def read_expiring_key(self) -> None:
        if self.expiring_keys and self.random.random() < 0.8:
            self.execute_calls("expiry", [["GET", self.random.choice(self.expiring_keys)]])
            return
        self.expiring_keys.append(f"{self.options.key_prefix}:expiring:{self.create_element()}")
        ttl_ms = str(2 ** self.random.randint(2, 11))
        self.execute_calls("expiry", [["SET", self.expiring_keys[-1], "value", "PX", ttl_ms]])
