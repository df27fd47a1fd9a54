"""The steps of "Trades are slow" in docs/operations.md name a hot key, and then a slow disk."""

import contextlib
import functools
import itertools
import os
import re
import subprocess
import threading
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PAIRKV, Cluster, fetch_path, wait_until
from resp_support import Error, RespConnection

CALLER_COUNT = 8
SLOW_NODE = 2
SLOW_SYNC_SECONDS = 0.05  # As in slow_disk.c.


def restart_with_slow_disk(cluster: Cluster, flag_file: Path) -> None:
    library = flag_file.with_name("slow_disk.so")
    source = Path(__file__).with_name("slow_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    cluster.run("cluster", "stop-node", SLOW_NODE)
    environment = {**os.environ, "LD_PRELOAD": str(library), "SLOW_DISK_FLAG": str(flag_file)}
    environment["ASAN_OPTIONS"] = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    arguments = ["cluster", "start-node", str(SLOW_NODE), "--dir", str(cluster.directory)]
    subprocess.run([PAIRKV, *arguments], env=environment, check=True)
    cluster.wait_until_balanced()


def try_set_value(port: int, key: str, byte_count: int) -> bool:
    with RespConnection(port) as connection:
        reply = connection.run_command("TXN.RUN", key, "SET", key, "x" * byte_count)
        return not isinstance(reply, Error)


@contextlib.contextmanager
def run_trades(port: int, choose_key: Callable[[], str]) -> Iterator[None]:
    """Runs versioned trades, whose failures do not matter."""
    is_done = threading.Event()

    def trade() -> None:
        while not is_done.is_set():
            # A connection refuses further writes after -UNKNOWN.
            with RespConnection(port) as connection:
                key = choose_key()
                reply = connection.run_pipeline([("GETV", key)] * 20)[-1]
                if not isinstance(reply, Error):
                    block = [("TXN.ID", uuid.uuid4()), ("CHECK", key, "VERSION", reply[1])]
                    connection.run_pipeline([("MULTI",), *block, ("INCR", key), ("EXEC",)])

    with ThreadPoolExecutor(CALLER_COUNT) as pool:
        futures = [pool.submit(trade) for _ in range(CALLER_COUNT)]
        try:
            yield
        finally:
            is_done.set()
        for future in futures:
            future.result()


def list_slow_trades(connection: RespConnection, min_seconds: float = 0) -> list[tuple[str, str]]:
    """Returns the first key and the details of each."""
    return [
        (words[1].decode(), words[-1].decode())
        for _, _, duration_us, words, *_ in connection.run_command("SLOWLOG", "GET", 128)
        if words[0] == b"exec" and duration_us >= 1e6 * min_seconds
    ]


def read_sync_totals(cluster: Cluster) -> list[list[float]]:
    """Returns the count and the seconds of each node's syncs."""
    pattern = re.compile(r"^pairkv_disk_sync_seconds_(?:count|sum) (\S+)$", re.MULTILINE)
    pages = [fetch_path(node["http_port"], "/metrics")[1] for node in cluster.nodes]
    return [[float(value) for value in pattern.findall(page)] for page in pages]


def test_the_runbook_names_a_hot_key_and_then_a_slow_disk(
    start_cluster: Callable[..., Cluster], start_gateway: Callable[..., int], tmp_path: Path
) -> None:
    # A drain would remove the second cause before it is found.
    cluster = start_cluster(
        "--node-flag=--io-uring-disk=false", "--controller-flag=--drain-slow-nodes=false"
    )
    flag_file = tmp_path / "disk-is-slow"
    restart_with_slow_disk(cluster, flag_file)
    port = start_gateway(cluster, "--slow-log-ms=0")

    def list_keys(field: str) -> list[str]:
        return [item["key"] for item in cluster.get_status()[field]]

    with RespConnection(port) as operator:
        for key, byte_count in {"small": 100, "large": 5000, "largest": 100_000}.items():
            wait_until(functools.partial(try_set_value, port, key, byte_count))
        wait_until(lambda: list_keys("large_keys") == ["largest", "large"])

        with run_trades(port, lambda: "bank"):
            wait_until(
                lambda: any(
                    key == "bank" and "outcome=check_failed" in details
                    for key, details in list_slow_trades(operator)
                )
            )
            wait_until(lambda: list_keys("contended_keys") == ["bank"])
            wait_until(lambda: list_keys("read_keys") == ["bank"])

        key_numbers = itertools.count()
        flag_file.touch()
        assert operator.run_command("SLOWLOG", "RESET") == "OK"
        start_totals = read_sync_totals(cluster)

        def count_uncontended_slow_keys() -> int:
            trades = list_slow_trades(operator, SLOW_SYNC_SECONDS)
            return len({key for key, details in trades if "lock_wait_us=0 retries=0" in details})

        def is_slow_disk_identified() -> bool:
            totals = zip(start_totals, read_sync_totals(cluster), strict=True)
            deltas = [(end[0] - start[0], end[1] - start[1]) for start, end in totals]
            if not all(count for count, _ in deltas):
                return False
            mean_seconds = [seconds / count for count, seconds in deltas]
            slow_mean_seconds = mean_seconds.pop(SLOW_NODE)
            # The nodes share one disk, whose own latency adds to every mean.
            return slow_mean_seconds > max(SLOW_SYNC_SECONDS / 2, *mean_seconds)

        with run_trades(port, lambda: f"player:{next(key_numbers)}"):
            wait_until(lambda: count_uncontended_slow_keys() >= 5)
            wait_until(lambda: not list_keys("contended_keys"))
            wait_until(is_slow_disk_identified)
