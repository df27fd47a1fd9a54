"""No close that a server chooses makes a stock client apply a write twice."""

import socket
import subprocess
import time
from pathlib import Path

import pytest
from harness import run_in_background, wait_until
from resp_support import NODE_PROJECT, RECENT_PYTHON, Error, RespConnection, encode_command

TRY_AGAIN = Error("TRYAGAIN")
# All waits of a close are multiples of it.
SHORT_TIMEOUT_FLAG = "--reply-timeout-ms=500"


@pytest.fixture(params=["redis-py", "ioredis"])
def start_slow_client(request, exit_stack, base_port, default_settings):
    """A function that starts a client, and returns it once its first increment has applied."""
    if request.param == "ioredis":
        program = ("node", NODE_PROJECT / "slow_pipeline_client.cjs")
    elif RECENT_PYTHON:
        program = (RECENT_PYTHON, Path(__file__).with_name("slow_pipeline_client.py"))
    else:
        pytest.skip("PAIRKV_RECENT_PYTHON is not set")

    def start(cluster, counter_count):
        observer = cluster.connect()
        observer.execute_command("TXN.RUN", request.node.name, "DEL", *list_counters(counter_count))
        client = exit_stack.enter_context(
            run_in_background(*program, base_port, counter_count, stdout=subprocess.PIPE)
        )
        wait_until(lambda: observer.get("counter:0"))
        return client

    return start


def list_counters(counter_count):
    return [f"counter:{index}" for index in range(counter_count)]


def read_counters(cluster, counter_count):
    def try_read():
        reply = connection.run_command("MGET", *list_counters(counter_count))
        return reply != TRY_AGAIN and [int(value or 0) for value in reply]

    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        return wait_until(try_read)


def test_a_restart_during_a_slow_pipeline_repeats_no_write(
    shared_cluster, start_gateway_process, start_slow_client
):
    gateway = start_gateway_process(shared_cluster, SHORT_TIMEOUT_FLAG)
    client = start_slow_client(shared_cluster, 25)
    gateway.terminate()
    assert gateway.wait() == 0
    start_gateway_process(shared_cluster)
    assert client.wait(60) == 0
    assert max(read_counters(shared_cluster, 25)) == 1


def test_an_outage_during_a_slow_pipeline_repeats_no_write(
    start_cluster, start_gateway_process, start_slow_client
):
    cluster = start_cluster(node_count=2, bucket_count=16)
    start_gateway_process(cluster, SHORT_TIMEOUT_FLAG)
    client = start_slow_client(cluster, 45)
    cluster.pause_node(1)
    time.sleep(3.5)
    cluster.resume_node(1)
    assert client.wait(60) == 0
    assert max(read_counters(cluster, 45)) == 1


def test_a_stop_waits_for_a_client_that_reads_late(
    shared_cluster, start_gateway_process, base_port
):
    gateway = start_gateway_process(shared_cluster, SHORT_TIMEOUT_FLAG)
    observer = shared_cluster.connect()
    observer.mset({"large": "x" * 2**20, "late": 0})
    with RespConnection(base_port) as connection:
        connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        connection.socket.sendall(b"GET large\r\n" * 14 + b"INCR late\r\n")
        wait_until(lambda: observer.get("late") == b"1")
        gateway.terminate()
        time.sleep(2)
        assert [connection.read_reply() for _ in range(15)][-1] == 1
    assert gateway.wait() == 0


@pytest.mark.parametrize("flag", ["--max-resp-buffer-bytes=32MB", SHORT_TIMEOUT_FLAG])
def test_a_pipeline_beyond_the_buffers_gets_all_its_replies(
    shared_cluster, start_gateway_process, base_port, flag
):
    start_gateway_process(shared_cluster, flag)
    block = [("MULTI",), ("INCR", "first"), ("ECHO", "x" * 2**20), ("INCR", "second"), ("EXEC",)]
    with RespConnection(base_port) as connection:
        assert connection.run_command("MSET", "first", 0, "second", 0) == "OK"
        replies = connection.run_pipeline(block * 150)[4::5]
        commit_count = sum(isinstance(reply, list) for reply in replies)
        assert 0 < commit_count == 150 - replies.count(TRY_AGAIN) < 150
        assert connection.run_command("MGET", "first", "second") == [b"%d" % commit_count] * 2


def test_no_write_succeeds_behind_an_unknown_one_before_its_outcome(start_cluster, start_gateway):
    cluster = start_cluster(node_count=2, bucket_count=16)
    with RespConnection(start_gateway(cluster, SHORT_TIMEOUT_FLAG)) as connection:
        assert connection.run_command("SET", "log", "") == "OK"
        cluster.pause_node(1)
        for index in range(40):
            connection.socket.sendall(encode_command("APPEND", "log", f"{index} "))
            time.sleep(0.1)
            if index == 20:
                cluster.resume_node(1)
        replies = [connection.read_reply() for _ in range(40)]
        wait_until(lambda: isinstance(connection.run_command("APPEND", "log", 40), int))
        indexes = [int(word) for word in connection.run_command("GET", "log").split()]
    assert indexes == sorted(set(indexes))
    assert all(replies[index] != TRY_AGAIN for index in indexes[:-1])
