"""Runs each procedure of docs/backup.md as it is written."""

import os
import re
import shutil
import subprocess

import pytest
from backup_support import read_keys, run_redis
from harness import PAIRKV, REPOSITORY, Cluster, run_pairkv, wait_until
from test_etcd_loss import kill_control_plane

DATE = "2001-02-03"
WALLETS = {f"wallet:{index}": 100 for index in range(50)}


def read_procedures(page="backup.md"):
    """Maps each heading under Procedures to its shell blocks."""
    text = (REPOSITORY / "docs" / page).read_text().split("\n## Procedures\n")[1]
    sections = text.split("\n## ")[0].split("\n### ")[1:]
    return {
        part.split("\n")[0]: re.findall(r"```sh\n(.*?)```", part, re.DOTALL) for part in sections
    }


@pytest.fixture
def new_cluster(exit_stack, tmp_path):
    """The cluster that a procedure creates as $NEW."""
    cluster = Cluster(tmp_path / "new")
    exit_stack.callback(shutil.rmtree, cluster.directory, ignore_errors=True)
    exit_stack.callback(cluster.stop)
    return cluster


@pytest.fixture
def run_block(cluster, base_port, new_cluster, tmp_path):
    cluster.connect().mset(WALLETS)

    def run(heading, index=0, succeeds=True, **variables):
        variables.setdefault("DATE", DATE)
        variables |= {
            "PATH": f"{PAIRKV.parent}:{os.environ['PATH']}",
            "CLUSTER": cluster.directory,
            "BACKUPS": tmp_path / "backups",
            "NEW": new_cluster.directory,
            "PORT": base_port,
        }
        result = subprocess.run(
            [
                "bash",
                *(["-euo", "pipefail"] if succeeds else []),
                "-c",
                read_procedures()[heading][index],
            ],
            env=os.environ | {name: str(value) for name, value in variables.items()},
            cwd=tmp_path,
            capture_output=True,
            text=True,
            timeout=300,
        )
        assert (result.returncode == 0) == succeeds, result.stdout + result.stderr
        return result.stdout

    return run


def create_backup(cluster):
    return cluster.run_json("backup", "create", "--to", cluster.directory.parent / "backups" / DATE)


def test_every_block_has_a_test():
    assert list(map(len, read_procedures().values())) == [2, 1, 1, 1, 1, 2]


def test_backup_block_is_a_crontab_command():
    """cron ends a command at a newline or a percent sign, and runs it with sh."""
    command = read_procedures()["Back up every minute"][0].strip()
    assert not {"%", "\n"} & set(command)
    subprocess.run(["sh", "-n", "-c", command], check=True)


def test_back_up_every_minute(run_block, tmp_path):
    old_directory = tmp_path / "backups/2001-01-01"
    old_directory.mkdir(parents=True)
    os.utime(old_directory, (0, 0))
    for number in (1, 2):
        assert f"backup {number} " in run_block("Back up every minute")
    assert not old_directory.exists()
    (data_file,) = (tmp_path / "backups").glob("*/backup-000001.data")
    run_block("Back up every minute", 1, DATE=data_file.parent.name)
    data_file.write_bytes(data_file.read_bytes()[::-1])
    run_block("Back up every minute", 1, succeeds=False, DATE=data_file.parent.name)
    assert "backup 3 " in run_block("Back up every minute")
    run_pairkv("backup", "verify", data_file.parent, "--backup", 3)


def test_failed_backup_deletes_no_old_one(run_block, cluster, tmp_path):
    create_backup(cluster)
    os.utime(tmp_path / "backups" / DATE, (0, 0))
    cluster.stop()
    run_block("Back up every minute", succeeds=False)
    run_block("Back up every minute", 1)


@pytest.mark.parametrize(
    "heading", ["Undo a bad deploy", "Audit the economy", "Repair chosen accounts"]
)
def test_block_fails_without_its_backup(run_block, heading):
    run_block(heading, succeeds=False, NUMBER=1)


def test_undo_a_bad_deploy(run_block, cluster, new_cluster):
    expected = read_keys(cluster.connect())
    number = create_backup(cluster)["backup"]
    cluster.connect().mset(dict.fromkeys(WALLETS, 0))
    create_backup(cluster)
    run_block("Undo a bad deploy", NUMBER=number)
    assert read_keys(new_cluster.connect()) == expected


def test_audit_and_repair_accounts(run_block, cluster):
    number = create_backup(cluster)["backup"]
    assert int(run_block("Audit the economy")) == sum(WALLETS.values())
    client = cluster.connect()
    client.mset(dict.fromkeys(WALLETS, 0))
    run_block("Repair chosen accounts", NUMBER=number)
    assert [key for key in WALLETS if client.get(key) == b"100"] == ["wallet:7", "wallet:42"]


def test_move_from_redis(run_block, cluster, base_port):
    cluster.connect().delete(*WALLETS)
    with run_redis("redis-server", base_port) as source:
        source.hset("inventory:1", "sword", 1)
        run_block("Move from Redis or Valkey", REDIS=f"redis://127.0.0.1:{base_port}/0")
    assert cluster.connect().hgetall("inventory:1") == {b"sword": b"1"}


def test_etcd_lost_its_data(run_block, cluster, new_cluster):
    cluster.wait_until_balanced()
    for directory in kill_control_plane(cluster):
        shutil.rmtree(directory)
    cluster.run("cluster", "up", "--timeout", 0)
    wait_until(lambda: "belongs to cluster" in (cluster.directory / "node-0.log").read_text())
    assert create_backup(cluster)["keys"] == len(WALLETS)
    cluster.connect().set("later", "value")
    expected = read_keys(cluster.connect())
    run_block("etcd lost its data")
    assert read_keys(new_cluster.connect()) == expected
    assert f"{len(expected)} keys" in run_block("etcd lost its data", 1)
