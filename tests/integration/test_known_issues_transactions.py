"""Open bugs of transactions. Each test asserts the behaviour that is promised."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from resp_support import RespConnection


def find_keys_of_primaries(cluster, node_ids):
    keys = {cluster.locate_key(key)["primary"]: key for key in range(32)}
    return [keys[node_id] for node_id in node_ids]


@pytest.mark.xfail(reason="U11: keys stay locked while their trade's home is down", strict=False)
def test_key_of_running_pair_is_readable_while_the_home_is_down(start_cluster):
    cluster = start_cluster(
        "--partners", 1, "--controller-flag=--failure-timeout-ms=1000", bucket_count=2
    )
    locations = {key: cluster.locate_key(key) for key in map(str, range(8))}
    home_key, other_key = (
        next(key for key in locations if locations[key]["bucket"] == bucket) for bucket in range(2)
    )
    home, other = locations[home_key], locations[other_key]
    client = cluster.connect(other["primary"])
    client.mset({home_key: 0, other_key: 0})

    # The vote waits for the paused backup until both holders of the home are down.
    cluster.pause_node(other["backup"])
    connection = client.connection_pool.get_connection("MULTI")
    for command in ("MULTI", "TXN.ID trade", f"INCR {home_key}", f"INCR {other_key}", "EXEC"):
        connection.send_command(*command.split())
    time.sleep(0.05)
    for role in ("backup", "primary"):
        cluster.signal_node(home[role], signal.SIGKILL)
    cluster.resume_node(other["backup"])
    time.sleep(3)
    assert client.get(other_key) in (b"0", b"1")


@pytest.mark.xfail(reason="PTTL: each bucket reports it at its own evaluation", strict=False)
def test_keys_with_one_expiry_time_have_one_pttl_in_a_transaction(start_cluster):
    cluster = start_cluster(bucket_count=16)
    first_key, second_key = find_keys_of_primaries(cluster, range(2))
    client = cluster.connect()
    expiry_ms = time.time_ns() // 10**6 + 3_600_000
    for key in (first_key, second_key):
        client.set(key, 1, pxat=expiry_ms)
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline:
        first_ttl_ms, second_ttl_ms = client.pipeline().pttl(first_key).pttl(second_key).execute()
        assert first_ttl_ms == second_ttl_ms


@pytest.mark.xfail(reason="G19: expiring keys restart a hot key's blocks", strict=False)
def test_blocks_on_a_hot_key_commit_while_their_other_keys_expire(cluster, start_gateway):
    ports = [start_gateway(cluster) for _ in range(2)]
    deadline = time.monotonic() + 6

    def renew_keys(index):
        block = [
            ("SET", f"cooldown:{index}", 1, "PX", 50),
            ("SET", f"session:{index}", 1, "EX", 600),
        ]
        with RespConnection(ports[index % 2]) as connection:
            while time.monotonic() < deadline:
                assert isinstance(connection.run_transaction(("INCR", "guild"), *block), list)

    with ThreadPoolExecutor(600) as pool:
        list(pool.map(renew_keys, range(600)))


@pytest.mark.xfail(reason="G19: plain renewals of a TTL restart a hot key's blocks", strict=False)
def test_blocks_that_renew_a_hot_key_commit_beside_plain_renewals(cluster, start_gateway):
    ports = [start_gateway(cluster) for _ in range(4)]
    renewal = "EXPIRE", "guild", 600
    deadline = time.monotonic() + 5

    def renew_key(index):
        block = [("INCR", "guild"), renewal, ("SET", f"session:{index}", 1, "EX", 600)]
        with RespConnection(ports[index % 4]) as connection:
            while time.monotonic() < deadline:
                if index < 20:
                    connection.run_command(*renewal)
                else:
                    assert isinstance(connection.run_transaction(*block), list)

    with ThreadPoolExecutor(620) as pool:
        list(pool.map(renew_key, range(620)))
