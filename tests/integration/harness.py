"""Starts and controls real pairkv processes on loopback. conftest.py wraps this in fixtures."""

import contextlib
import fcntl
import http.client
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis

REPOSITORY = Path(__file__).resolve().parents[2]
PAIRKV = Path(os.environ.get("PAIRKV_BINARY", REPOSITORY / "build/release/bin/pairkv")).resolve()
LOOPBACK = "127.0.0.1"
# Below Linux's ephemeral range, so that no outgoing connection can take a reserved port.
PORT_BLOCK_SIZE = 100
PORT_BLOCKS = range(24_000, 32_000, PORT_BLOCK_SIZE)
# Most tests write without tokens. The fixture default_settings removes this again.
os.environ["PAIRKV_REQUIRE_TOKENS"] = "false"


def run_pairkv(*arguments, check=True, timeout=300, binary=PAIRKV):
    result = subprocess.run(
        [binary, *map(str, arguments)], capture_output=True, text=True, timeout=timeout
    )
    assert not check or result.returncode == 0, f"{arguments}:\n{result.stdout}{result.stderr}"
    return result


def wait_until(predicate: Callable[[], Any], timeout: float = 60) -> Any:
    """Returns the first true value of `predicate`; fails after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"the condition was still false after {timeout} s"
        time.sleep(0.05)
    return value


def is_port_free(port: int) -> bool:
    try:
        socket.create_server((LOOPBACK, port)).close()
    except OSError:
        return False
    return True


def is_port_open(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((LOOPBACK, port)) == 0


def fetch_path(port: int, path: str, password: str = "") -> tuple[int, str]:
    """Returns the status code and the body of an HTTP GET."""
    connection = http.client.HTTPConnection(LOOPBACK, port, timeout=20)
    connection.request("GET", path, headers={"Authorization": f"Bearer {password}"})
    response = connection.getresponse()
    return response.status, response.read().decode()


@contextlib.contextmanager
def reserve_port_block() -> Iterator[int]:
    """Yields the first of PORT_BLOCK_SIZE free ports, locked against concurrent test runs."""
    lock_directory = Path(tempfile.gettempdir()) / f"pairkv-test-ports-{os.getuid()}"
    lock_directory.mkdir(exist_ok=True)
    for base_port in random.SystemRandom().sample(PORT_BLOCKS, len(PORT_BLOCKS)):
        with open(lock_directory / str(base_port), "w") as lock_file:
            try:
                fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                continue
            if all(map(is_port_free, range(base_port, base_port + PORT_BLOCK_SIZE))):
                yield base_port
                return
    raise RuntimeError(f"no block of {PORT_BLOCK_SIZE} ports is free in {PORT_BLOCKS}")


@contextlib.contextmanager
def run_in_background(*arguments, **popen_options) -> Iterator[subprocess.Popen]:
    with subprocess.Popen(list(map(str, arguments)), **popen_options) as process:
        try:
            yield process
        finally:
            process.kill()


@dataclass
class Cluster:
    """A directory of `pairkv cluster up`. Node IDs count from 0."""

    directory: Path
    binary: Path = PAIRKV

    def run(self, *arguments, **options):
        """Runs a command with --dir."""
        return run_pairkv(*arguments, "--dir", self.directory, binary=self.binary, **options)

    def run_json(self, *arguments, **options):
        return json.loads(self.run(*arguments, "--json", **options).stdout)

    def read_manifest(self):
        return json.loads((self.directory / "cluster.json").read_text())

    @property
    def nodes(self):
        return self.read_manifest()["nodes"]

    def get_node(self, node_id):
        return next(node for node in self.nodes if node["id"] == node_id)

    def get_seeds(self):
        return ",".join(f"{LOOPBACK}:{node['port']}" for node in self.nodes)

    def connect(self, node_id=0, **options):
        options.setdefault("socket_timeout", 10)
        return redis.Redis(LOOPBACK, self.get_node(node_id)["resp_port"], **options)

    def get_status(self):
        return self.run_json("status")

    def locate_key(self, key):
        return self.run_json("locate", key)

    def signal_node(self, node_id, signal_number):
        os.kill(self.get_node(node_id)["pid"], signal_number)

    def kill_node(self, node_id):
        """Sends SIGKILL, and returns once the process has exited."""
        self.signal_node(node_id, signal.SIGKILL)
        self.run("cluster", "stop-node", node_id)

    def pause_node(self, node_id):
        self.signal_node(node_id, signal.SIGSTOP)

    def resume_node(self, node_id):
        self.signal_node(node_id, signal.SIGCONT)

    def start_node(self, node_id):
        self.run("cluster", "start-node", node_id)

    def wait_until_balanced(self):
        """Does not wait for nodes that are down."""
        arguments = ["admin", "wait-balanced", "--allow-down-nodes", "--timeout", 120]
        run_pairkv(*arguments, "--dir", self.directory)

    def stop(self):
        if (self.directory / "cluster.json").exists():
            self.run("cluster", "down")


@contextlib.contextmanager
def run_cluster(directory, *flags, node_count=4, bucket_count=256, binary=PAIRKV):
    """Yields a serving cluster. `flags` are further arguments of `pairkv cluster up`."""
    cluster = Cluster(Path(directory), binary)
    with reserve_port_block() as base_port:
        try:
            sizes = ["--nodes", node_count, "--buckets", bucket_count, "--base-port", base_port]
            cluster.run("cluster", "up", *sizes, *flags)
            yield cluster
        finally:
            cluster.stop()


@dataclass
class Secrets:
    """Password files, and a test authority with a certificate for 127.0.0.1."""

    directory: Path
    application_password = "application-secret"
    admin_password = "admin-secret"
    cluster_password = "cluster-secret"

    def __post_init__(self):
        self.directory.mkdir(exist_ok=True)
        self.password_flags = []
        for role in ("application", "admin", "cluster"):
            self.get_password_file(role).write_text(getattr(self, f"{role}_password") + "\n")
            self.password_flags += [f"--{role}-password-file", self.get_password_file(role)]
        self.ca_file = self.directory / "ca.pem"
        self.certificate_file = self.directory / "server.pem"
        self.key_file = self.directory / "server.key"
        self.tls_flags = [
            *("--tls-ca-file", self.ca_file),
            *("--tls-certificate-file", self.certificate_file),
            *("--tls-key-file", self.key_file),
        ]
        self.create_certificate("ca", "-addext", "keyUsage=keyCertSign")
        self.create_certificate(
            "server",
            *("-CA", "ca.pem", "-CAkey", "ca.key"),
            *("-addext", "basicConstraints=CA:FALSE"),
            *("-addext", f"subjectAltName=IP:{LOOPBACK}"),
        )

    def get_password_file(self, role):
        return self.directory / f"{role}.password"

    def create_certificate(self, name, *options):
        command = "openssl req -x509 -nodes -days 2 -newkey ec -pkeyopt ec_paramgen_curve:P-256"
        files = f"-subj /CN=pairkv-test-{name} -keyout {name}.key -out {name}.pem"
        subprocess.run(
            [*command.split(), *files.split(), *options],
            cwd=self.directory,
            check=True,
            capture_output=True,
        )
