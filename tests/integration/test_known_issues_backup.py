"""Open bugs of `pairkv backup` and `pairkv import`."""

import json
import shutil

import pytest
from backup_support import observe_hash_lengths
from harness import run_pairkv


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
