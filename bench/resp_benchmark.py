"""Times one RESP port, and prints commands per second for each workload.

Usage: resp_benchmark.py PORT [WORKLOAD_NAME_PREFIX ...]
Point it at a scratch cluster: it overwrites keys named key:*. See journal/resp-front-end.md.
"""

import random
import re
import signal
import subprocess
import sys
import time

RUN_SECONDS = 2
RANDOM_KEY = "key:__rand_int__"
KEY_COUNT = 100_000
VALUE = "v" * 100


def build_options(client_count: int, depth: int, *command: str) -> list[str]:
    return ["-c", str(client_count), "-P", str(depth), *command]


BENCHMARK_WORKLOADS = {
    **{
        f"{command[0].lower()}, {clients} x {depth}": build_options(clients, depth, *command)
        for command in (("SET", RANDOM_KEY, VALUE), ("GET", RANDOM_KEY))
        for clients, depth in ((1, 1), (1, 16), (1, 256), (50, 1), (50, 16))
    },
    "hot key incr, 1 x 256": build_options(1, 256, "INCR", "key:hot"),
    "mget of 10, 50 x 1": build_options(50, 1, "MGET", *[RANDOM_KEY] * 10),
    "mset of 10, 50 x 1": build_options(50, 1, "MSET", *[RANDOM_KEY, VALUE] * 10),
    "large set of 1 MB, 4 x 1": build_options(4, 1, "-r", "64", "-d", "1000000", "-t", "set"),
    "large get of 1 MB, 4 x 1": build_options(4, 1, "-r", "64", "-d", "1000000", "-t", "get"),
}
# The share of reads, and the number of commands.
PIPE_WORKLOADS = {"bulk load": (0.0, 100_000), "mixed pipe": (0.5, 10_000)}


def run_benchmark(port: str, options: list[str]) -> float:
    """Return the average rate that redis-benchmark last reported within RUN_SECONDS."""
    command = ["redis-benchmark", "-p", port, "-q", "-n", "10000000", "-r", str(KEY_COUNT)]
    with subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True) as process:
        time.sleep(RUN_SECONDS)
        if process.poll():
            raise RuntimeError("redis-benchmark received an error reply")
        process.send_signal(signal.SIGTERM)
        output = process.communicate()[0]
    return float(re.findall(r"rps=\S+ \(overall: ([0-9.]+)\)", output)[-1])


def run_pipe(port: str, read_share: float, command_count: int) -> float:
    """Return the rate of one connection that sends all its commands without waiting."""
    generator = random.Random(1)
    commands = "".join(
        f"GET key:{index:012}\r\n"
        if generator.random() < read_share
        else f"SET key:{index:012} {VALUE}\r\n"
        for index in range(command_count)
    )
    start_time = time.monotonic()
    command = ["redis-cli", "-p", port, "--pipe"]
    subprocess.run(command, input=commands.encode(), stdout=subprocess.DEVNULL, check=True)
    return command_count / (time.monotonic() - start_time)


def main() -> None:
    port, prefixes = sys.argv[1], tuple(sys.argv[2:]) or ("",)
    for name, (read_share, command_count) in PIPE_WORKLOADS.items():
        if name.startswith(prefixes):
            print(f"{name:28}{run_pipe(port, read_share, command_count):10,.0f}", flush=True)
    for name, options in BENCHMARK_WORKLOADS.items():
        if name.startswith(prefixes):
            print(f"{name:28}{run_benchmark(port, options):10,.0f}", flush=True)


if __name__ == "__main__":
    main()
