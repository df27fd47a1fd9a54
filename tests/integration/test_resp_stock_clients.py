"""Stock libraries and gateways, both at their defaults, apply each trade once and whole."""

import json
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import run_in_background, wait_until
from resp_support import NODE_PROJECT, RECENT_PYTHON, RespConnection
from token_client import WORKER_COUNT

PYTHON_PROGRAM = (RECENT_PYTHON, Path(__file__).with_name("token_client.py"))
NODE_PROGRAM = ("node", NODE_PROJECT / "token_client.cjs")
PROGRAMS = {
    "redis-py": PYTHON_PROGRAM,
    "lettuce": PYTHON_PROGRAM,
    "ioredis": NODE_PROGRAM,
    "node-redis": NODE_PROGRAM,
}
PREFIXES = [f"{name}:{index}" for name in PROGRAMS for index in range(WORKER_COUNT)]
OUTAGE_SECONDS = 2.5  # Above the reply timeout.


def read_when_available(cluster, *commands):
    def try_read():
        with RespConnection(cluster.nodes[0]["resp_port"]) as connection:
            reply = connection.run_transaction(*commands)
        return isinstance(reply, list) and reply

    return wait_until(try_read)


def wait_until_every_worker_commits(cluster):
    def count_blocks():
        return read_when_available(cluster, *(("HLEN", f"{prefix}:first") for prefix in PREFIXES))

    old_counts = count_blocks()
    wait_until(
        lambda: all(new > old + 5 for old, new in zip(old_counts, count_blocks(), strict=True))
    )


def check_worker(cluster, prefix, outcomes):
    names = ("first", "second", "single", "plain")
    replies = read_when_available(cluster, *(("HGETALL", f"{prefix}:{name}") for name in names))
    first, second, single, plain = (
        dict(zip(map(int, items[::2]), map(int, items[1::2]), strict=True)) for items in replies
    )
    assert first == second, prefix
    assert not plain, prefix
    counts = first | single
    assert set(counts.values()) == {1}, prefix
    for index, outcome in enumerate(outcomes):
        assert outcome == "unknown" or (index in counts) == (outcome == "committed"), (
            prefix,
            index,
            outcome,
        )


@pytest.mark.skipif(not RECENT_PYTHON, reason="PAIRKV_RECENT_PYTHON is not set")
@pytest.mark.parametrize(
    ("fault", "count"), [("kill", 5), ("stop", 3), ("pause", 2), ("outage", 2)]
)
def test_no_trade_applies_twice_or_in_part(
    default_settings, start_cluster, start_gateway_process, base_port, exit_stack, fault, count
):
    cluster = start_cluster(node_count=2, bucket_count=16)
    gateway = start_gateway_process(cluster)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    clients = {
        name: exit_stack.enter_context(run_in_background(*program, name, base_port, **pipes))
        for name, program in PROGRAMS.items()
    }
    for _ in range(count):
        wait_until_every_worker_commits(cluster)
        if fault == "pause":
            gateway.send_signal(signal.SIGSTOP)
            time.sleep(OUTAGE_SECONDS)
            gateway.send_signal(signal.SIGCONT)
        elif fault == "outage":
            cluster.pause_node(1)
            time.sleep(OUTAGE_SECONDS)
            cluster.resume_node(1)
        else:
            gateway.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
            assert gateway.wait(10) == (-signal.SIGKILL if fault == "kill" else 0)
            gateway = start_gateway_process(cluster)
    wait_until_every_worker_commits(cluster)
    for name, client in clients.items():
        for index, outcomes in enumerate(json.loads(client.communicate(timeout=60)[0])):
            check_worker(cluster, f"{name}:{index}", outcomes)
