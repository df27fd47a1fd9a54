"""All results of a transaction, and its failure, are those of one instant."""

import time
from concurrent.futures import ThreadPoolExecutor

from resp_support import RespConnection


def find_keys_of_primaries(cluster, node_ids):
    keys = {cluster.locate_key(key)["primary"]: key for key in range(32)}
    return [keys[node_id] for node_id in node_ids]


def test_checks_that_fail_in_two_buckets_report_a_state_that_existed(start_cluster):
    cluster = start_cluster(bucket_count=16)
    constant_key, first_key, second_key = find_keys_of_primaries(cluster, range(3))
    zero_key = f"{{{first_key}}}zero"
    writer = cluster.connect()
    writer.mset({constant_key: 1, first_key: 0, second_key: 0, zero_key: 0})
    # The vote of constant_key's bucket delays the home's evaluation, which widens the race.
    checks = [("CHECK", key, "EQ", 1) for key in (constant_key, first_key, second_key, zero_key)]
    deadline = time.monotonic() + 4

    def write_equal_values():
        while time.monotonic() < deadline:
            for value in (1, 0):
                writer.mset({first_key: value, second_key: value})

    with ThreadPoolExecutor() as pool, RespConnection(cluster.get_node(1)["resp_port"]) as reader:
        writes = pool.submit(write_equal_values)
        while not writes.done():
            # If the check of second_key is false, so is the earlier one of first_key.
            assert "CHECKFAILED command 3 " not in str(reader.run_transaction(*checks))
        writes.result()


def test_ttl_starts_after_a_write_that_its_transaction_sees(start_cluster):
    cluster = start_cluster(bucket_count=16)
    counter_key, lease_key = find_keys_of_primaries(cluster, range(2))
    writer, client = cluster.connect(), cluster.connect()
    deadline = time.monotonic() + 3

    def write_markers():
        count = 0
        while time.monotonic() < deadline:
            count += 1
            marker_key = f"{{{counter_key}}}{count}"
            writer.pipeline().set(counter_key, count).set(marker_key, 1, ex=600).execute()

    with ThreadPoolExecutor() as pool:
        writes = pool.submit(write_markers)
        while not writes.done():
            block = client.pipeline().incrby(counter_key, 0).set(lease_key, 1, ex=600)
            # A large value delays the vote of the lease's bucket.
            count = block.set(f"{{{lease_key}}}data", bytes(1 << 20)).execute()[0]
            # The marker is read last, so a delay between these reads cannot fail the assertion.
            assert client.pttl(lease_key) >= client.pttl(f"{{{counter_key}}}{count}")
        writes.result()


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
