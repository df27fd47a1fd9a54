"""Sends one pipeline with redis-py's defaults, slowly, and prints how many increments succeeded.

Usage: slow_pipeline_client.py PORT COUNTER_COUNT

Each counter takes 0.1 s to send. It prints "unknown" if the pipeline ends with an exception.
"""

import sys
import time
import uuid
from collections.abc import Iterable, Iterator

import redis


def delay_chunks(chunks: Iterable[bytes]) -> Iterator[bytes]:
    for chunk in chunks:
        yield chunk
        time.sleep(0.1 * chunk.count(b"INCRBY"))


class SlowConnection(redis.Connection):
    def pack_commands(self, commands):
        return delay_chunks(super().pack_commands(commands))


def main():
    client = redis.Redis("127.0.0.1", int(sys.argv[1]))
    client.connection_pool.connection_class = SlowConnection
    pipeline = client.pipeline(transaction=False)
    for index in range(int(sys.argv[2])):
        pipeline.execute_command("TXN.RUN", str(uuid.uuid4()), "INCRBY", f"counter:{index}", 1)
        pipeline.echo("x" * 5000)
    try:
        print(sum(type(reply) is int for reply in pipeline.execute(raise_on_error=False)))
    except redis.ConnectionError:
        print("unknown")


if __name__ == "__main__":
    main()
