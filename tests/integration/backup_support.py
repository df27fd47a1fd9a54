"""What the tests of backups and imports share."""

import concurrent.futures
import contextlib
import subprocess

import redis
from harness import LOOPBACK, is_port_open, run_in_background, wait_until


def write_sample_keys(client):
    """Strings and hashes with every byte value, and with and without a TTL."""
    all_bytes = bytes(range(256))
    client.mset({b"": b"", b"\xff": b"\xfft", b"\xfft": b"1", all_bytes: all_bytes, 'é\n"': "ü"})
    client.set("expiring", "value", ex=3600)
    client.set("large", all_bytes * (1 << 14))
    client.hset("hash", mapping={"": "", "binary": all_bytes})
    client.hset("binary names", mapping={all_bytes: "value"})
    client.hset("large hash", mapping={f"field{index}": index for index in range(5000)})
    client.expire("hash", 3600)


def read_keys(client):
    """Maps each key to its value and to whether it has a TTL, which must be about an hour."""
    keys = {}
    for key in client.scan_iter(count=100_000):
        ttl = client.ttl(key)
        assert ttl == -1 or 3000 < ttl <= 3600
        keys[key] = (
            client.hgetall(key) if client.type(key) == b"hash" else client.get(key),
            ttl > 0,
        )
    return keys


@contextlib.contextmanager
def run_redis(program, port, *flags, password=None):
    arguments = ["--bind", LOOPBACK, "--port", port, "--save", "", *flags]
    with run_in_background(program, *arguments, stdout=subprocess.DEVNULL):
        wait_until(lambda: is_port_open(port))
        yield redis.Redis(LOOPBACK, port, password=password)


def observe_hash_lengths(cluster, path, key):
    """Imports `path` repeatedly, and returns every HLEN of `key` after the first import."""
    cluster.run("import", path)
    client = cluster.connect()
    lengths = set()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        imports = executor.submit(lambda: [cluster.run("import", path) for _ in range(3)])
        while not imports.done():
            try:
                lengths.add(client.hlen(key))
            except redis.ResponseError as error:
                assert "TRYAGAIN" in str(error)
        imports.result()
    return lengths
