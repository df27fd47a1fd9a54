"""Transfers with redis-py's defaults until standard input closes, and prints how many succeeded.

Usage: resending_client.py PORT
"""

import contextlib
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import redis

WORKER_COUNT = 16


def run_transfers(client, stop_event, is_transaction):
    acknowledged_count = 0
    while not stop_event.is_set():
        pipeline = client.pipeline(transaction=is_transaction)
        # GETV keeps the server from merging the two increments.
        pipeline.incr("transfers").execute_command("GETV", "other").incr("transfers")
        with contextlib.suppress(redis.RedisError):
            replies = pipeline.execute(raise_on_error=False)
            acknowledged_count += sum(isinstance(reply, int) for reply in replies)
    return acknowledged_count


def main():
    client = redis.Redis("127.0.0.1", int(sys.argv[1]))
    stop_event = threading.Event()
    with ThreadPoolExecutor(WORKER_COUNT) as pool:
        workers = [
            pool.submit(run_transfers, client, stop_event, index % 2 == 0)
            for index in range(WORKER_COUNT)
        ]
        sys.stdin.read()
        stop_event.set()
    print(sum(worker.result() for worker in workers))


if __name__ == "__main__":
    main()
