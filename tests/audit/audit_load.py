"""The sessions with a single workload, and the entry point of a load process."""

import contextlib
import gc
import itertools
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor

from audit_record import NO_NODE_ID, NO_REPLY, Call, Outcome
from audit_session import (
    RECONNECT_DELAY,
    SOCKET_TIMEOUT,
    LoadOptions,
    Session,
    build_appends_and_reads,
    build_multi,
)
from key_counts import COUNTED_KEY_PREFIX, FULL_SCAN
from update_connection import UpdateConnection

MAX_PRESENT_PAIR_COUNT = 20


class UpdateSession(Session):
    """Writes the same lists by reading and replacing them, through Client::Update."""

    def run_load(self) -> list[Call]:
        # The progress check so fails if the library never connects.
        self.calls.append(Call("update", build_multi([]), NO_NODE_ID, 0, 0, {"error": "TRYAGAIN"}))
        command = self.options.update_commands[self.session_id % len(self.options.update_commands)]
        while time.monotonic() < self.options.end_time:
            with contextlib.suppress(ConnectionError, TimeoutError):
                connection = UpdateConnection(command, SOCKET_TIMEOUT)
                with contextlib.closing(connection):
                    while time.monotonic() < self.options.end_time:
                        self.update_lists(connection)
            time.sleep(RECONNECT_DELAY)
        return self.calls

    def update_lists(self, connection: UpdateConnection) -> None:
        keys = self.choose_cold_lists(self.random.randint(1, 3))
        if self.random.random() < 0.6:
            # All sessions contend for two lists, so they take turns and read uncommitted values.
            keys[-1] = f"{self.options.key_prefix}:turns:{int(time.monotonic())}"
            keys[-1] += self.random.choice("ab")
        if self.random.random() < 0.2:
            keys += self.choose_lists(1)
        self.random.shuffle(keys)
        append_count = self.random.choice([len(keys), self.random.randint(0, len(keys))])
        element = self.create_element()[:-1] + self.random.choice(";a")
        call = Call("update", [], NO_NODE_ID, time.monotonic(), 0, NO_REPLY)
        self.calls.append(call)
        try:
            element, call.reply = connection.update_lists(keys, append_count, element)
        finally:
            call.end_time = time.monotonic()
            call.commands = build_multi(build_appends_and_reads(keys, append_count, element))


class CountSession(Session):
    """Either creates and deletes a few keys, or counts and lists all keys."""

    def run_load(self) -> list[Call]:
        present_keys: deque[list[str]] = deque()
        while time.monotonic() < self.options.end_time:
            time.sleep(self.random.uniform(0, 0.02))
            if self.session_id not in range(len(self.node_ids), len(self.node_ids) + 2):
                self.execute_calls("count", self.random.choice([[["DBSIZE"]], [FULL_SCAN]]))
            elif len(present_keys) <= self.random.randrange(MAX_PRESENT_PAIR_COUNT):
                keys = [f"{COUNTED_KEY_PREFIX}{self.create_element()}" for _ in range(2)]
                calls = self.execute_calls("counted", [["MSET", keys[0], "", keys[1], ""]])
                present_keys += [keys for call in calls if call.outcome is not Outcome.FAILED]
            else:
                calls = self.execute_calls("counted", [["DEL", *present_keys[0]]])
                if calls and calls[0].outcome is Outcome.COMMITTED:
                    present_keys.popleft()
        return self.close()


def run_session(session_id: int, options: LoadOptions) -> list[Call]:
    if options.counts_keys:
        return CountSession(session_id, options).run_load()
    session_class = Session if session_id < options.first_update_session_id else UpdateSession
    return session_class(session_id, options).run_load()


def run_sessions(session_ids: range, options: LoadOptions) -> list[Call]:
    # A full collection stops every thread of this process, which would count as reply time.
    gc.disable()
    with ThreadPoolExecutor(len(session_ids)) as pool:
        results = pool.map(run_session, session_ids, itertools.repeat(options))
        return list(itertools.chain(*results))
