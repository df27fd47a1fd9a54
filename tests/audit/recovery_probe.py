"""Measures the time until every client is served again, and until all older locks are released.

The load accepts -TRYAGAIN at any time, so it cannot see one client that stays stuck.
"""

import contextlib
import functools
import itertools
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from audit_cluster import Cluster, Process, fetch_metrics
from audit_record import RECOVERY_TIMEOUT
from audit_session import RECONNECT_DELAY, SOCKET_TIMEOUT
from resp_connection import RespConnection
from update_connection import UpdateConnection

# With this many keys for each node, a call misses a given node with a probability of e^-12.
KEYS_PER_NODE = 12
LOCK_AGE_PATTERN = re.compile(r"^pairkv_node_oldest_prepared_seconds (\S+)$", re.MULTILINE)


def measure_time_until(predicate: Callable[[], bool]) -> float:
    """Gives up after twice RECOVERY_TIMEOUT."""
    start_time = time.monotonic()
    while time.monotonic() < start_time + 2 * RECOVERY_TIMEOUT:
        with contextlib.suppress(OSError):
            if predicate():
                break
        time.sleep(RECONNECT_DELAY)
    return time.monotonic() - start_time


class RecoveryProbe:
    """Its clients are the one in each node, and C++ clients that live through all faults."""

    def __init__(self, cluster: Cluster) -> None:
        self.nodes = cluster.list_processes("nodes")
        commands = cluster.list_update_commands()
        self.libraries = [UpdateConnection(command, SOCKET_TIMEOUT) for command in commands]

    def close(self) -> None:
        for library in self.libraries:
            library.close()

    def list_keys(self, owner: object) -> list[str]:
        return [f"probe:{owner}:{index}" for index in range(KEYS_PER_NODE * len(self.nodes))]

    def count_keys(self) -> int:
        return sum(len(self.list_keys(node["id"])) for node in self.nodes)

    def try_resp_write(self, node: Process) -> bool:
        pairs = zip(self.list_keys(node["id"]), itertools.repeat(""))
        with contextlib.closing(RespConnection(node["resp_port"], SOCKET_TIMEOUT)) as connection:
            connection.send_commands([["MSET", *itertools.chain(*pairs)]])
            return connection.read_reply() == "OK"

    def try_library_read(self, library: UpdateConnection) -> bool:
        return isinstance(library.update_lists(self.list_keys("absent"), 0, ";")[1], list)

    def send_library_reads(self) -> None:
        with ThreadPoolExecutor(len(self.libraries)) as pool:
            list(pool.map(self.try_library_read, self.libraries))

    def measure_recovery(self, failed_node_id: int | None = None) -> dict[str, float]:
        """Returns the seconds that each client, and the locks of each node, took."""
        start_time = time.monotonic()

        def has_only_newer_locks(node: Process) -> bool:
            elapsed = time.monotonic() - start_time
            return float(LOCK_AGE_PATTERN.findall(fetch_metrics(node))[0]) <= elapsed

        predicates = {
            f"library {index}": functools.partial(self.try_library_read, library)
            for index, library in enumerate(self.libraries)
        }
        for node in self.nodes:
            if node["id"] != failed_node_id:
                predicates[f"client {node['id']}"] = functools.partial(self.try_resp_write, node)
                predicates[f"locks {node['id']}"] = functools.partial(has_only_newer_locks, node)
        with ThreadPoolExecutor(len(predicates)) as pool:
            durations = pool.map(measure_time_until, predicates.values())
            return dict(zip(predicates, durations, strict=True))
