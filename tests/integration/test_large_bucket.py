"""A bucket at its limit of 1,000,000 keys, on real processes."""

from harness import wait_until
from transfer_load import run_transfers

KEY_COUNT = 999_000  # Leaves room for the keys of run_transfers.
KEYS_PER_COMMAND = 500


def write_keys(client, start, value):
    client.mset({f"{{large}}{index}": value for index in range(start, start + KEYS_PER_COMMAND)})


def get_holders(cluster):
    route = cluster.locate_key("{large}0")
    return [route["primary"], route["backup"]]


def sum_counter(cluster, name):
    return sum(node.get("counters", {}).get(name, 0) for node in cluster.get_status()["nodes"])


def test_large_bucket_is_compacted_verified_and_copied_without_an_eviction(start_cluster):
    cluster = start_cluster()
    client = cluster.connect()
    for start in range(0, KEY_COUNT, KEYS_PER_COMMAND):
        write_keys(client, start, "a" * 100)
    with run_transfers(cluster.get_node(0)["resp_port"]):
        # Keys change until compaction has rewritten the bucket and freed its first segments.
        for start in range(0, KEY_COUNT, KEYS_PER_COMMAND):
            write_keys(client, start, "b" * 100)
            client.set("{large}filler", b"x" * (1 << 20))
            if start % 10_000 == 0 and sum_counter(cluster, "log_segments_released") > 0:
                break
        assert sum_counter(cluster, "log_compaction_images") > 0
        cluster.run("verify")
        assert len(set(client.scan_iter(match="{large}*000"))) == (KEY_COUNT - 1) // 1000
        cluster.run("admin", "drain", get_holders(cluster)[0])
    assert sum_counter(cluster, "log_staged_images") > 0
    assert cluster.get_status()["failover_count"] == 0

    killed_node = get_holders(cluster)[0]
    cluster.kill_node(killed_node)
    wait_until(lambda: killed_node not in get_holders(cluster))
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0)
    assert cluster.get_status()["failover_count"] == 1

    cluster.stop()
    cluster.run("cluster", "up")
    assert cluster.run_json("verify")["keys"] > KEY_COUNT
    values = cluster.connect().mget("{large}0", f"{{large}}{KEY_COUNT - 1}")
    assert values == [b"b" * 100, b"a" * 100]
