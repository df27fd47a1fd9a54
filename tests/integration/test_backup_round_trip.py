"""Data at each documented limit survives a backup and a restore, an export and an import.

PAIRKV_ROUND_TRIP_SEED selects other data.
"""

import itertools
import os
import random
import time

import pytest
import redis
from harness import run_pairkv

SEED = int(os.environ.get("PAIRKV_ROUND_TRIP_SEED", "1"))
MAX_KEY_BYTES = 1024
MAX_VALUE_BYTES = 4 << 20
FIELD_OVERHEAD_BYTES = 2
MAX_EXPIRY_MS = 2**63 - 1
# With the default timeout, the scheduler of a busy test machine causes evictions.
NO_EVICTIONS = "--controller-flag=--failure-timeout-ms=1000"


def generate_keys(generator):
    """Maps each key to its string or fields, and to its expiry time or None."""

    def draw_name():
        prefix = generator.choice([b"", b"\xff", b"\xfft", b"\0", b"{}", b"{tag}", b'"\\\n'])
        length = generator.choice([0, 1, 2, 127, 128, MAX_KEY_BYTES])
        return (prefix + generator.randbytes(length))[:length]

    def draw_bytes():
        return generator.randbytes(generator.choice([0, 1, 127, 128, 4096, 16_384]))

    def draw_hash():
        return {draw_name(): draw_bytes() for _ in range(generator.choice([1, 16, 17, 40]))}

    values = {draw_name(): generator.choice([draw_bytes, draw_hash])() for _ in range(300)}
    largest_values = [
        generator.randbytes(MAX_VALUE_BYTES),
        bytes(MAX_VALUE_BYTES),  # JSON needs six bytes for each.
        {b"": generator.randbytes(MAX_VALUE_BYTES - FIELD_OVERHEAD_BYTES)},
        {b"\xff" + index.to_bytes(3): generator.randbytes(1) for index in range(110_000)},
    ]
    values |= {generator.randbytes(MAX_KEY_BYTES): value for value in largest_values}
    expiry_times = [None, int(time.time() * 1000) + 3_600_000, 2**53 + 1, MAX_EXPIRY_MS]
    return {key: (value, generator.choice(expiry_times)) for key, value in values.items()}


def write_keys(client, keys):
    for key, (value, expiry_ms) in keys.items():
        if isinstance(value, bytes):
            client.set(key, value)
        else:
            fields = iter(value.items())
            while part := dict(itertools.islice(fields, 2000)):
                client.hset(key, mapping=part)
        if expiry_ms:
            client.pexpireat(key, expiry_ms)


def check_keys(client, keys):
    assert client.dbsize() == len(keys)
    for key, (value, expiry_ms) in keys.items():
        is_equal = value == (client.get(key) if isinstance(value, bytes) else client.hgetall(key))
        assert is_equal, key
        expected_ttl_ms = expiry_ms - int(time.time() * 1000) if expiry_ms else -1
        assert 0 <= expected_ttl_ms - client.pttl(key) < 60_000, key


def export_backup(directory):
    """Returns the sorted lines, and leaves them in the file keys.jsonl of `directory`."""
    run_pairkv("backup", "export", directory, "--to", directory / "keys.jsonl")
    return sorted((directory / "keys.jsonl").read_bytes().split(b"\n"))


def export_cluster(cluster):
    cluster.run("backup", "create", "--to", cluster.directory / "backups", "--node-rate-mb", 1000)
    return export_backup(cluster.directory / "backups")


def test_extreme_keys_values_and_expiry_times(start_cluster):
    generator = random.Random(SEED)

    def start_random_cluster():
        return start_cluster(NO_EVICTIONS, node_count=2, bucket_count=generator.choice([1, 7, 300]))

    keys = generate_keys(generator)
    source = start_random_cluster()
    write_keys(source.connect(), keys)
    lines = export_cluster(source)
    source.stop()
    source.run("backup", "recover", "--to", source.directory / "recovered")
    is_equal = export_backup(source.directory / "recovered") == lines
    assert is_equal
    directory = source.directory / "backups"
    for command in (("backup", "restore", directory), ("import", directory / "keys.jsonl")):
        target = start_random_cluster()
        target.run(*command)
        check_keys(target.connect(), keys)
        is_equal = export_cluster(target) == lines
        assert is_equal, command
        target.stop()


def test_hash_with_the_most_fields(start_cluster):
    field_count = MAX_VALUE_BYTES // (3 + FIELD_OVERHEAD_BYTES)
    keys = {b"hash": ({index.to_bytes(3): b"" for index in range(field_count)}, MAX_EXPIRY_MS)}
    source = start_cluster(NO_EVICTIONS, node_count=2, bucket_count=2)
    write_keys(source.connect(), keys)
    lines = export_cluster(source)
    directory = source.directory / "backups"
    for command in (("backup", "restore", directory), ("import", directory / "keys.jsonl")):
        target = start_cluster(NO_EVICTIONS, node_count=2, bucket_count=1)
        target.run(*command)
        is_equal = export_cluster(target) == lines
        assert is_equal, command


def deposit_with_token(client, number):
    transaction = client.pipeline()
    transaction.execute_command("TXN.ID", f"{{tag}}{number:01000}")
    return transaction.incr("{tag}gold").execute()[-1]


@pytest.mark.parametrize(
    "command",
    [("SET", bytes(1 << 20)), ("HSET", *range(2000))],
    ids=["byte limit", "field limit"],
)
def test_full_bucket_with_tokens_above_its_limit(start_cluster, command):
    source = start_cluster(NO_EVICTIONS, node_count=2, bucket_count=4)
    client = source.connect()
    client.set("{tag}gold", 0)
    with pytest.raises(redis.ResponseError, match="full"):
        for index in range(2000):
            client.execute_command(command[0], f"{{tag}}{index}", *command[1:])
    token_count = 5000
    for number in range(1, token_count + 1):
        assert deposit_with_token(client, number) == number
    key_count = client.dbsize()
    source.run("backup", "create", "--to", source.directory / "backups", "--node-rate-mb", 1000)
    source.stop()

    target = start_cluster(NO_EVICTIONS, node_count=2, bucket_count=4)
    target.run("backup", "restore", source.directory / "backups")
    client = target.connect()
    assert client.dbsize() == key_count
    assert deposit_with_token(client, 7) == 7
    assert int(client.get("{tag}gold")) == token_count
