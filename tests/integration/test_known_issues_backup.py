"""Open bugs of `pairkv backup` and `pairkv import`."""

import json
import shutil
import time

import pytest
import redis
from backup_support import observe_hash_lengths
from harness import LOOPBACK, run_pairkv


@pytest.mark.xfail(reason="5.7: a hash above one transaction is replaced in parts", strict=False)
def test_import_replaces_any_hash_atomically(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    record = {"key": "hash", "type": "hash", "fields": dict.fromkeys(range(150_000), "v")}
    (tmp_path / "keys.jsonl").write_text(json.dumps(record))
    assert observe_hash_lengths(cluster, tmp_path / "keys.jsonl", "hash") == {150_000}


@pytest.mark.xfail(reason="W7: copies of all disks from an earlier stop look current", strict=False)
def test_recover_doubts_old_copies_of_all_directories(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    cluster.connect().set("key", "old")
    cluster.stop()
    copies = [
        shutil.copytree(cluster.directory / name, tmp_path / name) for name in ("node-0", "node-1")
    ]
    cluster.run("cluster", "up")
    cluster.connect().set("key", "new")
    cluster.stop()
    recover = ("backup", "recover", "--to", tmp_path / "backups", "--nodes", 2)
    assert run_pairkv(*recover, *copies, check=False).returncode == 1


@pytest.mark.xfail(reason="K6: a backup lacks the outages that extend a token", strict=False)
def test_restore_keeps_a_token_that_an_outage_extends(start_cluster, start_gateway, tmp_path):
    source = start_cluster(node_count=2, bucket_count=4)
    target = start_cluster(node_count=2, bucket_count=4)

    def send_payment(client):
        return client.pipeline().execute_command("TXN.ID", "payment").incr("wallet").execute()[-1]

    port = start_gateway(source, "--token-retention-seconds", 3)
    assert send_payment(redis.Redis(LOOPBACK, port, socket_timeout=30)) == 1
    source.stop()
    time.sleep(7)
    source.run("backup", "recover", "--to", tmp_path / "backups")
    target.run("backup", "restore", "--from", tmp_path / "backups")
    source.run("cluster", "up")
    assert (send_payment(source.connect()), send_payment(target.connect())) == (1, 1)
