"""`pairkv node --shards` beside a cluster of three single nodes."""

import os
import signal
import socket
import subprocess
from pathlib import Path

import pytest
import redis
from harness import (
    LOOPBACK,
    PAIRKV,
    fetch_path,
    is_port_open,
    run_in_background,
    run_pairkv,
    wait_until,
)
from resp_support import RespConnection

FIRST_ID = 10


def list_flags(directory, base_port, controllers="127.0.0.1:1", shard_count=2):
    return [
        *("node", f"--id={FIRST_ID}", f"--data-dir={directory}", f"--controllers={controllers}"),
        *(f"--listen-address={LOOPBACK}:{base_port}", "--host-label=large"),
        f"--resp-address={LOOPBACK}:{base_port + 1}",
        f"--http-address={LOOPBACK}:{base_port + 2}",
        *([f"--shards={shard_count}"] if shard_count else []),
    ]


def list_shard_pids(supervisor):
    path = Path(f"/proc/{supervisor.pid}/task/{supervisor.pid}/children")
    return [int(pid) for pid in path.read_text().split()]


def wait_for_probe(base_port, path, status_code=200):
    wait_until(lambda: is_port_open(base_port + 2))
    wait_until(lambda: fetch_path(base_port + 2, path)[0] == status_code)


def fetch_complete_metrics(base_port):
    def fetch_metrics():
        text = fetch_path(base_port + 2, "/metrics")[1]
        return text.count("\npairkv_node_info{") == 2 and text

    return wait_until(fetch_metrics)


def test_shards_serve_restart_and_stop_together(start_cluster, exit_stack, tmp_path, base_port):
    cluster = start_cluster(node_count=3)
    controllers = ",".join(
        f"{LOOPBACK}:{record['port']}" for record in cluster.read_manifest()["controllers"]
    )
    flags = list_flags(tmp_path / "large", base_port, controllers)
    supervisor = exit_stack.enter_context(
        run_in_background(PAIRKV, *flags, "--max-memory-bytes=2GB")
    )
    wait_for_probe(base_port, "/readyz")
    cluster.wait_until_balanced()
    values = {f"key-{index}": b"value" for index in range(200)}
    assert redis.Redis(LOOPBACK, base_port + 1).mset(values)

    metrics = fetch_complete_metrics(base_port)
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    for index in range(2):
        assert f'pairkv_node_info{{shard="{index}",node="{FIRST_ID + index}"}} 1\n' in metrics
        assert f'pairkv_node_memory_limit_bytes{{shard="{index}"}} {2**30}\n' in metrics

    first_pid, second_pid = list_shard_pids(supervisor)
    os.kill(second_pid, signal.SIGSTOP)
    assert "shard 1: no response" in fetch_path(base_port + 2, "/readyz")[1]
    assert 'pairkv_ready{shard="1"} 0\n' in fetch_path(base_port + 2, "/metrics")[1]
    os.kill(second_pid, signal.SIGKILL)
    wait_for_probe(base_port, "/readyz")
    assert first_pid in list_shard_pids(supervisor)
    cluster.wait_until_balanced()
    assert redis.Redis(LOOPBACK, base_port + 4).mget(list(values)) == list(values.values())

    with RespConnection(base_port + 1) as connection:
        observer = cluster.connect()
        observer.mset({"large": "x" * 2**20, "late": 0})
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        connection.socket.sendall(b"GET large\r\n" * 14 + b"INCR late\r\n")
        wait_until(lambda: observer.get("late") == b"1")
        supervisor.terminate()
        # A service manager also signals each shard, which must still deliver its replies.
        wait_until(lambda: not is_port_open(base_port + 1))
        os.kill(first_pid, signal.SIGTERM)
        assert [connection.read_reply() for _ in range(14)].count(b"x" * 2**20) == 14
        assert connection.read_reply() == 1
    assert supervisor.wait(60) == 0
    assert not is_port_open(base_port + 3)


def test_shards_stop_when_their_supervisor_is_killed(tmp_path, base_port):
    with run_in_background(PAIRKV, *list_flags(tmp_path, base_port)):
        wait_for_probe(base_port, "/livez")
    wait_until(lambda: not is_port_open(base_port) and not is_port_open(base_port + 3))


def test_shard_that_cannot_start_stops_all(tmp_path, base_port):
    with socket.create_server((LOOPBACK, base_port + 3)):
        result = run_pairkv(*list_flags(tmp_path, base_port), check=False)
    assert result.returncode == 1
    assert "shard 1 exited with code 1" in result.stderr
    assert not is_port_open(base_port)


@pytest.mark.parametrize(
    ("directory", "shard_count", "message"),
    [
        ("node-12", 2, "pairkv admin remove 12"),
        ("node-10", 0, "holds a shard"),
        (".", 2, "move its files to node-10"),
    ],
)
def test_flags_must_start_every_stored_node(tmp_path, base_port, directory, shard_count, message):
    (tmp_path / directory).mkdir(exist_ok=True)
    (tmp_path / directory / "1.wal").write_text("data")
    result = run_pairkv(*list_flags(tmp_path, base_port, shard_count=shard_count), check=False)
    assert result.returncode == 2
    assert message in result.stderr


@pytest.mark.parametrize(
    ("flag", "message"),
    [
        ("--resp-address=127.0.0.1:7415", "the port of another address"),
        ("--advertise-address=127.0.0.1:65535", "no valid port"),
    ],
)
def test_ports_of_all_shards_are_checked(tmp_path, flag, message):
    flags = ["--id=0", "--shards=2", f"--data-dir={tmp_path}", "--controllers=127.0.0.1:1"]
    result = run_pairkv("node", *flags, flag, check=False)
    assert result.returncode == 2
    assert message in result.stderr
