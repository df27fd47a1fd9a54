"""Requests that release 0.2.0 accepted, and that the fix of a worse bug refuses."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import build_release
from harness import run_pairkv
from test_failover_reserve import start_limited_cluster
from test_import_large_hashes import build_hash, write_records
from test_outdated_inputs import copy_directories
from test_restored_files import kill_controllers, kill_nodes


@pytest.mark.xfail(reason="K10: format 3 cannot replace a large hash atomically", strict=False)
def test_import_accepts_a_large_hash_in_format_3(start_cluster, tmp_path):
    flag = "--controller-flag=--max-format-version=3"
    cluster = start_cluster(flag, node_count=2, bucket_count=1)
    cluster.run("import", write_records(tmp_path, build_hash("hash", 100_000)))
    assert cluster.connect().hlen("hash") == 100_000


@pytest.mark.xfail(reason="K13: a current copy is identical to an outdated one", strict=False)
def test_recover_proves_current_copies_of_all_directories(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    cluster.stop()
    copies = copy_directories(cluster, ("node-0", "node-1"), tmp_path)
    flags = ["--to", tmp_path / "backups", "--nodes", 2]
    result = run_pairkv("backup", "recover", *flags, *copies, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(reason="K13: a crashed node of 0.2.0 leaves no proof of its log", strict=False)
def test_recover_proves_a_crashed_cluster_of_the_previous_release(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4, binary=build_release("0.2.0"))
    kill_controllers(cluster)
    kill_nodes(cluster)
    flags = ["--to", tmp_path / "backups", "--dir", cluster.directory]
    result = run_pairkv("backup", "recover", *flags, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(reason="L3: a large bucket reserves room for its failover", strict=False)
def test_one_tag_grows_to_200_mb_on_nodes_of_512_mb(start_cluster):
    client = start_limited_cluster(start_cluster, "512MB").connect()
    for index in range(2000):
        assert client.set(f"{{guild}}{index}", b"x" * 100_000)


@pytest.mark.xfail(reason="0.2.0 cannot decode a prepared relative TTL", strict=False)
def test_previous_release_creates_backups_beside_writes_with_ttls(cluster, tmp_path):
    binary = build_release("0.2.0")

    def create_backups():
        for index in range(20):
            flags = ["--seeds", cluster.get_seeds(), "--to", tmp_path / str(index)]
            run_pairkv("backup", "create", *flags, binary=binary, timeout=15)

    def write_sessions(writer):
        client = cluster.connect()
        while not backups.done():
            client.pipeline().set(f"a{writer}", 1, ex=60).set(f"b{writer}", 1, ex=60).execute()

    with ThreadPoolExecutor(9) as pool:
        backups = pool.submit(create_backups)
        list(pool.map(write_sessions, range(8)))
        backups.result()
