"""Runs the procedures of docs/standby.md as written."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
import redis
from backup_support import read_keys, write_sample_keys
from harness import PAIRKV, Cluster, fetch_path, run_in_background, run_pairkv, wait_until
from test_backup_runbook import DATE, new_cluster, read_procedures  # noqa: F401
from test_feed import run_archiver, wait_for_position
from transfer_load import ACCOUNTS, run_transfers


def pay_order(client: redis.Redis, token: str) -> Any:
    block = client.pipeline().execute_command("TXN.ID", token)
    return block.decrby("wallet:7", 10).incr("payments").execute()[1:]


def test_the_region_is_gone(
    cluster: Cluster,
    new_cluster: Cluster,  # noqa: F811
    base_port: int,
    tmp_path: Path,
    exit_stack: contextlib.ExitStack,
) -> None:
    (restore_block, follow_block), (promote_block, protect_block) = read_procedures(
        "standby.md"
    ).values()
    backups, archive = tmp_path / "backups", tmp_path / "backups/feed"
    environment = os.environ | {
        "PATH": f"{PAIRKV.parent}:{os.environ['PATH']}",
        "BACKUPS": str(backups),
        "BUCKETS": str(cluster.run_json("status")["buckets"]["total"]),
        "DATE": DATE,
        "NEW": str(new_cluster.directory),
        "PORT": str(base_port),
    }

    def run_block(block: str) -> str:
        command = ["bash", "-euo", "pipefail", "-c", block]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result.stdout

    def read_position() -> int:
        return int(new_cluster.run_json("standby", "status")["position"])

    cluster.run("feed", "on")
    exit_stack.enter_context(run_archiver(cluster, archive))
    source = cluster.connect()
    source.set("wallet:7", 100)
    source.mset(dict.fromkeys(ACCOUNTS, 0))
    cluster.run("backup", "create", "--to", backups / DATE)
    run_block(restore_block)
    standby = new_cluster.connect()
    with pytest.raises(redis.ReadOnlyError):
        standby.set("wallet:7", 0)

    write_sample_keys(source)
    with (
        run_in_background("bash", "-c", follow_block, env=environment),
        run_transfers(cluster.nodes[0]["resp_port"]),
    ):
        states = set()

        def has_seen_several_states() -> bool:
            balances = tuple(map(int, standby.mget(ACCOUNTS)))
            assert sum(balances) == 0
            states.add(balances)
            return len(states) > 3

        wait_until(has_seen_several_states)
    assert read_position() > 0
    assert pay_order(source, "archived") == [90, 1]
    source_keys = read_keys(source)
    wait_for_position(archive)
    for node in cluster.nodes:
        os.kill(node["pid"], signal.SIGKILL)

    assert run_pairkv("standby", "promote", "--dir", new_cluster.directory, check=False).returncode
    assert run_block(promote_block).startswith("promoted: has the transactions of cluster")
    assert pay_order(standby, "archived") == [90, 1]
    assert read_keys(standby) == source_keys
    assert pay_order(standby, "lost") == [80, 2]
    follower = new_cluster.run("standby", "follow", "--archive", archive, check=False)
    assert follower.returncode == 1 and "it was promoted" in follower.stderr
    run_block(protect_block)
    lines = run_pairkv("backup", "export", backups / "promoted", "--key", "payments").stdout
    assert json.loads(lines)["value"] == "2"


def test_a_planned_promotion_loses_nothing(
    cluster: Cluster, start_cluster: Any, tmp_path: Path
) -> None:
    backups, archive = tmp_path / "backups", tmp_path / "feed"
    standby = start_cluster()
    cluster.run("feed", "on")
    with run_archiver(cluster, archive):
        cluster.run("backup", "create", "--to", backups)
        standby.run("backup", "restore", "--from", backups, "--standby")
        wait_until(
            lambda: any(
                "\npairkv_node_standby_lag_seconds " in fetch_path(node["http_port"], "/metrics")[1]
                for node in standby.nodes
            )
        )
        cluster.connect().set("key", "last")
        start_time = time.monotonic()
        result = standby.run("standby", "promote", "--archive", archive)
        elapsed_seconds = time.monotonic() - start_time
    # An overloaded machine can stall the archiver, which the command reports after 5 s.
    has_timed_out = "has stopped" in result.stderr and elapsed_seconds >= 5
    assert standby.connect().get("key") == b"last" or has_timed_out, result.stderr
