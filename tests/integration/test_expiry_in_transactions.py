"""A transaction sees all its keys at one time, and commits although they keep expiring."""

import time
from concurrent.futures import ThreadPoolExecutor

from resp_support import Error, RespConnection

KEYS = [f"offer:{index}" for index in range(800)]


def test_deletion_counts_both_or_none_of_two_keys_with_one_expiry_time(cluster):
    client = cluster.connect()
    for _ in range(10):
        first_expiry_ms = time.time_ns() // 10**6 + 200
        transaction = client.pipeline()
        for index, key in enumerate(KEYS):
            transaction.set(key, 1, pxat=first_expiry_ms + index // 2)
        transaction.execute()
        time.sleep(0.2)
        assert client.delete(*KEYS) % 2 == 0


def test_wide_increment_commits_while_its_keys_expire(cluster):
    client = cluster.connect()
    sets, increments = client.pipeline(transaction=False), client.pipeline()
    keys = range(1, 10_001)
    for key in keys:
        sets.set(key, 0, px=key)
    increments.exists(*keys)
    for key in keys[9::10][:999]:
        increments.incr(key)
    sets.execute()
    assert increments.execute()[1:] == [1] * 999


def test_equal_ttls_of_one_transaction_end_together(cluster):
    client = cluster.connect()
    for _ in range(10):
        transaction = client.pipeline()
        for key in KEYS:
            transaction.set(key, 1, px=100)
        transaction.execute()
        while key_count := client.exists(*KEYS[:40]):
            assert key_count == 40


def test_version_check_fails_before_a_later_check_with_the_same_expiry_time(cluster):
    def get_failure(index):
        first_key, second_key = f"first:{index}", f"second:{index}"
        with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
            expiry_ms = time.time_ns() // 10**6 + 30
            sets = [("SET", key, 1, "PXAT", expiry_ms) for key in (first_key, second_key)]
            connection.run_transaction(*sets)
            version = connection.run_command("GETV", first_key)[1] or 1  # 0 would always pass.
            checks = ("CHECK", first_key, "VERSION", version), ("CHECK", second_key, "EXISTS")
            while True:
                reply = connection.run_transaction(*checks, ("INCR", f"third:{index}"))
                if isinstance(reply, Error) and reply.text.startswith("CHECKFAILED"):
                    return reply.text.split()[2]

    with ThreadPoolExecutor(12) as pool:
        assert set(pool.map(get_failure, range(1000))) == {"1"}
