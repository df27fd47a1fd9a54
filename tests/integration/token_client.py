"""Trades with tokens until standard input closes, and prints the outcomes of each worker as JSON.

Usage: token_client.py redis-py|lettuce PORT

Trade N of worker W increments the field N of the hashes NAME:W:first and NAME:W:second in a block,
or of NAME:W:single alone. It also tries to increment NAME:W:plain without a token.
"""

import contextlib
import itertools
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from resp_support import Error, RespConnection, encode_command

WORKER_COUNT = 4
MAX_SEND_COUNT = 3


class RedisPyClient:
    """Has the library's default settings."""

    def __init__(self, port):
        self.client = redis.Redis("127.0.0.1", port)

    def run_commands(self, commands, is_block):
        pipeline = self.client.pipeline(transaction=is_block)
        for command in commands:
            pipeline.execute_command(*command)
        try:
            reply = pipeline.execute(raise_on_error=is_block)[-1]
        except redis.ResponseError as error:
            reply = error
        except (redis.ConnectionError, redis.TimeoutError):
            return Error("UNKNOWN")
        return Error(str(reply)) if isinstance(reply, Exception) else reply


class LettuceClient:
    """Resends the commands without a reply on a new connection, even from inside a block."""

    def __init__(self, port):
        self.port = port
        self.connection = None
        self.block_indexes = itertools.count()

    def run_segment(self, commands):
        replies = []
        while len(replies) < len(commands):
            try:
                self.connection = self.connection or RespConnection(self.port)
                self.connection.socket.settimeout(1)  # Shorter than a pause.
                unanswered = commands[len(replies) :]
                self.connection.socket.sendall(b"".join(encode_command(*c) for c in unanswered))
                for _ in unanswered:
                    replies.append(self.connection.read_reply())
            except (OSError, EOFError):
                if self.connection:
                    self.connection.__exit__()
                self.connection = None
                time.sleep(0.02)
        return replies[-1]

    def run_commands(self, commands, is_block):
        if is_block:
            commands = [("MULTI",), *commands, ("EXEC",)]
            split_index = 1 + next(self.block_indexes) % (len(commands) - 1)
            self.run_segment(commands[:split_index])
            commands = commands[split_index:]
        return self.run_segment(commands)


def run_trade(client, prefix, index):
    def increment(name):
        return ("HINCRBY", f"{prefix}:{name}", index, 1)

    token = f"{prefix}:{index}"
    if index % 2 == 0:
        commands = [("TXN.ID", token), increment("first"), increment("second")]
    else:
        commands = [increment("plain"), ("TXN.RUN", token, *increment("single"))]
    for _ in range(MAX_SEND_COUNT):
        reply = client.run_commands(commands, is_block=index % 2 == 0)
        if not isinstance(reply, Error):
            return "committed"
        if reply.prefix != "UNKNOWN":
            return reply.text
        time.sleep(0.05)
    return "unknown"


def run_worker(name, port, worker_index, stop_event):
    client = {"redis-py": RedisPyClient, "lettuce": LettuceClient}[name](port)
    outcomes = []
    while not stop_event.wait(0.001):
        outcomes.append(run_trade(client, f"{name}:{worker_index}", len(outcomes)))
    return outcomes


def main():
    stop_event = threading.Event()
    with ThreadPoolExecutor(WORKER_COUNT) as pool, contextlib.ExitStack() as stack:
        stack.callback(stop_event.set)
        workers = [
            pool.submit(run_worker, sys.argv[1], int(sys.argv[2]), index, stop_event)
            for index in range(WORKER_COUNT)
        ]
        sys.stdin.read()
    print(json.dumps([worker.result() for worker in workers]))


if __name__ == "__main__":
    main()
