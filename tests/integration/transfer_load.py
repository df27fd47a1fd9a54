"""A background load of transfers between accounts, in which every failed request is an error."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import redis
from harness import LOOPBACK, wait_until

ACCOUNTS = [f"account:{index}" for index in range(200)]
WORKER_COUNT = 4


@contextlib.contextmanager
def run_transfers(port, **client_options):
    """Runs transfers during the block, then checks each balance against the committed ones."""
    client = redis.Redis(LOOPBACK, port, socket_timeout=10, **client_options)
    client.mset(dict.fromkeys(ACCOUNTS, 0))
    stop_event = threading.Event()
    transfers = []

    def run_worker(seed):
        generator = random.Random(seed)
        while not stop_event.is_set():
            source, target = generator.sample(ACCOUNTS, 2)
            assert len(client.pipeline().decrby(source, 1).incrby(target, 1).execute()) == 2
            transfers.append((source, target))

    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        workers = [executor.submit(run_worker, seed) for seed in range(WORKER_COUNT)]
        try:
            wait_until(lambda: transfers)
            yield
        finally:
            stop_event.set()
        for worker in workers:
            worker.result()
    expected = dict.fromkeys(ACCOUNTS, 0)
    for source, target in transfers:
        expected[source] -= 1
        expected[target] += 1
    assert list(map(int, client.mget(ACCOUNTS))) == list(expected.values())
