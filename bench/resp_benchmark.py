"""Times one RESP port, and prints commands or transactions per second for each workload.

Usage: resp_benchmark.py PORT [WORKLOAD_NAME_PREFIX ...]
Point it at a scratch cluster: it overwrites keys named key:*. The read workloads expect the keys
of "bulk load". See journal/resp-front-end.md.
"""

import contextlib
import multiprocessing
import random
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import redis

RUN_SECONDS = 2
RANDOM_KEY = "key:__rand_int__"
KEY_COUNT = 100_000
VALUE = "v" * 100
HASH_KEY = "key:hash"
HASH_ITEMS = [item for index in range(1000) for item in (f"field:{index}", VALUE)]
TRADER_COUNT = 16
HOT_KEY_COUNT = 10


def build_options(client_count: int, depth: int, *command: str) -> list[str]:
    return ["-c", str(client_count), "-P", str(depth), *command]


def build_large_options(client_count: int, depth: int, test_name: str) -> list[str]:
    return build_options(client_count, depth, "-r", "64", "-d", "1000000", "-t", test_name)


def build_mget(key_count: int) -> list[str]:
    return ["MGET", *[RANDOM_KEY] * key_count]


def build_mset(key_count: int) -> list[str]:
    return ["MSET", *[RANDOM_KEY, VALUE] * key_count]


@contextlib.contextmanager
def start_benchmark(port: str, options: list[str]) -> Iterator["subprocess.Popen[str]"]:
    """Run redis-benchmark until the context ends, and raise if it has received an error."""
    command = ["redis-benchmark", "-p", port, "-q", "-n", "100000000", "-r", str(KEY_COUNT)]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
            if process.poll() not in (None, -signal.SIGTERM):
                raise RuntimeError("redis-benchmark received an error reply")
        finally:
            process.terminate()


def run_benchmark(options: list[str], port: str) -> float:
    """Return the average rate that redis-benchmark last reported within RUN_SECONDS."""
    with start_benchmark(port, options) as process:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.communicate(timeout=RUN_SECONDS)
        process.terminate()
        output = process.communicate()[0]
    return float(re.findall(r"rps=\S+ \(overall: ([0-9.]+)\)", output)[-1])


def run_with_writer(writer_options: list[str], options: list[str], port: str) -> float:
    """As run_benchmark, while a second redis-benchmark runs `writer_options`."""
    with start_benchmark(port, writer_options):
        return run_benchmark(options, port)


def run_pipes(
    build_request: Callable[[random.Random, int], str], pipe_count: int, count: int, port: str
) -> float:
    """Return the total rate of connections that each send `count` requests without waiting."""
    generator = random.Random(1)
    inputs = [
        "".join(build_request(generator, index) for index in range(count)).encode()
        for _ in range(pipe_count)
    ]

    def send_requests(requests: bytes) -> None:
        command = ["redis-cli", "-p", port, "--pipe"]
        subprocess.run(command, input=requests, stdout=subprocess.DEVNULL, check=True)

    start_time = time.monotonic()
    with ThreadPoolExecutor(pipe_count) as executor:
        list(executor.map(send_requests, inputs))
    return pipe_count * count / (time.monotonic() - start_time)


def build_get_or_set(read_share: float, generator: random.Random, index: int) -> str:
    if generator.random() < read_share:
        return f"GET key:{index:012}\r\n"
    return f"SET key:{index:012} {VALUE}\r\n"


def draw_wallets(generator: random.Random) -> list[str]:
    return [f"key:wallet:{index}" for index in generator.sample(range(KEY_COUNT), 2)]


def build_transfer(hot_share: float, generator: random.Random, _index: int) -> str:
    source, target = draw_wallets(generator)
    if generator.random() < hot_share:
        target = f"key:bank:{generator.randrange(HOT_KEY_COUNT)}"
    return f"MULTI\r\nDECR {source}\r\nINCR {target}\r\nEXEC\r\n"


def count_trades(mode: str, port: str, seed: int) -> int:
    """Return the two-key trades that one connection commits within RUN_SECONDS."""
    generator = random.Random(seed)
    connection = redis.Connection(port=int(port))

    def exchange(*commands: tuple[object, ...]) -> list[list[bytes | None]]:
        packed: Any = connection.pack_commands(commands)  # The stubs expect str here.
        connection.send_packed_command(packed)
        return [connection.read_response() for _ in commands]

    trade_count = 0
    deadline = time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        source, target = draw_wallets(generator)
        commands: list[tuple[object, ...]]
        if mode == "watch":
            balances = exchange(("WATCH", source, target), ("MGET", source, target))[-1]
            commands = [
                ("SET", source, int(balances[0] or 0) - 1),
                ("SET", target, int(balances[1] or 0) + 1),
            ]
        else:
            commands = [("CHECK", source, "MIN", -KEY_COUNT)] if mode == "check" else []
            commands += [("DECR", source), ("INCR", target)]
        trade_count += exchange(("MULTI",), *commands, ("EXEC",))[-1] is not None
    return trade_count


def run_trades(mode: str, port: str) -> float:
    with multiprocessing.Pool(TRADER_COUNT) as pool:
        return sum(pool.map(partial(count_trades, mode, port), range(TRADER_COUNT))) / RUN_SECONDS


LARGE_SET_OPTIONS = build_large_options(4, 1, "set")
BENCHMARK_OPTIONS = {
    **{
        f"{command[0].lower()}, {clients} x {depth}": build_options(clients, depth, *command)
        for command in (("SET", RANDOM_KEY, VALUE), ("GET", RANDOM_KEY))
        for clients, depth in ((1, 1), (1, 16), (1, 256), (1, 4096), (50, 1), (50, 16))
    },
    "hot key incr, 1 x 256": build_options(1, 256, "INCR", "key:hot"),
    **{
        f"{command[0].lower()} of {count}, {clients} x 1": build_options(clients, 1, *command)
        for count, clients in ((2, 50), (10, 1), (10, 50), (100, 4), (1000, 1))
        for command in (build_mget(count), build_mset(count))
    },
    "hset of 1000, 4 x 1": build_options(4, 1, "HSET", HASH_KEY, *HASH_ITEMS),
    "hgetall of 1000, 4 x 1": build_options(4, 1, "HGETALL", HASH_KEY),
}
RANDOM_WRITER = BENCHMARK_OPTIONS["set, 50 x 1"]
WORKLOADS: dict[str, Callable[[str], float]] = {
    "bulk load": partial(run_pipes, partial(build_get_or_set, 0.0), 1, KEY_COUNT),
    "mixed pipe": partial(run_pipes, partial(build_get_or_set, 0.5), 1, 10_000),
    "multi pipe, 1": partial(run_pipes, partial(build_transfer, 0.0), 1, 2_000),
    "multi pipe, 8, 5% hot": partial(run_pipes, partial(build_transfer, 0.05), 8, 1_000),
    "multi pipe, 8, all hot": partial(run_pipes, partial(build_transfer, 1.0), 8, 1_000),
    **{name: partial(run_benchmark, options) for name, options in BENCHMARK_OPTIONS.items()},
    **{
        f"with writers: {name}": partial(run_with_writer, RANDOM_WRITER, BENCHMARK_OPTIONS[name])
        for name in ("get, 50 x 16", "mget of 10, 50 x 1", "mget of 1000, 1 x 1")
    },
    "with hot key: mget of 10, 50 x 1": partial(
        run_with_writer,
        build_options(8, 1, "INCR", "key:hot"),
        build_options(50, 1, *build_mget(9), "key:hot"),
    ),
    # These replace 64 of the small values, so they follow the workloads that read those.
    "large set of 1 MB, 4 x 1": partial(run_benchmark, LARGE_SET_OPTIONS),
    "large get of 1 MB, 4 x 1": partial(run_benchmark, build_large_options(4, 1, "get")),
    "large get of 1 MB, 4 x 4": partial(run_benchmark, build_large_options(4, 4, "get")),
    "large mget of 2, 4 x 1, with writers": partial(
        run_with_writer, LARGE_SET_OPTIONS, build_options(4, 1, "-r", "64", *build_mget(2))
    ),
    # Redis has no CHECK, so that one comes last.
    **{
        f"trade, {mode}, {TRADER_COUNT} x 1": partial(run_trades, mode)
        for mode in ("multi", "watch", "check")
    },
}


def main() -> None:
    port, prefixes = sys.argv[1], tuple(sys.argv[2:]) or ("",)
    for name, run_workload in WORKLOADS.items():
        if name.startswith(prefixes):
            print(f"{name:40}{run_workload(port):10,.0f}", flush=True)


if __name__ == "__main__":
    main()
