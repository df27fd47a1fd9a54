"""The failures that matter most to a game: hot keys, interrupted trades, old epochs, restarts."""

import contextlib
import itertools
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import wait_until
from native_protocol import NativeConnection, OpCode, ReplyCode, encode_operation, encode_request

PAUSE_SECONDS = 10


def connect_native(cluster, node_id):
    return NativeConnection(cluster.get_node(node_id)["port"])


def count_prepared(cluster, node_id):
    with connect_native(cluster, node_id) as connection:
        return connection.fetch_gauges()["prepared_transactions"]


def read_integers(client, keys):
    """Returns None while a bucket is unavailable."""
    try:
        return [int(value or 0) for value in client.mget(keys)]
    except redis.ResponseError:
        return None


def execute_transaction(client, *commands):
    """Returns the reply to EXEC, without any resend."""
    connection = client.connection_pool.get_connection("MULTI")
    try:
        connection.send_packed_command(connection.pack_commands([["MULTI"], *commands, ["EXEC"]]))
        for _ in range(1 + len(commands)):
            connection.read_response()
        return connection.read_response()
    finally:
        client.connection_pool.release(connection)


def wait_until_converged(cluster):
    def is_converged():
        report = cluster.run_json("verify", check=False)
        assert report["unequal_buckets"] == 0
        return report["ok"] and report["prepared_transactions"] == report["outcome_records"] == 0

    wait_until(is_converged)


@contextlib.contextmanager
def pause_processes(processes):
    for process in processes:
        os.kill(process["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            os.kill(process["pid"], signal.SIGCONT)


def test_hot_key_storm_is_exact_and_spares_disjoint_writes(cluster):
    trade_count = 200
    players = [f"player:{index}" for index in range(16)]

    def pay_bank(index):
        client = cluster.connect(index % 4)
        for number in range(trade_count):
            trade = [["DECRBY", players[index], 1], ["INCRBY", "{guild}bank", 1]]
            assert execute_transaction(client, *trade) is not None, f"trade {number}"

    def write_disjoint_keys(index):
        """Tries once, and shares its buckets with the hot keys."""
        client = cluster.connect(index)
        keys = [f"{{guild}}cold:{index}", f"{{{players[index]}}}cold"]
        for number in range(1, trade_count + 1):
            writes = [["INCRBY", key, 1] for key in keys]
            assert execute_transaction(client, ["TXN.NORETRY"], *writes)[-2:] == [number, number]

    with ThreadPoolExecutor(20) as pool:
        tasks = [pool.submit(pay_bank, index) for index in range(len(players))]
        tasks += [pool.submit(write_disjoint_keys, index) for index in range(4)]
        auditor = cluster.connect()
        while not all(task.done() for task in tasks):
            assert sum(read_integers(auditor, ["{guild}bank", *players])) == 0
        for task in tasks:
            task.result()
    assert read_integers(auditor, ["{guild}bank"]) == [trade_count * len(players)]
    wait_until_converged(cluster)


def find_trade_routes(cluster):
    """Returns a home and three participants on four primaries, none on the home's backup."""
    routes = (cluster.locate_key(f"key:{index}") | {"key": f"key:{index}"} for index in range(999))
    home = next(routes)
    participants = {}
    for route in routes:
        is_usable = home["backup"] not in (route["primary"], route["backup"])
        if is_usable and route["primary"] != home["primary"]:
            participants[route["primary"]] = route
        if len(participants) == 3:
            return home, list(participants.values())
    raise AssertionError("no three participants avoid the home's backup")


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("role", ["home", "participant"])
def test_trade_prepared_on_three_buckets_survives_a_primary_fault(start_cluster, role, fault):
    cluster = start_cluster(node_count=5)
    cluster.wait_until_balanced()
    home, participants = find_trade_routes(cluster)
    keys = [route["key"] for route in (home, *participants)]
    amounts = [-6, 1, 2, 3]
    trade = [
        encode_operation(OpCode.INCREMENT, key, number=amount)
        for key, amount in zip(keys, amounts, strict=True)
    ]
    faulty_node = (home if role == "home" else participants[0])["primary"]
    client = cluster.connect(participants[1]["primary"])
    client.mset(dict.fromkeys(keys, 0))
    wait_until_converged(cluster)

    # Without its backup the home cannot commit, and without controllers it cannot replace it.
    blockers = [*cluster.read_manifest()["controllers"], cluster.get_node(home["backup"])]
    with connect_native(cluster, home["primary"]) as connection:
        with pause_processes(blockers):
            connection.socket.sendall(encode_request(home["bucket"], home["epoch"], trade))
            wait_until(lambda: all(count_prepared(cluster, p["primary"]) for p in participants))
            fault_time = time.monotonic()
            (cluster.kill_node if fault == "kill" else cluster.pause_node)(faulty_node)
        reply_code = connection.read_reply_code() if role == "participant" else ReplyCode.UNKNOWN

    # The locks are released without the faulty node, and without any traffic on the keys.
    healthy_nodes = [node["id"] for node in cluster.nodes if node["id"] != faulty_node]
    wait_until(lambda: not any(count_prepared(cluster, node_id) for node_id in healthy_nodes))
    balances = wait_until(lambda: read_integers(client, keys))
    allowed_balances = {ReplyCode.OK: [amounts], ReplyCode.UNKNOWN: [amounts, [0] * 4]}
    assert balances in allowed_balances.get(reply_code, [[0] * 4])
    expected = [balance + 10 for balance in balances]
    assert execute_transaction(client, *(["INCRBY", key, 10] for key in keys)) == expected

    if fault == "kill":
        cluster.start_node(faulty_node)
    else:
        time.sleep(max(0, fault_time + PAUSE_SECONDS - time.monotonic()))
        cluster.resume_node(faulty_node)
    assert wait_until(lambda: read_integers(cluster.connect(faulty_node), keys)) == expected
    wait_until_converged(cluster)


def test_requests_with_an_old_epoch_are_rejected(cluster):
    old_route = cluster.locate_key("key")
    bucket, old_epoch, old_primary = (old_route[name] for name in ("bucket", "epoch", "primary"))
    operations = [encode_operation(OpCode.GET, "key"), encode_operation(OpCode.SET, "key", b"9")]
    client = cluster.connect(old_route["backup"])

    with connect_native(cluster, old_primary) as connection:
        first_write = encode_operation(OpCode.SET, "key", b"1")
        assert connection.execute_request(bucket, old_epoch, [first_write]) == ReplyCode.OK
        with pause_processes([cluster.get_node(old_primary)]):
            assert wait_until(lambda: read_integers(client, ["key"])) == [1]
            client.set("key", 2)
            # These wait in the socket of a node that still believes that it is the primary.
            for operation in operations:
                connection.socket.sendall(encode_request(bucket, old_epoch, [operation]))
        assert ReplyCode.OK not in [connection.read_reply_code() for _ in operations]

    cluster.wait_until_balanced()
    assert cluster.locate_key("key")["epoch"] > old_epoch
    for node, operation in itertools.product(cluster.nodes, operations):
        with connect_native(cluster, node["id"]) as connection:
            code = connection.execute_request(bucket, old_epoch, [operation])
            assert code == ReplyCode.WRONG_ROUTE
    assert client.get("key") == b"2"
    wait_until_converged(cluster)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_whole_cluster_restart_keeps_every_acknowledged_write(cluster, signal_number):
    acknowledged_counts = [0] * 8
    is_stopping = threading.Event()

    def get_keys(writer, number):
        return [f"left:{writer}:{number}", f"right:{writer}:{number}"]

    def write_until_failure(writer):
        client = cluster.connect(writer % 4)
        try:
            for number in itertools.count(1):
                client.mset(dict.fromkeys(get_keys(writer, number), number))
                acknowledged_counts[writer] = number
        except redis.RedisError:
            assert is_stopping.is_set()

    manifest = cluster.read_manifest()
    with ThreadPoolExecutor(len(acknowledged_counts)) as pool:
        results = pool.map(write_until_failure, range(len(acknowledged_counts)))
        try:
            wait_until(lambda: min(acknowledged_counts) >= 100)
        finally:
            is_stopping.set()
            for process in manifest["nodes"] + manifest["controllers"] + manifest["etcd"]:
                os.kill(process["pid"], signal_number)
        list(results)
    cluster.stop()
    cluster.run("cluster", "up")

    client = cluster.connect()
    for writer, count in enumerate(acknowledged_counts):
        keys = [key for number in range(1, count + 2) for key in get_keys(writer, number)]
        values = wait_until(lambda keys=keys: read_integers(client, keys))
        assert values[:-2] == [number for number in range(1, count + 1) for _ in range(2)]
        assert values[-2:] in ([0, 0], [count + 1] * 2), "the interrupted write is partly applied"
    wait_until_converged(cluster)
