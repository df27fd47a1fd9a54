"""`admin drain` on links with a limited rate."""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import (
    LOOPBACK,
    PAIRKV,
    is_port_open,
    run_cluster,
    run_in_background,
    wait_until,
)
from resp_support import RespConnection

NODE_COUNT = 3
KEY_COUNT = 900
VALUE = b"v" * 100_000
WRITER_COUNT = 8
WRITES_PER_SECOND = 64
GATEWAY_PORT = 7000
SCENARIO_TIMEOUT_SECONDS = 35


def limit_node_links(megabits_per_second):
    lines = ["qdisc add dev lo root handle 1: htb"]
    for node_id in range(NODE_COUNT):
        class_id, match = f"1:{node_id + 1}", f"match ip src 127.1.0.{node_id}"
        limit = f"htb rate {megabits_per_second}mbit quantum 60000"
        lines.append(f"class add dev lo parent 1: classid {class_id} {limit}")
        lines.append(f"filter add dev lo parent 1: protocol ip u32 {match} flowid {class_id}")
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines), text=True, check=True)


@contextlib.contextmanager
def run_loaded_cluster(directory, *flags):
    """Yields a cluster with one bucket of 90 MB, and a gateway on GATEWAY_PORT."""
    flags = (*flags, "--node-flag=--source-host=127.1.0.{id}")
    address_flag = f"--resp-address={LOOPBACK}:{GATEWAY_PORT}"
    with (
        run_cluster(directory, *flags, node_count=NODE_COUNT, bucket_count=1) as cluster,
        run_in_background(
            PAIRKV, "gateway", "--seeds", cluster.get_seeds(), address_flag, stdout=sys.stderr
        ),
    ):
        wait_until(lambda: is_port_open(GATEWAY_PORT))
        with RespConnection(GATEWAY_PORT) as connection:
            for key in range(KEY_COUNT):
                wait_until(lambda key=key: connection.run_command("SET", key, VALUE) == "OK")
        yield cluster


def drain_backup_under_load(cluster, value):
    """Returns the exit code of the drain, the writers' errors and the reasons of failovers."""
    stop_event, errors = threading.Event(), []

    def overwrite_key(index):
        delay = index / WRITES_PER_SECOND
        while not stop_event.wait(delay):
            next_write_time = time.monotonic() + WRITER_COUNT / WRITES_PER_SECOND
            with RespConnection(GATEWAY_PORT) as connection:
                if (reply := connection.run_command("SET", f"writer-{index}", value)) != "OK":
                    errors.append(reply.text)
            delay = next_write_time - time.monotonic()

    backup_id = cluster.locate_key("0")["backup"]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        results = executor.map(overwrite_key, range(WRITER_COUNT))
        try:
            drain = cluster.run("admin", "drain", backup_id, "--timeout", 18, check=False)
        finally:
            stop_event.set()
        list(results)
    reasons = [failover["reason"] for failover in cluster.get_status()["recent_failovers"]]
    return {"exit_code": drain.returncode, "errors": errors, "failover_reasons": reasons}


def run_drain_in_namespace(directory, *flags, megabits_per_second, value_bytes):
    arguments = map(str, (directory / "cluster", megabits_per_second, value_bytes, *flags))
    command = ["unshare", "-rn", sys.executable, "-B", __file__, *arguments]
    try:
        return json.loads(subprocess.check_output(command, timeout=3 * SCENARIO_TIMEOUT_SECONDS))
    finally:
        shutil.rmtree(directory / "cluster", ignore_errors=True)


def test_drain_does_not_exclude_the_source_of_its_move(tmp_path):
    result = run_drain_in_namespace(tmp_path, megabits_per_second=160, value_bytes=100)
    assert [reason for reason in result["failover_reasons"] if "slow" in reason] == []
    assert result["exit_code"] == 0


def test_no_write_fails_in_a_drain_with_a_small_memory_limit(tmp_path):
    result = run_drain_in_namespace(
        tmp_path,
        "--controller-flag=--failure-timeout-ms=300",
        "--controller-flag=--drain-slow-nodes=false",
        "--node-flag=--max-memory-bytes=512MB",
        megabits_per_second=240,
        value_bytes=len(VALUE),
    )
    assert result["errors"] == []
    assert result["exit_code"] == 0


def run_scenario(directory, megabits_per_second, value_bytes, *flags):
    """Runs in a private network namespace. SIGALRM raises, which stops the cluster."""
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(SCENARIO_TIMEOUT_SECONDS)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with run_loaded_cluster(directory, *flags) as cluster:
        limit_node_links(megabits_per_second)
        print(json.dumps(drain_backup_under_load(cluster, VALUE[: int(value_bytes)])))
        signal.alarm(0)


if __name__ == "__main__":
    run_scenario(*sys.argv[1:])
