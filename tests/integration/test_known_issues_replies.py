"""Open bugs in the memory and the content of replies. README.md lists them under "Known issues"."""

import time

import pytest
from resp_support import RespConnection, encode_command
from test_memory_limit import write_until_refused
from test_unauthenticated_connections import read_peak_mib

LIMIT_MIB = 256
LIMIT_FLAG = f"--node-flag=--max-memory-bytes={LIMIT_MIB}MB"


@pytest.mark.xfail(reason="L9: unread replies ignore the memory that data takes", strict=False)
def test_unread_replies_stay_within_the_memory_limit(start_cluster, exit_stack):
    cluster = start_cluster(LIMIT_FLAG, node_count=2)
    node = cluster.get_node(0)
    cluster.connect().set("items", b"x" * 1_000_000)
    write_until_refused(cluster.connect())
    for index in range(100):
        block = [("MULTI",), ("DEL", f"offer:{index}"), ("GET", "items"), ("EXEC",)]
        connection = exit_stack.enter_context(RespConnection(node["resp_port"]))
        connection.socket.sendall(b"".join(encode_command(*command) for command in block * 8))
        time.sleep(0.02)
    assert read_peak_mib(node["pid"]) <= LIMIT_MIB


@pytest.mark.xfail(reason="G4: a wide DEL counts its keys at different times", strict=False)
def test_deletion_counts_both_or_none_of_two_keys_with_one_expiry_time(cluster):
    client = cluster.connect()
    keys = [f"offer:{index}" for index in range(800)]
    for _ in range(10):
        first_expiry_ms = time.time_ns() // 10**6 + 200
        transaction = client.pipeline()
        for index, key in enumerate(keys):
            transaction.set(key, 1, pxat=first_expiry_ms + index // 2)
        transaction.execute()
        time.sleep(0.2)
        assert client.delete(*keys) % 2 == 0


@pytest.mark.xfail(reason="R2: the pause of an unrelated node fails a WATCH", strict=False)
def test_watch_commits_after_the_pause_of_an_unrelated_node(cluster, start_gateway):
    node_id = cluster.locate_key("first")["primary"]
    routes = ((key, cluster.locate_key(key)) for key in range(100))
    key = next(key for key, route in routes if node_id not in (route["primary"], route["backup"]))
    with RespConnection(start_gateway(cluster)) as connection:
        connection.run_command("GET", "first")
        cluster.pause_node(node_id)
        time.sleep(3)
        connection.run_command("WATCH", key)
        reply = connection.run_transaction(("INCR", key))
    cluster.resume_node(node_id)
    assert reply == [1]
