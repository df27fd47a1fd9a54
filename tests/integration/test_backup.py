"""`pairkv backup` on real clusters."""

import json
import shutil
import signal
import subprocess

import pytest
import redis
from backup_support import read_keys, write_sample_keys
from harness import PAIRKV, REPOSITORY, run_in_background, run_pairkv, wait_until

DATA_SET = ("--accounts", 20_000, "--hot-keys", 4, "--threads", 1, "--quiet")


def expect_failure(result, text):
    assert result.returncode == 1, result.stdout + result.stderr
    assert text in result.stderr


def audit_restore(start_cluster, directory, *flags):
    """The benchmark's audit checks that every key exists, and the sums of all coins and items."""
    target = start_cluster(node_count=3, bucket_count=100)
    target.run("backup", "restore", "--from", directory, *flags)
    target.run("bench", *DATA_SET, "--phase", "audit")
    target.stop()


def run_trades(cluster, *flags):
    return run_in_background(
        *(PAIRKV, "bench", "--dir", cluster.directory, *DATA_SET, "--phase", "run"),
        *("--rate", 2000, "--trades", 200, "--warm-up", 0, *flags),
        stdout=subprocess.PIPE,
    )


def test_backups_under_trades_and_faults_pass_the_audit(cluster, start_cluster, tmp_path):
    directory = tmp_path / "backups"
    cluster.run("bench", *DATA_SET, "--phase", "load")
    faults = ("--faults", "kill,pause,empty-disk", "--fault-interval", 4)
    results = []
    with run_trades(cluster, "--duration", 12, *faults) as bench:
        while bench.poll() is None:
            results.append(cluster.run_json("backup", "create", "--to", directory))
        assert bench.returncode == 0, bench.stdout.read()
    run_pairkv("backup", "verify", "--from", directory)
    assert sum(result["stored_bytes"] for result in results[1:]) < (
        len(results) * results[0]["stored_bytes"] / 4
    )
    # The backups that took longest met a failover.
    chosen = sorted(results, key=lambda result: result["seconds"])[-3:]
    chosen.append(max(results, key=lambda result: result["committed_prepared_writes"]))
    assert chosen[-1]["committed_prepared_writes"] > 0
    for result in chosen:
        audit_restore(start_cluster, directory, "--backup", result["backup"])


def test_backup_survives_a_kill_during_its_read(cluster, start_cluster, tmp_path):
    directory = tmp_path / "backups"
    cluster.run("bench", *DATA_SET, "--phase", "load")
    command = (PAIRKV, "backup", "create", "--dir", cluster.directory, "--to", directory)
    data_file = directory / "backup-000001.data"
    with run_trades(cluster, "--duration", 600):
        with run_in_background(*command, "--node-rate-mb", 1) as first:
            wait_until(lambda: data_file.exists() and data_file.stat().st_size > 0)
            first.send_signal(signal.SIGSTOP)
            second = run_pairkv(*command[1:], "--timeout", 1, check=False)
            expect_failure(second, "another process is writing")
        assert "incomplete" in run_pairkv("backup", "list", directory).stdout
        expect_failure(run_pairkv("backup", "verify", directory, check=False), "no complete backup")
        data_file.unlink()
        with run_in_background(
            *command, "--node-rate-mb", 1, "--json", stdout=subprocess.PIPE
        ) as run:
            wait_until(lambda: data_file.exists() and data_file.stat().st_size > 0)
            cluster.kill_node(1)
            assert json.loads(run.communicate(timeout=120)[0])["cuts"] > 1
    audit_restore(start_cluster, directory)


def test_disks_of_killed_nodes_pass_the_audit(cluster, start_cluster, tmp_path):
    cluster.run("bench", *DATA_SET, "--phase", "load")
    cluster.wait_until_balanced()
    recover = ("backup", "recover", "--to", tmp_path / "backups")
    expect_failure(cluster.run(*recover, check=False), "all nodes must be stopped")
    with run_trades(cluster, "--duration", 600):
        create = ("backup", "create", "--to", tmp_path / "live")
        wait_until(lambda: cluster.run_json(*create)["committed_prepared_writes"] > 0)
        for node in cluster.nodes:
            cluster.signal_node(node["id"], signal.SIGKILL)
    cluster.stop()
    assert cluster.run_json(*recover)["unproven_buckets"] == []
    audit_restore(start_cluster, tmp_path / "backups")

    shutil.rmtree(cluster.directory / "node-2")
    result = cluster.run(*recover, "--json", check=False)
    expect_failure(result, "only one disk has its latest epoch")
    assert 0 < len(json.loads(result.stdout)["unproven_buckets"]) < 256
    restore = ("backup", "restore", "--from", tmp_path / "backups", "--seeds", "127.0.0.1:1")
    expect_failure(run_pairkv(*restore, check=False), "--accept-unproven")
    audit_restore(start_cluster, tmp_path / "backups", "--accept-unproven")

    shutil.rmtree(cluster.directory / "node-3")
    expect_failure(cluster.run(*recover, check=False), "no disk has a copy")


def run_reward(client):
    reward = client.pipeline()
    reward.execute_command("TXN.ID", "reward")
    return reward.incrby("wallet", 5).execute()[-1]


def test_restore_keeps_types_ttls_and_tokens_but_no_version(start_cluster, secrets, tmp_path):
    directory = tmp_path / "backups"
    source_cluster = start_cluster(*secrets.password_flags, *secrets.tls_flags)
    source = source_cluster.connect(
        password=secrets.application_password, ssl=True, ssl_ca_certs=secrets.ca_file
    )
    write_sample_keys(source)
    assert run_reward(source) == 5
    create = ("backup", "create", "--to", directory, "--seeds", source_cluster.get_seeds())
    create += ("--tls-ca-file", secrets.ca_file, "--password-file")
    expect_failure(
        run_pairkv(*create, secrets.get_password_file("application"), check=False), "role"
    )
    run_pairkv(*create, secrets.get_password_file("admin"))

    target_cluster = start_cluster(*secrets.password_flags, node_count=2, bucket_count=7)
    restore = ("backup", "restore", "--from", directory)
    application_flag = ("--password-file", secrets.get_password_file("application"))
    expect_failure(target_cluster.run(*restore, *application_flag, check=False), "role")
    target_cluster.run(*restore)
    target = target_cluster.connect(password=secrets.application_password)
    assert read_keys(target) == read_keys(source)
    assert target.dbsize() == source.dbsize()
    assert run_reward(target) == 5
    for client in (source, target):
        version = client.execute_command("GETV", "wallet")[1]
        check = target.pipeline()
        check.execute_command("CHECK", "wallet", "VERSION", version)
        if client is target:
            assert check.incr("wallet").execute()[-1] == 6
        else:
            with pytest.raises(redis.ResponseError, match="CHECKFAILED"):
                check.incr("wallet").execute()
    expect_failure(target_cluster.run(*restore, check=False), "the cluster has data")
    expect_failure(source_cluster.run(*restore, check=False), "the cluster has data")
    create_other = ("backup", "create", "--to", directory)
    expect_failure(target_cluster.run(*create_other, check=False), "use another directory")


def test_restore_resumes_after_it_is_killed(cluster, start_cluster, tmp_path):
    directory = tmp_path / "backups"
    data_set = ("--accounts", 200_000, "--quiet")
    cluster.run("bench", *data_set, "--phase", "load")
    cluster.run("backup", "create", "--to", directory)
    target = start_cluster()
    client = target.connect()
    with run_in_background(
        PAIRKV, "backup", "restore", "--dir", target.directory, directory
    ) as run:
        while client.dbsize() == 0:
            assert run.poll() is None
    assert target.run_json("backup", "restore", directory)["resumed"]
    target.run("bench", *data_set, "--phase", "audit")


def test_damaged_backup_is_refused_by_every_command(cluster, start_cluster, tmp_path):
    directory = tmp_path / "backups"
    write_sample_keys(cluster.connect())
    cluster.run("backup", "create", "--to", directory)
    data = bytearray((directory / "backup-000001.data").read_bytes())
    data[len(data) // 2] ^= 1
    (directory / "backup-000001.data").write_bytes(data)
    target = start_cluster(node_count=2)
    for command in (["list"], ["verify"], ["export"], ["restore", "--dir", target.directory]):
        result = run_pairkv("backup", *command, "--from", directory, check=False)
        expect_failure(result, "wrong checksum")
        assert "complete" not in result.stdout and "{" not in result.stdout
    assert target.connect().dbsize() == 0


def test_backup_of_format_1_is_readable():
    fixture = REPOSITORY / "tests/compatibility/backup_version_1"
    run_pairkv("backup", "verify", fixture)
    assert run_pairkv("backup", "export", fixture).stdout == (fixture / "export.jsonl").read_text()


def test_backup_of_format_3_and_archive_of_format_1_are_readable() -> None:
    fixture = REPOSITORY / "tests/compatibility/backup_version_3"
    run_pairkv("backup", "verify", fixture)
    for command, expected_name in (
        (["backup", "export", fixture], "export.jsonl"),
        (["backup", "export", fixture, "--until", "end"], "export_at_end.jsonl"),
        (["feed", "read", fixture / "feed"], "feed.jsonl"),
    ):
        assert run_pairkv(*command).stdout == (fixture / expected_name).read_text()


def test_backup_of_format_2_restores_with_its_token(start_cluster):
    fixture = REPOSITORY / "tests/compatibility/backup_version_2"
    assert run_pairkv("backup", "export", fixture).stdout == (fixture / "export.jsonl").read_text()
    target = start_cluster(node_count=2, bucket_count=4)
    target.run("backup", "restore", fixture)
    block = target.connect().pipeline().execute_command("TXN.ID", "deposit").incrby("wallet:1", 5)
    assert block.execute() == [b"OK", 105]
