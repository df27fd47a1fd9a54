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
