"""The documented limits, on real processes."""

import pytest
import redis

MAX_VALUE = b"x" * (4 << 20)


def execute_multi(client, *commands):
    transaction = client.pipeline()
    for command in commands:
        transaction.execute_command(*command)
    return transaction.execute()


def test_write_returns_its_version_while_stored_results_are_trimmed(shared_cluster):
    client = shared_cluster.connect()
    client.set("{trim}large", MAX_VALUE)
    # Each result has 4 MiB, and a bucket trims its stored results above 16 MiB.
    for index in range(40):
        _, written, _ = execute_multi(
            client, ("SET", "{trim}key", index), ("GETV", "{trim}key"), ("GET", "{trim}large")
        )
        assert client.execute_command("GETV", "{trim}key") == written


def test_transaction_at_the_command_and_byte_limits_commits(shared_cluster):
    client = shared_cluster.connect()
    values = {f"limit:{index:03}": bytes([index % 256]) * 16_768 for index in range(1000)}
    assert 0 <= (16 << 20) - sum(len(key) + len(value) for key, value in values.items()) < 1000
    execute_multi(client, *(("SET", key, value) for key, value in values.items()))
    with pytest.raises(redis.ResponseError):
        execute_multi(client, *(("SET", key, value + b"x") for key, value in values.items()))
    assert client.mget(values) == list(values.values())


def test_token_replays_results_larger_than_a_value(shared_cluster):
    client = shared_cluster.connect()
    client.set("replay:large", MAX_VALUE)
    commands = [("TXN.ID", "replay"), ("INCR", "replay:count"), *[("GET", "replay:large")] * 2]
    for _ in range(2):
        assert execute_multi(client, *commands)[1:] == [1, MAX_VALUE, MAX_VALUE]


def test_bucket_refuses_writes_above_its_element_limit_until_a_deletion(cluster):
    client = cluster.connect()
    fields = dict.fromkeys(range(50_000), "")
    # The fields reach the limit of 1,000,000, and the keys exceed it.
    for index in range(20):
        client.hset(f"{{full}}{index}", mapping=fields)
    with pytest.raises(redis.ResponseError, match="bucket is full"):
        client.set("{full}string", "value")
    assert client.hlen("{full}0") == len(fields)
    assert client.delete("{full}0") == 1
    assert client.set("{full}string", "value")
