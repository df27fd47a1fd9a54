"""Times one RESP port, and prints commands or transactions per second for each workload.

Usage: resp_benchmark.py PORT[,PORT ...] [WORKLOAD_NAME_PREFIX ...]
Point it at a scratch cluster with --require-tokens=false: it overwrites keys named key:*.
The read workloads expect the keys
of "bulk load". The "hot key p99" workloads print a latency instead. The "spread" workloads use
every PORT, and the others only the first.
See journal/resp-front-end.md.
"""

import contextlib
import multiprocessing
import random
import re
import signal
import statistics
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
EXPIRING_KEY = "key:expiring:__rand_int__"
MEDIUM_KEY = "key:medium:__rand_int__"
COUNTER_KEY = "key:counter:__rand_int__"
COUNTER_SCRIPT = "for _, key in ipairs(KEYS) do redis.call('INCR', key) end return #KEYS"
KEY_COUNT = 100_000
VALUE = "v" * 100
HASH_KEY = "key:hash"
HASH_ITEMS = [item for index in range(1000) for item in (f"field:{index}", VALUE)]
TRADER_COUNT = 16
HOT_KEY_COUNT = 10
BANK_KEY = "key:bank:0"  # One of the hot keys.

Command = tuple[object, ...]
Step = Callable[[redis.Connection, random.Random], int]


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


def format_key(index: int) -> str:
    return f"key:{index:012}"


def build_get_or_set(read_share: float, generator: random.Random, index: int) -> str:
    if generator.random() < read_share:
        return f"GET {format_key(index)}\r\n"
    return f"SET {format_key(index)} {VALUE}\r\n"


def build_get_or_ttl(_generator: random.Random, index: int) -> str:
    return f"{'GET' if index % 500 else 'TTL'} {format_key(index % KEY_COUNT)}\r\n"


def draw_wallets(generator: random.Random) -> list[str]:
    return [f"key:wallet:{index}" for index in generator.sample(range(KEY_COUNT), 2)]


def draw_bank(generator: random.Random, hot_key_count: int) -> str:
    return f"key:bank:{generator.randrange(hot_key_count)}"


def format_transfer(source: str, target: str) -> str:
    return f"MULTI\r\nDECR {source}\r\nINCR {target}\r\nEXEC\r\n"


def build_transfer(hot_share: float, generator: random.Random, _index: int) -> str:
    source, target = draw_wallets(generator)
    if generator.random() < hot_share:
        target = draw_bank(generator, HOT_KEY_COUNT)
    return format_transfer(source, target)


def exchange_commands(connection: redis.Connection, *commands: Command) -> list[Any]:
    packed: Any = connection.pack_commands(commands)  # The stubs expect str here.
    connection.send_packed_command(packed)
    return [connection.read_response() for _ in commands]


def run_trade(mode: str, connection: redis.Connection, generator: random.Random) -> int:
    """Return 1 if one two-key trade commits, else 0."""
    source, target = draw_wallets(generator)
    if mode == "hot watch":
        target = BANK_KEY
    commands: list[Command]
    if mode.endswith("watch"):
        reads = [("WATCH", source, target), ("MGET", source, target)]
        balances = exchange_commands(connection, *reads)[-1]
        commands = [
            ("SET", source, int(balances[0] or 0) - 1),
            ("SET", target, int(balances[1] or 0) + 1),
        ]
    else:
        commands = [("CHECK", source, "MIN", -KEY_COUNT)] if mode == "check" else []
        commands += [("DECR", source), ("INCR", target)]
    return int(exchange_commands(connection, ("MULTI",), *commands, ("EXEC",))[-1] is not None)


def retry_hot_trade(connection: redis.Connection, generator: random.Random) -> int:
    """Repeat one trade on the hot key until it commits or RUN_SECONDS have passed."""
    seed, deadline = generator.random(), time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        if run_trade("hot watch", connection, random.Random(seed)):
            return 1
    return 0


def run_skewed_pipeline(
    read_share: float, connection: redis.Connection, generator: random.Random
) -> int:
    """Send 64 commands on keys with a Zipf distribution, and return their number."""
    keys = [format_key(int(KEY_COUNT ** generator.random())) for _ in range(64)]
    commands = [
        ("GET", key) if generator.random() < read_share else ("SET", key, VALUE) for key in keys
    ]
    return len(exchange_commands(connection, *commands))


def run_mixed_pipeline(depth: int, connection: redis.Connection, generator: random.Random) -> int:
    """Send `depth` commands on random keys, each a GET or a SET, and return their number."""
    keys = [format_key(generator.randrange(KEY_COUNT)) for _ in range(depth)]
    commands = [generator.choice([("GET", key), ("SET", key, VALUE)]) for key in keys]
    return len(exchange_commands(connection, *commands))


def run_transfer_pipeline(
    depth: int, hot_key_count: int, connection: redis.Connection, generator: random.Random
) -> int:
    """Send `depth` MULTI blocks that each change a hot key, and return their number."""
    blocks = "".join(
        format_transfer(draw_wallets(generator)[0], draw_bank(generator, hot_key_count))
        for _ in range(depth)
    )
    packed: Any = [blocks.encode()]
    connection.send_packed_command(packed)
    for _ in range(4 * depth):
        connection.read_response()
    return depth


def run_contended_mset(connection: redis.Connection, generator: random.Random) -> int:
    """Return 1 if an MSET of 10 among 20 keys commits, else 0."""
    items = [item for index in generator.sample(range(20), 10) for item in (format_key(index), 1)]
    try:
        exchange_commands(connection, ("MSET", *items))
    except redis.ResponseError:
        return 0
    return 1


def build_token_set(generator: random.Random, index: int) -> str:
    return f"TXN.RUN {time.time_ns()}:{index} SET key:{generator.randrange(KEY_COUNT)} 1\r\n"


def build_token_transfer(generator: random.Random, index: int) -> str:
    token_command = f"MULTI\r\nTXN.ID {time.time_ns()}:{index}\r\n"
    return build_transfer(0.0, generator, index).replace("MULTI\r\n", token_command)


def repeat_step(run_step: Step, port_list: str, seed: int) -> int:
    """Return the sum of what `run_step` returns on one connection within RUN_SECONDS."""
    generator = random.Random(seed)
    ports = port_list.split(",")
    connection = redis.Connection(port=int(ports[seed % len(ports)]))
    total = 0
    deadline = time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        total += run_step(connection, generator)
    return total


def run_clients(client_count: int, run_step: Step, port_list: str) -> float:
    with multiprocessing.Pool(client_count) as pool:
        totals = pool.map(partial(repeat_step, run_step, port_list), range(client_count))
    if min(totals) < statistics.mean(totals) / 2:
        print(f"  uneven: each client did {min(totals)} to {max(totals)}")
    return sum(totals) / RUN_SECONDS


def run_scan(count_hint: int, port: str) -> float:
    """Return the keys per second of one SCAN iteration, which ends after RUN_SECONDS at most."""
    start_time = time.monotonic()
    key_count = 0
    for _ in redis.Redis(port=int(port)).scan_iter(count=count_hint):
        key_count += 1
        if time.monotonic() > start_time + RUN_SECONDS:
            break
    return key_count / (time.monotonic() - start_time)


def measure_hot_key_latency(hot_share: float, port: str) -> float:
    """Return the p99 in microseconds of INCR on a hot key, beside a pipeline of transfers."""
    connection = redis.Connection(port=int(port))
    samples = []
    with multiprocessing.Pool(1) as pool:
        pipe = pool.apply_async(run_pipes, (partial(build_transfer, hot_share), 1, 50_000, port))
        while not pipe.ready():
            start_time = time.monotonic()
            (balance,) = exchange_commands(connection, ("INCR", BANK_KEY))
            samples.append((balance, time.monotonic() - start_time))
        pipe.get()
    # Only while the pipeline runs does a balance exceed the previous one by more than 1.
    overlap_indexes = [
        index for index in range(1, len(samples)) if samples[index][0] > samples[index - 1][0] + 1
    ]
    latencies = [seconds for _, seconds in samples[overlap_indexes[0] : overlap_indexes[-1]]]
    return 1e6 * statistics.quantiles(latencies, n=100, method="inclusive")[-1]


PIPELINE_SHAPES = ((1, 1), (1, 2), (1, 16), (1, 256), (1, 4096), (50, 1), (50, 16))
LARGE_SET_OPTIONS = build_large_options(4, 1, "set")
BENCHMARK_OPTIONS = {
    **{
        f"{command[0].lower()}, {clients} x {depth}": build_options(clients, depth, *command)
        for command in (("SET", RANDOM_KEY, VALUE), ("GET", RANDOM_KEY))
        for clients, depth in (*PIPELINE_SHAPES, (500, 16), (1000, 1))
    },
    "hot key incr, 1 x 256": build_options(1, 256, "INCR", "key:hot"),
    **{
        f"{command[0].lower()} of {count}, {clients} x 1": build_options(clients, 1, *command)
        for count, clients in ((2, 50), (10, 1), (10, 50), (100, 4), (1000, 1))
        for command in (build_mget(count), build_mset(count))
    },
    "mset of 10 in 100 keys, 50 x 1": build_options(50, 1, "-r", "100", *build_mset(10)),
    "hset of 1000, 4 x 1": build_options(4, 1, "HSET", HASH_KEY, *HASH_ITEMS),
    "hgetall of 1000, 4 x 1": build_options(4, 1, "HGETALL", HASH_KEY),
    "hset of 1 in 1000, 50 x 1": build_options(50, 1, "HSET", HASH_KEY, *HASH_ITEMS[:2]),
    "hmget of 100, 4 x 1": build_options(4, 1, "HMGET", HASH_KEY, *HASH_ITEMS[:200:2]),
    "del of 10, 50 x 1": build_options(50, 1, "DEL", *["key:absent:__rand_int__"] * 10),
    "setex, 50 x 16": build_options(50, 16, "SETEX", EXPIRING_KEY, "600", VALUE),
    "ttl, 50 x 16": build_options(50, 16, "TTL", EXPIRING_KEY),
    "set of 100 KB, 16 x 1": build_options(16, 1, "-r", "256", "SET", MEDIUM_KEY, "v" * 100_000),
    "get of 100 KB, 16 x 1": build_options(16, 1, "-r", "256", "GET", MEDIUM_KEY),
    **{
        f"eval of {count} keys, {clients} x {depth}": build_options(
            clients, depth, "EVAL", COUNTER_SCRIPT, str(count), *[COUNTER_KEY] * count
        )
        for count, clients, depth in ((1, 50, 1), (1, 4, 64), (10, 50, 1))
    },
    "dbsize, 1 x 1": build_options(1, 1, "DBSIZE"),
}
RANDOM_WRITER = BENCHMARK_OPTIONS["set, 50 x 1"]
WORKLOADS: dict[str, Callable[[str], float]] = {
    "bulk load": partial(run_pipes, partial(build_get_or_set, 0.0), 1, KEY_COUNT),
    "mixed pipe": partial(run_pipes, partial(build_get_or_set, 0.5), 1, 10_000),
    "get pipe with ttls": partial(run_pipes, build_get_or_ttl, 1, 2 * KEY_COUNT),
    "set pipe, tokens": partial(run_pipes, build_token_set, 1, 10_000),
    "multi pipe, 1": partial(run_pipes, partial(build_transfer, 0.0), 1, 2_000),
    "multi pipe, 1, tokens": partial(run_pipes, build_token_transfer, 1, 2_000),
    "mset of 10 in 20 keys, 48 x 1": partial(run_clients, 48, run_contended_mset),
    "spread mset of 10 in 20 keys, 48 x 1": partial(run_clients, 48, run_contended_mset),
    "spread trade, hot watch": partial(run_clients, TRADER_COUNT, partial(run_trade, "hot watch")),
    "spread trade, retried watch": partial(run_clients, TRADER_COUNT, retry_hot_trade),
    "multi pipe, 8, 5% hot": partial(run_pipes, partial(build_transfer, 0.05), 8, 1_000),
    "multi pipe, 8, all hot": partial(run_pipes, partial(build_transfer, 1.0), 8, 1_000),
    **{
        f"transfers, {clients} x {depth}, {hot_key_count} hot": partial(
            run_clients, clients, partial(run_transfer_pipeline, depth, hot_key_count)
        )
        for clients, depth in ((32, 4), (8, 16), (8, 256))
        for hot_key_count in (1, HOT_KEY_COUNT)
    },
    **{
        f"spread transfers, 8 x {depth}, {HOT_KEY_COUNT} hot": partial(
            run_clients, 8, partial(run_transfer_pipeline, depth, HOT_KEY_COUNT)
        )
        for depth in (16, 256)
    },
    **{
        f"mixed, {clients} x {depth}": partial(
            run_clients, clients, partial(run_mixed_pipeline, depth)
        )
        for clients, depth in ((1, 4), (1, 16), (1, 100), (16, 16), (16, 100))
    },
    **{
        f"skewed, 8 x 64, {share:.0%} reads": partial(
            run_clients, 8, partial(run_skewed_pipeline, share)
        )
        for share in (0.0, 0.8)
    },
    **{f"scan, count {count}": partial(run_scan, count) for count in (10, 1000)},
    **{
        f"hot key p99 in us, {share:.0%} hot": partial(measure_hot_key_latency, share)
        for share in (0.05, 1.0)
    },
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
        f"trade, {mode}, {TRADER_COUNT} x 1": partial(
            run_clients, TRADER_COUNT, partial(run_trade, mode)
        )
        for mode in ("multi", "watch", "hot watch", "check")
    },
}


def main() -> None:
    port_list, prefixes = sys.argv[1], tuple(sys.argv[2:]) or ("",)
    for name, run_workload in WORKLOADS.items():
        if name.startswith(prefixes):
            ports = port_list if name.startswith("spread") else port_list.split(",")[0]
            print(f"{name:40}{run_workload(ports):10,.0f}", flush=True)


if __name__ == "__main__":
    main()
