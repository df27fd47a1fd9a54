"""The archive of the feed and its commands. It runs each procedure of docs/feed.md as written."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import redis
from backup_support import read_keys, write_sample_keys
from harness import (
    LOOPBACK,
    PAIRKV,
    Cluster,
    fetch_path,
    is_port_open,
    run_cluster,
    run_in_background,
    run_pairkv,
    wait_until,
)
from test_backup_runbook import DATE, new_cluster, read_procedures  # noqa: F401
from test_full_disk import run_in_mount_namespace
from transfer_load import ACCOUNTS, run_transfers


def parse_lines(text: str) -> list[Any]:
    return [json.loads(line) for line in text.split("\n") if line]


def read_archive_end(archive: Path) -> int:
    result = run_pairkv("feed", "info", archive, "--json", check=False)
    return int(json.loads(result.stdout)["end_position"]) if result.stdout else 0


def wait_for_position(archive: Path) -> int:
    """Returns a position after all earlier transactions, and before all later ones."""
    position = time.time_ns() // 1000 + 2000
    wait_until(lambda: read_archive_end(archive) >= position)
    return read_archive_end(archive)


@contextlib.contextmanager
def run_archiver(cluster: Cluster, archive: Path, *flags: object) -> Iterator[None]:
    """Waits until the archive is current, and ends the archiver with SIGKILL."""
    with run_in_background(
        PAIRKV, "feed", "archive", "--dir", cluster.directory, "--to", archive, *flags
    ):
        wait_for_position(archive)
        yield


def test_procedures(
    cluster: Cluster,
    new_cluster: Cluster,  # noqa: F811
    base_port: int,
    tmp_path: Path,
    exit_stack: contextlib.ExitStack,
) -> None:
    start_blocks, rollback_blocks = read_procedures("feed.md").values()
    (start_block,) = start_blocks
    inspection_block, dry_run_block, apply_block, restore_block = rollback_blocks
    backups, archive = tmp_path / "backups", tmp_path / "backups/feed"
    environment = os.environ | {
        "PATH": f"{PAIRKV.parent}:{os.environ['PATH']}",
        "CLUSTER": str(cluster.directory),
        "BACKUPS": str(backups),
        "DATE": DATE,
        "NEW": str(new_cluster.directory),
        "PORT": str(base_port),
    }

    def run_block(block: str) -> subprocess.CompletedProcess[str]:
        command = ["bash", "-euo", "pipefail", "-c", block]
        result = subprocess.run(command, env=environment, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        return result

    def pay_order(client: redis.Redis, token: str) -> Any:
        block = client.pipeline().execute_command("TXN.ID", token)
        return block.decrby("wallet:7", 10).incr("payments").execute()[1:]

    exit_stack.enter_context(run_in_background("bash", "-c", start_block, env=environment))
    wait_for_position(archive)
    client = cluster.connect()
    client.mset({"wallet:7": 100, "wallet:70": 100, "wallet:8": 100})
    cluster.run("backup", "create", "--to", backups / DATE)
    write_sample_keys(client)
    client.hset("inventory:7", mapping={"sword": 1, "shield": 1})
    client.expire("inventory:7", 3600)
    assert pay_order(client, "before") == [90, 1]
    earlier_keys = read_keys(client)
    seconds, microseconds = divmod(wait_for_position(archive), 10**6)
    clock_time = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(seconds))
    environment["TIME"] = f"{clock_time}.{microseconds:06} UTC"

    assert pay_order(client, "after") == [80, 2]
    client.delete("wallet:8", "inventory:7")
    client.hset("inventory:7", "sword", 9999)
    client.hset("inventory:new", "sword", 9999)
    cluster.run("backup", "create", "--to", backups / DATE)
    later_keys = read_keys(client)
    wait_for_position(archive)

    payment, wallet = parse_lines(run_block(inspection_block).stdout)
    assert payment["tokens"] == ["after"]
    changes = {change["key"]: change for change in payment["changes"]}
    assert {key: change["value"] for key, change in changes.items()} == {
        "wallet:7": "80",
        "payments": "2",
    }
    assert int(client.execute_command("GETV", "wallet:7")[1]) == changes["wallet:7"]["version"]
    assert wallet == {"key": "wallet:7", "type": "string", "value": "90"}

    dry_run = run_block(dry_run_block)
    assert {line["key"]: line["action"] for line in parse_lines(dry_run.stdout)} == {
        "wallet:7": "replace",
        "wallet:8": "recreate",
        "inventory:7": "replace",
        "inventory:new": "delete",
    }
    assert "warning: 1 of those transactions" in dry_run.stderr
    assert read_keys(client) == later_keys
    run_block(apply_block)
    assert read_keys(client) == earlier_keys | {b"payments": (b"2", False)}

    run_block(restore_block)
    restored_client = new_cluster.connect()
    assert pay_order(restored_client, "before") == [90, 1]
    assert read_keys(restored_client) == earlier_keys
    assert pay_order(restored_client, "after") == [80, 2]


def test_kills_lose_and_repeat_nothing(
    cluster: Cluster, tmp_path: Path, exit_stack: contextlib.ExitStack
) -> None:
    backups, archive, followed = tmp_path / "backups", tmp_path / "feed", tmp_path / "followed"
    cluster.run("feed", "on")
    with run_transfers(cluster.nodes[0]["resp_port"]):
        with run_archiver(cluster, archive):
            output = exit_stack.enter_context(followed.open("w"))
            exit_stack.enter_context(
                run_in_background(PAIRKV, "feed", "read", archive, "--follow", stdout=output)
            )
            second = cluster.run("feed", "archive", "--to", archive, check=False)
            assert "another process is writing" in second.stderr
            cluster.run("backup", "create", "--to", backups)
            start = wait_for_position(archive)
        for _ in range(3):
            with run_archiver(cluster, archive):
                pass
    cluster.kill_node(1)
    with run_archiver(cluster, archive):
        end = wait_for_position(archive)

    generator = random.Random(1)
    for position in [*(generator.randint(start, end) for _ in range(20)), end]:
        lines = parse_lines(run_pairkv("backup", "export", backups, "--until", position).stdout)
        balances = {line["key"]: line["value"].encode() for line in lines}
        assert len(balances) == len(ACCOUNTS) and sum(map(int, balances.values())) == 0
    cluster.wait_until_balanced()
    assert balances == dict(zip(ACCOUNTS, cluster.connect().mget(ACCOUNTS), strict=True))

    text = run_pairkv("feed", "read", archive).stdout
    wait_until(lambda: followed.read_text() == text)
    transactions = parse_lines(text)
    replayed = dict.fromkeys(ACCOUNTS, 0)
    for transaction in transactions[1:]:
        values = {change["key"]: int(change["value"]) for change in transaction["changes"]}
        assert sorted(value - replayed[key] for key, value in values.items()) == [-1, 1]
        replayed |= values
    resumed = run_pairkv("feed", "read", archive, "--after", transactions[9]["position"])
    assert parse_lines(resumed.stdout) == transactions[10:]
    command = f"'{PAIRKV}' feed read '{archive}' --follow --after {transactions[-2]['position']}"
    subprocess.run(["bash", "-o", "pipefail", "-c", f"{command} | head -1"], check=True, timeout=60)
    late = run_pairkv("backup", "export", backups, "--until", end + 10**10, check=False)
    assert (late.returncode, late.stdout) == (1, "") and "ends at" in late.stderr


def test_gap_is_never_crossed_silently(cluster: Cluster, tmp_path: Path) -> None:
    backups, archive = tmp_path / "backups", tmp_path / "feed"
    client = cluster.connect()
    cluster.run("feed", "on")
    with run_archiver(cluster, archive):
        cluster.run("backup", "create", "--to", backups)
        client.set("key", "before")
        wait_for_position(archive)
        cluster.run("feed", "off")
        time_in_gap = time.time_ns() // 1000
        client.set("key", "omitted")
        cluster.run("feed", "on")
        client.set("key", "after")
        end = wait_for_position(archive)
        for command in (
            ["feed", "read", archive],
            ["feed", "read", archive, "--since", time_in_gap],
            ["backup", "export", backups, "--until", end],
        ):
            result = run_pairkv(*command, check=False)
            assert result.returncode == 1 and "has a gap" in result.stderr, result.stderr
            assert "after" not in result.stdout
        lines = parse_lines(run_pairkv("feed", "read", archive, "--skip-gaps").stdout)
        assert [lines[0]["kind"], lines[1]["kind"]] == ["transaction", "gap"]
        cluster.run("backup", "create", "--to", backups)
        client.append("key", " the backup")
        export = run_pairkv("backup", "export", backups, "--until", wait_for_position(archive))
    assert json.loads(export.stdout)["value"] == "after the backup"


def test_lost_segments_are_reported_and_the_archiver_continues(
    cluster: Cluster, tmp_path: Path
) -> None:
    backups, archive, copy = tmp_path / "backups", tmp_path / "feed", tmp_path / "copy"
    client = cluster.connect()
    cluster.run("feed", "on")
    with run_archiver(cluster, archive):
        cluster.run("backup", "create", "--to", backups)
        client.set("key", "first")
        wait_for_position(archive)
    with run_archiver(cluster, archive):
        client.append("key", " second")
        wait_for_position(archive)
    assert run_pairkv("feed", "info", archive, check=False).returncode == 0

    def check_refusals(directory: Path, message: str) -> None:
        for command in (["read"], ["read", "--follow"], ["info"]):
            result = run_pairkv("feed", *command, directory, check=False)
            assert result.returncode == 1 and message in result.stderr, result.stderr
        flags = ["--feed", directory, "--until", "end"]
        result = run_pairkv("backup", "export", backups, *flags, check=False)
        assert (result.returncode, result.stdout) == (1, ""), result.stderr

    oldest, *_, newest = sorted(archive.glob("*.segment"))
    for name in (oldest.name, newest.name, "extent"):
        shutil.copytree(archive, copy, dirs_exist_ok=True)
        (copy / name).unlink()
        check_refusals(copy, "may have lost" if name == "extent" else "is lost")
    os.truncate(newest, 100)
    check_refusals(archive, "is lost")

    with run_archiver(cluster, archive):
        cluster.run("backup", "create", "--to", backups)
        client.append("key", " third")
        export = run_pairkv("backup", "export", backups, "--until", wait_for_position(archive))
    assert json.loads(export.stdout)["value"] == "first second third"
    lines = parse_lines(run_pairkv("feed", "read", archive, "--skip-gaps").stdout)
    assert [lines[0]["kind"], lines[1]["kind"]] == ["transaction", "gap"]
    assert lines[-1]["changes"][0]["value"] == " third"


# The bucket's change log then ends before the archiver's cursor, at it, or after it.
@pytest.mark.parametrize("write_count", [2, 3, 4])
def test_no_replay_crosses_a_return_to_copied_files(
    cluster: Cluster, tmp_path: Path, write_count: int
) -> None:
    backups, archive, copy = tmp_path / "backups", tmp_path / "feed", tmp_path / "copy"

    def append_letters(letters: str) -> None:
        cluster.wait_until_balanced()
        for letter in letters:
            cluster.connect().append("key", letter)

    cluster.run("feed", "on")
    append_letters("a")
    cluster.run("cluster", "down")
    shutil.copytree(cluster.directory, copy)
    cluster.run("cluster", "up")
    with run_archiver(cluster, archive):
        append_letters("bbb")
        cluster.run("backup", "create", "--to", backups)
        wait_for_position(archive)
    cluster.run("cluster", "down")
    shutil.rmtree(cluster.directory)
    copy.rename(cluster.directory)
    cluster.run("cluster", "up")
    append_letters("c" * write_count)
    with run_archiver(cluster, archive):
        for command in (["feed", "read", archive], ["backup", "export", backups, "--until", "end"]):
            result = run_pairkv(*command, check=False)
            assert result.returncode == 1 and "has a gap" in result.stderr, result.stderr
        later_backups = tmp_path / "later"
        cluster.run("backup", "create", "--to", later_backups)
        append_letters("d")
        end = wait_for_position(archive)
    export = run_pairkv("backup", "export", later_backups, "--until", end)
    assert json.loads(export.stdout)["value"] == "a" + "c" * write_count + "d"


def test_import_and_rollback_wait_for_the_archiver(cluster: Cluster, tmp_path: Path) -> None:
    backups, archive, source = tmp_path / "backups", tmp_path / "feed", tmp_path / "keys.jsonl"
    # The values are 1.5 times the retention of the four nodes.
    keys, value = [f"item:{index}" for index in range(600)], "x" * 10_000
    lines = [json.dumps({"key": key, "type": "string", "value": value}) + "\n" for key in keys]
    source.write_text("".join(lines))
    client = cluster.connect()
    cluster.run("feed", "on", "--retention-mib", 1)
    with run_archiver(cluster, archive):
        cluster.run("backup", "create", "--to", backups)
    refusal = cluster.run("import", source, "--timeout", 1, check=False)
    assert refusal.returncode == 1, refusal.stdout
    with run_archiver(cluster, archive):
        cluster.run("import", source)
        position = wait_for_position(archive)
        assert client.delete(*keys) == len(keys)
        wait_for_position(archive)
        # This fails if the feed has a gap.
        cluster.run(
            "feed", "rollback", "--from", backups, "--to", position, "--prefix=item:", "--apply"
        )
    assert client.mget(keys) == [value.encode()] * len(keys)


def check_archiver_resumes(directory: str, http_port: str) -> None:
    disk = Path(directory) / "disk"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "disk", disk], check=True)
    archive, port = disk / "feed", int(http_port)
    keys = [f"key:{index}" for index in range(30)]
    with run_cluster(Path(directory) / "cluster", node_count=3) as cluster:
        cluster.run("feed", "on")
        with run_archiver(cluster, archive, f"--http-address={LOOPBACK}:{port}"):
            for key in keys:
                cluster.connect().set(key, "x" * 100_000)
            no_failure = "\npairkv_feed_archive_write_failures_total 0"
            wait_until(
                lambda: is_port_open(port) and no_failure not in fetch_path(port, "/metrics")[1]
            )
            assert fetch_path(port, "/readyz")[0] == 503
            assert "\npairkv_feed_archive_gaps_total " in fetch_path(port, "/metrics")[1]
            subprocess.run(["mount", "-o", "remount,size=64m", disk], check=True)
            wait_for_position(archive)
    lines = parse_lines(run_pairkv("feed", "read", archive).stdout)
    assert sorted(line["changes"][0]["key"] for line in lines) == sorted(keys)
    shutil.rmtree(cluster.directory)


def test_archiver_resumes_after_a_full_disk(tmp_path: Path, base_port: int) -> None:
    run_in_mount_namespace(check_archiver_resumes, tmp_path, str(base_port))
