"""Stock clients resend by themselves. No outage or planned stop makes a write apply twice."""

import itertools
import subprocess
from pathlib import Path

import pytest
from harness import LOOPBACK, PAIRKV, is_port_open, run_in_background, wait_until
from resp_support import NODE_PROJECT, RECENT_PYTHON, Error, RespConnection

GO_REDIS_MAX_SEND_COUNT = 4
GO_REDIS_RETRIED_PREFIXES = (
    *("LOADING ", "READONLY ", "CLUSTERDOWN ", "TRYAGAIN ", "MASTERDOWN ", "NOREPLICAS "),
    "ERR max number of clients reached",
)


def locate_pair(cluster, key):
    route = cluster.locate_key(key)
    return {route["primary"], route["backup"]}


@pytest.fixture
def outage(start_cluster, exit_stack):
    """Pauses both nodes of the key "stalled". Returns a connection, and a key on other nodes."""
    cluster = start_cluster(node_count=5, bucket_count=64)
    cluster.wait_until_balanced()
    pair = locate_pair(cluster, "stalled")
    keys = (f"healthy:{index}" for index in itertools.count())
    healthy_key = next(key for key in keys if not pair & locate_pair(cluster, key))
    port = cluster.get_node(min(set(range(5)) - pair))["resp_port"]
    connection = exit_stack.enter_context(RespConnection(port))
    assert connection.run_command("MSET", "stalled", 0, healthy_key, 0) == "OK"
    assert connection.run_command("MGET", "stalled", healthy_key) == [b"0", b"0"]
    for node_id in pair:
        cluster.pause_node(node_id)
        exit_stack.callback(cluster.resume_node, node_id)
    return connection, healthy_key, lambda: list(map(cluster.resume_node, pair))


def test_the_retry_rule_of_go_redis_applies_a_pipeline_once(outage):
    connection, key, _ = outage
    for _ in range(GO_REDIS_MAX_SEND_COUNT):
        first, second = connection.run_pipeline([("GET", "stalled"), ("INCRBY", key, 100)])
        if not first.text.startswith(GO_REDIS_RETRIED_PREFIXES):
            break
    assert (first.prefix, second) == ("TRYAGAIN", 100)


def test_no_command_of_a_long_pipeline_applies_after_an_unknown_write(outage):
    connection, key, _ = outage
    # TXN.NORETRY keeps the first write from being merged with the later ones.
    block = [("MULTI",), ("TXN.NORETRY",), ("SET", "stalled", 1), ("EXEC",)]
    unknown, *replies = connection.run_pipeline(block + [("INCR", key)] * 600_000)[3:]
    assert unknown.prefix == "UNKNOWN"
    assert all(isinstance(reply, Error) and reply.prefix == "TRYAGAIN" for reply in replies)
    assert wait_until(lambda: connection.run_command("GET", key) == b"0")


@pytest.mark.parametrize(("server", "library"), [("node", "redis-py"), ("gateway", "ioredis")])
def test_a_planned_restart_applies_no_write_twice(cluster, base_port, exit_stack, server, library):
    if library == "redis-py" and not RECENT_PYTHON:
        pytest.skip("PAIRKV_RECENT_PYTHON is not set")

    def start_gateway():
        flags = ["--seeds", cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
        process = exit_stack.enter_context(run_in_background(PAIRKV, "gateway", *flags))
        wait_until(lambda: is_port_open(base_port))
        return process

    def wait_for_transfers():
        count = int(observer.get("transfers") or 0)
        wait_until(lambda: int(observer.get("transfers") or 0) > count + 200)

    observer = cluster.connect(1)
    port = cluster.get_node(0)["resp_port"] if server == "node" else base_port
    gateway = start_gateway() if server == "gateway" else None
    program = (
        (RECENT_PYTHON, Path(__file__).with_name("resending_client.py"))
        if library == "redis-py"
        else ("node", NODE_PROJECT / "resending_client.cjs")
    )
    with run_in_background(*program, port, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as client:
        for _ in range(3):
            wait_for_transfers()
            if gateway:
                gateway.terminate()
                assert gateway.wait() == 0
                gateway = start_gateway()
            else:
                cluster.run("admin", "drain", 0)
                cluster.wait_until_balanced()
                cluster.run("cluster", "stop-node", 0)
                cluster.start_node(0)
        wait_for_transfers()
        acknowledged_count = int(client.communicate(timeout=60)[0])
    assert int(observer.get("transfers")) == acknowledged_count


def test_no_write_overtakes_however_long_a_pipeline_stalls(outage):
    connection, key, _ = outage
    assert connection.run_command("SET", "stalled", 1).prefix == "UNKNOWN"
    # To the server, this is a pipeline whose second command was delayed in the network.
    assert connection.run_command("SET", key, 1).prefix == "TRYAGAIN"
    with RespConnection(connection.socket.getpeername()[1]) as new_connection:
        assert new_connection.run_command("INCR", key) == 1


@pytest.mark.parametrize("has_second_bucket", [False, True])
def test_a_paused_node_applies_no_write_after_its_unknown_reply(outage, has_second_bucket):
    connection, key, resume_pair = outage
    second_write = [f"{{{key}}}second", 1] * has_second_bucket
    assert connection.run_command("MSET", "stalled", 1, *second_write).prefix == "UNKNOWN"
    assert connection.run_command("SET", "stalled", 2) == Error("TRYAGAIN")
    with RespConnection(connection.socket.getpeername()[1]) as new_connection:
        assert new_connection.run_command("INCR", key) == 1
    resume_pair()

    def read_value():
        reply = connection.run_command("GET", "stalled")
        return not isinstance(reply, Error) and reply

    assert wait_until(read_value) == b"0"
