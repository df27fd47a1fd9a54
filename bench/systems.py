"""Starts and stops the systems that the benchmark scripts measure, on loopback."""

import argparse
import contextlib
import json
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Report = dict[str, Any]

SYSTEMS = ["pairkv", "valkey-synced", "valkey-synced-writes", "valkey-async"]
VALKEY_SHARD_COUNT = 3
VALKEY_START_TIMEOUT_SECONDS = 30
DEFAULT_BINARY = Path(__file__).resolve().parent.parent / "build/release/bin/pairkv"


@dataclass(frozen=True)
class Target:
    """A running system, and the `pairkv bench` arguments that select it."""

    binary: Path
    arguments: Sequence[str]

    def run_benchmark(self, *arguments: object) -> Report:
        """Returns the JSON report, and raises RuntimeError unless every check held."""
        command = [str(self.binary), "bench", "--json", "--quiet", *self.arguments]
        command += [str(argument) for argument in arguments]
        process = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        report: Report = json.loads(process.stdout or "{}")
        if process.returncode != 0:
            raise RuntimeError(
                f"{' '.join(command)} exited with {process.returncode}; "
                f"violations: {report.get('violations')}"
            )
        return report

    def fetch_status(self) -> Report:
        """Returns the output of `pairkv status --json`, or an empty report for Valkey."""
        if "--valkey" in self.arguments:
            return {}
        command = [str(self.binary), "status", "--json", *self.arguments]
        output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
        status: Report = json.loads(output)
        return status


def add_common_arguments(parser: argparse.ArgumentParser, node_count: int) -> None:
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--nodes", type=int, default=node_count, help="pairkv nodes")
    parser.add_argument("--base-port", type=int, default=18400)
    parser.add_argument("--data-directory", type=Path, help="parent of the temporary data")
    parser.add_argument(
        "--cluster-flag", action="append", default=[], help="an argument of `pairkv cluster up`"
    )
    parser.add_argument("--threads", type=int, default=8, help="load threads")
    parser.add_argument("--duration", type=float, default=10, help="seconds for each run")
    parser.epilog = "Other arguments are passed to `pairkv bench`."
    parser.allow_abbrev = False


def add_single_system_arguments(parser: argparse.ArgumentParser) -> None:
    """Adds the arguments of a script that measures one of SYSTEMS."""
    add_common_arguments(parser, node_count=6)
    parser.add_argument("--system", choices=SYSTEMS, default="pairkv")
    parser.add_argument("--valkey-server", help="default: valkey-server, else redis-server")
    parser.add_argument("--label", default="", help="printed before each line")


@contextlib.contextmanager
def start_pairkv(options: argparse.Namespace) -> Iterator[Target]:
    """Runs an empty cluster as configured by the arguments of add_common_arguments."""
    with tempfile.TemporaryDirectory(dir=options.data_directory) as parent:
        location = ["--dir", str(Path(parent) / "cluster")]
        layout = [f"--nodes={options.nodes}", f"--base-port={options.base_port}"]
        # The loads that use RESP directly send plain writes, and never resend.
        layout += ["--node-flag=--require-tokens=false", *options.cluster_flag]
        cluster = [str(options.binary), "cluster"]
        subprocess.run([*cluster, "up", *location, *layout], check=True, stdout=subprocess.DEVNULL)
        try:
            yield Target(options.binary, location)
        finally:
            subprocess.run([*cluster, "down", *location], check=True, stdout=subprocess.DEVNULL)


def find_valkey_server(program: str | None) -> str:
    candidates = [program] if program else ["valkey-server", "redis-server"]
    for candidate in candidates:
        if path := shutil.which(candidate):
            return path
    raise RuntimeError(f"cannot find an executable among {candidates}")


def build_valkey_command(program: str, directory: Path, port: int, mode: str) -> list[str]:
    """Configures an append-only file without rewrites or snapshots, so that nothing forks."""
    settings = {
        "bind": "127.0.0.1",
        "port": str(port),
        "dir": str(directory),
        "save": "",
        "appendonly": "yes",
        "appendfsync": "everysec" if mode == "async" else "always",
        "auto-aof-rewrite-percentage": "0",
        "repl-diskless-sync-delay": "0",
        "client-output-buffer-limit": "replica 0 0 0",
        "latency-tracking": "no",
    }
    return [program, *(word for name, value in settings.items() for word in (f"--{name}", value))]


def is_valkey_ready(port: int, pid: int) -> bool:
    """Returns whether process `pid` serves `port`, and has finished its initial replication."""
    import redis  # Only the comparison with Valkey needs this package.

    try:
        with redis.Redis("127.0.0.1", port, socket_timeout=1) as client:
            info = client.info()
    except redis.RedisError:
        return False
    is_connected = info["role"] == "master" or info["master_link_status"] == "up"
    is_rewriting = info["aof_rewrite_in_progress"] or info["aof_rewrite_scheduled"]
    return bool(info["process_id"] == pid and is_connected and not is_rewriting)


def wait_for_valkey(process: subprocess.Popen[bytes], port: int, log_path: Path) -> None:
    deadline = time.monotonic() + VALKEY_START_TIMEOUT_SECONDS
    time.sleep(0.1)  # A server whose port is taken exits at once.
    while process.poll() is None and time.monotonic() < deadline:
        if is_valkey_ready(port, process.pid):
            return
        time.sleep(0.05)
    raise RuntimeError(f"the server on port {port} did not start:\n{log_path.read_text()}")


@contextlib.contextmanager
def start_valkey(options: argparse.Namespace, program: str, mode: str) -> Iterator[Target]:
    """Runs three empty primaries with one replica each, for `--valkey-mode mode`."""
    with contextlib.ExitStack() as stack:
        parent = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.data_directory)))
        ports = range(options.base_port, options.base_port + 2 * VALKEY_SHARD_COUNT)
        primary_ports = ports[:VALKEY_SHARD_COUNT]
        pids = []
        for port in ports:
            directory = parent / str(port)
            directory.mkdir()
            command = build_valkey_command(program, directory, port, mode)
            if port not in primary_ports:
                command += ["--replicaof", "127.0.0.1", str(port - VALKEY_SHARD_COUNT)]
            log_path = directory / "server.log"
            log_file = stack.enter_context(log_path.open("wb"))
            process = stack.enter_context(
                subprocess.Popen(command, stdout=log_file, stderr=subprocess.STDOUT)
            )
            stack.callback(process.kill)
            wait_for_valkey(process, port, log_path)
            pids.append(str(process.pid))
        addresses = ",".join(f"127.0.0.1:{port}" for port in primary_ports)
        yield Target(
            options.binary,
            ["--valkey", addresses, "--valkey-mode", mode, "--server-pids", ",".join(pids)],
        )


def start_system(
    options: argparse.Namespace, system: str
) -> contextlib.AbstractContextManager[Target]:
    """Runs one of SYSTEMS. Valkey needs `options.valkey_server`."""
    if system == "pairkv":
        return start_pairkv(options)
    program = find_valkey_server(options.valkey_server)
    return start_valkey(options, program, system.removeprefix("valkey-"))
