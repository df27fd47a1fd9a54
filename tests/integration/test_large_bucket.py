"""A bucket at its limit of 1,000,000 keys, on real processes."""

from harness import wait_until
from transfer_load import run_transfers

KEY_COUNT = 999_000  # Leaves room for the keys of run_transfers.
KEYS_PER_COMMAND = 500


def write_keys(client, value):
    for start in range(0, KEY_COUNT, KEYS_PER_COMMAND):
        client.mset({f"{{large}}{index}": value for index in range(start, start + KEYS_PER_COMMAND)})


def get_holders(cluster):
    route = cluster.locate_key("{large}0")
    return [route["primary"], route["backup"]]


def sum_counter(cluster, name):
    return sum(node.get("counters", {}).get(name, 0) for node in cluster.get_status()["nodes"])


def test_large_bucket_is_compacted_verified_and_copied_without_an_eviction(cluster):
    client = cluster.connect()
    write_keys(client, "a" * 100)
    with run_transfers(cluster.get_node(0)["resp_port"]):
        # Overwriting twice takes the log past the size at which compaction starts.
        for letter in "bc":
            write_keys(client, letter * 100)
        assert sum_counter(cluster, "log_compaction_images") > 0
        cluster.run("verify")
        drained_node = get_holders(cluster)[0]
        cluster.run("admin", "drain", drained_node)
    assert sum_counter(cluster, "log_staged_images") > 0
    assert cluster.get_status()["failover_count"] == 0

    # The remaining holder is the only source of the next copy, and each then recovers from its log.
    for expected_failover_count in (1, 2):
        killed_node = min(get_holders(cluster))
        cluster.kill_node(killed_node)
        wait_until(lambda node=killed_node: node not in get_holders(cluster))
        wait_until(lambda: cluster.run("verify", check=False).returncode == 0)
        assert cluster.get_status()["failover_count"] == expected_failover_count
        cluster.start_node(killed_node)
        cluster.wait_until_balanced()
    cluster.stop()
    cluster.run("cluster", "up")
    assert cluster.run_json("verify")["keys"] >= KEY_COUNT
    assert cluster.connect().get(f"{{large}}{KEY_COUNT - 1}") == b"c" * 100
