"""`admin recover-bucket` and `admin remove` act only on what is proven lost."""

import json
import shutil

from harness import LOOPBACK, run_pairkv, wait_until

KEYS = [f"key{index}" for index in range(200)]


def pause_pair(cluster, key):
    """Returns the holders of `key`, once the controller has evicted both."""
    location = cluster.locate_key(key)
    pair = location["primary"], location["backup"]
    for node_id in pair:
        cluster.pause_node(node_id)
    wait_until(lambda: all(cluster.get_status()["nodes"][each]["state"] == "down" for each in pair))
    return pair


def count_pending_copies(seed_flag):
    status = json.loads(run_pairkv("status", "--json", seed_flag, check=False).stdout)
    return status["buckets"]["log_only"]


def test_paused_base_of_a_log_only_backup_is_not_removed(start_cluster):
    flag = "--controller-flag=--failure-timeout-ms=1000"
    cluster = start_cluster(flag, node_count=5, bucket_count=1)
    route = cluster.locate_key("key")
    client = cluster.connect(route["backup"])
    for index in range(200):
        client.set(index, b"x" * 1_000_000)
    cluster.pause_node(route["primary"])
    seed = f"--seeds={LOOPBACK}:{cluster.get_node(route['backup'])['port']}"
    wait_until(lambda: count_pending_copies(seed))
    result = run_pairkv("admin", "remove", route["primary"], seed, check=False)
    assert "still runs" in result.stderr or not count_pending_copies(seed)


def test_paused_holders_are_neither_recovered_nor_removed(start_cluster):
    flag = "--controller-flag=--failure-timeout-ms=500"
    cluster = start_cluster(flag, node_count=6, bucket_count=16)
    cluster.wait_until_balanced()
    cluster.connect().mset(dict.fromkeys(KEYS, "value"))
    bucket = cluster.locate_key(KEYS[0])["bucket"]
    pair = pause_pair(cluster, KEYS[0])

    for subject in (bucket, "--all-lost"):
        result = cluster.run("admin", "recover-bucket", subject, "--accept-data-loss", check=False)
        assert result.returncode == 1
        assert any(f"for node {node_id}" in result.stderr for node_id in pair)
    for connection in (("--dir", cluster.directory), ("--seeds", cluster.get_seeds())):
        for node_id in pair:
            result = run_pairkv("admin", "remove", node_id, *connection, check=False)
            assert result.returncode == 1
            assert f"node {node_id} still runs" in result.stderr

    for node_id in pair:
        cluster.resume_node(node_id)
    cluster.wait_until_balanced()
    assert cluster.connect().mget(KEYS) == [b"value"] * len(KEYS)


def test_all_lost_skips_the_buckets_of_nodes_that_have_not_started(start_cluster):
    flag = "--controller-flag=--failure-timeout-ms=500"
    cluster = start_cluster(flag, node_count=6, bucket_count=64)
    cluster.wait_until_balanced()
    cluster.connect().mset(dict.fromkeys(KEYS, "value"))
    pairs = {key: set(map(cluster.locate_key(key).get, ("primary", "backup"))) for key in KEYS}
    erased_pair = pairs[KEYS[0]]
    late_pair = next(pair for pair in pairs.values() if pair.isdisjoint(erased_pair))
    cluster.stop()
    for node_id in erased_pair:
        shutil.rmtree(cluster.get_node(node_id)["data_dir"])
    cluster.run("cluster", "up", "--timeout", 0)
    for node_id in late_pair:
        cluster.pause_node(node_id)

    def recover_all_lost():
        arguments = "admin", "recover-bucket", "--all-lost", "--accept-data-loss"
        output = cluster.run(*arguments, check=False).stdout
        return not output.startswith("0 buckets") and output

    output = wait_until(recover_all_lost)
    for node_id in late_pair:
        assert f"node {node_id}" in output
        cluster.resume_node(node_id)
    cluster.wait_until_balanced()
    expected = [None if pairs[key] == erased_pair else b"value" for key in KEYS]
    assert cluster.connect().mget(KEYS) == expected
