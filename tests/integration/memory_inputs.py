"""Legal loads that need much memory, for full nodes that the operating system ends at their cap."""

import contextlib
import dataclasses
import itertools
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness import fetch_path, is_port_open, wait_until
from native_protocol import NativeConnection, OpCode, encode_operation, encode_request
from resp_support import Error, RespConnection, encode_command
from test_memory_limit import start_limited_nodes

LARGE_KEY = "{guild}large"
LARGE_VALUE = b"l" * 4_000_000
STRING_VALUE = b"s" * 65_000
FIELD_VALUE = b"f" * 500_000
REFUSALS = {"TRYAGAIN", "UNKNOWN", "OOM"}


def get_error_prefix(reply):
    return reply.prefix if isinstance(reply, Error) else None


@dataclasses.dataclass
class FullCluster:
    """Two nodes. All keys but tokens and counters are in one bucket."""

    cluster: object
    generator: random.Random
    string_keys: list = dataclasses.field(default_factory=list)
    hash_keys: list = dataclasses.field(default_factory=list)

    def get_holder(self, role="primary"):
        return self.cluster.get_node(self.cluster.locate_key(LARGE_KEY)[role])

    def run_until_answered(self, *command):
        def try_command():
            with RespConnection(self.get_holder()["resp_port"]) as connection:
                reply = connection.run_command(*command)
            return get_error_prefix(reply) not in ("TRYAGAIN", "UNKNOWN") and [reply]

        return wait_until(try_command, timeout=30)[0]

    def send_burst(self, pipelines, while_sent=contextlib.nullcontext):
        """Each pipeline has its own connection. An error must be a refusal."""
        port = self.get_holder()["resp_port"]

        def run_pipeline(connection, commands):
            # A server may close a connection that holds too much.
            with contextlib.suppress(ConnectionError, EOFError):
                replies = connection.run_pipeline(commands)
                return {reply.prefix for reply in replies if isinstance(reply, Error)}
            return set()

        with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(pipelines)) as pool:
            connections = [stack.enter_context(RespConnection(port)) for _ in pipelines]
            with while_sent():
                results = pool.map(run_pipeline, connections, pipelines)
            assert set().union(*results) <= REFUSALS | {"CHECKFAILED", "EXECABORT"}

    @contextlib.contextmanager
    def pause_backup(self):
        node_id = self.get_holder("backup")["id"]
        self.cluster.pause_node(node_id)
        try:
            yield
            time.sleep(2)
        finally:
            self.cluster.resume_node(node_id)

    def check_service(self):
        assert all(is_port_open(node["port"]) for node in self.cluster.nodes)
        assert self.run_until_answered("GET", LARGE_KEY) == LARGE_VALUE
        assert self.run_until_answered("SET", "gold", 1) == "OK"


def start_full_cluster(start_cluster, seed, hash_ratio):
    """`hash_ratio` is the share of the data that is in large hashes."""
    cluster = start_cluster(node_count=2, bucket_count=4)
    for node in cluster.nodes:
        cluster.run("cluster", "stop-node", node["id"])
    start_limited_nodes(cluster)
    full = FullCluster(cluster, random.Random(seed))
    assert full.run_until_answered("MSET", LARGE_KEY, LARGE_VALUE, "gold", 1) == "OK"
    with RespConnection(full.get_holder()["resp_port"]) as connection:
        for index in itertools.count():
            key = f"{{guild}}{index}"
            hash_bytes = len(full.hash_keys) * len(FIELD_VALUE)
            if hash_bytes < hash_ratio * (
                hash_bytes + len(full.string_keys) * len(STRING_VALUE) + 1
            ):
                keys, command = full.hash_keys, ("HSET", key, "data", FIELD_VALUE, "count", 100)
            else:
                keys, command = full.string_keys, ("SET", key, STRING_VALUE)
            reply = connection.run_command(*command)
            if get_error_prefix(reply) == "OOM":
                return full
            if not isinstance(reply, Error):
                keys.append(key)


def change_hashes_during_compaction(full):
    http_port = full.get_holder()["http_port"]

    def count_images():
        metrics = fetch_path(http_port, "/metrics")[1]
        return re.findall(r"^[^#\n]*log_compaction_images\S* (\d+)", metrics, re.MULTILINE)

    with RespConnection(full.get_holder()["resp_port"]) as connection:
        # The three small buckets are compacted too, so each image may be the large one.
        for _ in range(6):
            image_count = count_images()
            deadline = time.monotonic() + 30
            while count_images() == image_count:
                assert time.monotonic() < deadline, "no compaction started"
                connection.run_command("HSET", full.hash_keys[0], "data", FIELD_VALUE)
            commands = [("HINCRBY", key, "count", 1) for key in full.hash_keys]
            reply = connection.run_transaction(*commands)
            assert not isinstance(reply, Error) or reply.prefix in REFUSALS, reply.text


def overwrite_strings_beside_paused_backup(full):
    keys = full.generator.sample(full.string_keys, 800)
    full.send_burst([[("SET", key, STRING_VALUE)] for key in keys], full.pause_backup)


def overwrite_large_value_beside_paused_backup(full):
    full.send_burst([[("SET", LARGE_KEY, LARGE_VALUE)]] * 100, full.pause_backup)


def build_token_block(full, *commands):
    return [("MULTI",), ("TXN.ID", full.generator.randbytes(8).hex()), *commands, ("EXEC",)]


def return_large_results_with_tokens(full):
    commands = [*[("GET", LARGE_KEY)] * 3, ("DEL", "offer")]
    full.send_burst([build_token_block(full, *commands) * 2 for _ in range(16)])


def fail_checks_of_large_value_with_tokens(full):
    commands = [("CHECK", LARGE_KEY, "VERSION", 999_999_999), ("INCR", "gold")]
    full.send_burst([build_token_block(full, *commands) for _ in range(64)])


def read_beside_stalled_clients(full):
    route, node = full.cluster.locate_key(LARGE_KEY), full.get_holder()
    read = encode_request(
        route["bucket"], route["epoch"], [encode_operation(OpCode.GET, LARGE_KEY)]
    )
    with contextlib.ExitStack() as stack:
        for _ in range(30):
            stack.enter_context(NativeConnection(node["port"])).socket.sendall(read * 12)
            connection = stack.enter_context(RespConnection(node["resp_port"]))
            connection.socket.sendall(encode_command("GET", LARGE_KEY) * 12)
        time.sleep(1)
        full.check_service()


# Each load, and the `hash_ratio` with which it needs the most memory.
LOADS = {
    change_hashes_during_compaction: 1,
    overwrite_strings_beside_paused_backup: 0,
    overwrite_large_value_beside_paused_backup: 0,
    return_large_results_with_tokens: 0,
    fail_checks_of_large_value_with_tokens: 0,
    read_beside_stalled_clients: 0,
}
