"""What a RESP client sees while nodes fail, and authentication on the RESP port."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from resp_support import Error, RespConnection


def find_other_port(cluster, route):
    members = (route["primary"], route["backup"])
    return next(node["resp_port"] for node in cluster.nodes if node["id"] not in members)


def test_expiry_survives_a_failover(cluster):
    route = cluster.locate_key("{expiry}")
    keys = [f"{{expiry}}{name}" for name in ("expired", "expiring", "lasting", "persisted")]
    expired, expiring, lasting, persisted = keys
    with RespConnection(find_other_port(cluster, route)) as connection:
        assert connection.run_transaction(
            ("SET", expired, 1, "PX", 50),
            ("SET", expiring, 1, "PX", 2000),
            ("SET", lasting, 1, "EX", 1000),
            ("SET", persisted, 1, "PX", 50),
            ("PERSIST", persisted),
        ) == ["OK", "OK", "OK", "OK", 1]
        wait_until(lambda: connection.run_command("GET", expired) is None)
        cluster.kill_node(route["primary"])

        def has_expired():
            values = connection.run_command("MGET", *keys)
            if isinstance(values, Error):
                assert values.prefix == "TRYAGAIN"
                return False
            assert (values[0], values[2:]) == (None, [b"1", b"1"])
            return values[1] is None

        wait_until(has_expired)
        assert 0 < connection.run_command("TTL", lasting) < 1000
        assert connection.run_command("TTL", persisted) == -1


def test_a_deep_pipeline_is_answered_while_both_copies_are_paused(cluster):
    route = cluster.locate_key("outage")
    with RespConnection(find_other_port(cluster, route)) as connection:
        assert connection.run_command("INCR", "outage") == 1
        cluster.pause_node(route["primary"])
        cluster.pause_node(route["backup"])
        start_time = time.monotonic()
        replies = connection.run_pipeline([("INCR", "outage"), ("GET", "outage")] * 2500)
        elapsed_seconds = time.monotonic() - start_time
        cluster.resume_node(route["primary"])
        cluster.resume_node(route["backup"])
        assert elapsed_seconds < 3  # The documented bound, not a measure of speed.
        assert {reply.prefix for reply in replies} <= {"TRYAGAIN", "UNKNOWN"}

        wait_until(lambda: not isinstance(connection.run_command("GET", "outage"), Error))
        unknown_count = sum(reply.prefix == "UNKNOWN" for reply in replies)
        assert 1 <= int(connection.run_command("GET", "outage")) <= 1 + unknown_count


def test_pipelines_that_share_hot_keys_get_truthful_replies_across_failovers(cluster):
    keys = [f"shared:{index}" for index in range(6)]
    port = cluster.get_node(0)["resp_port"]
    stop_event = threading.Event()
    replies = {key: [] for key in keys}

    def run_pipelines():
        with RespConnection(port) as connection:
            while not stop_event.is_set():
                start_time = time.monotonic()
                round_replies = connection.run_pipeline([("INCR", key) for key in keys])
                assert time.monotonic() - start_time < 3  # The documented bound.
                for key, reply in zip(keys, round_replies, strict=True):
                    replies[key].append(reply)

    def wait_for_commits():
        reply_count = len(replies[keys[-1]])
        wait_until(
            lambda: sum(isinstance(reply, int) for reply in replies[keys[-1]][reply_count:]) > 200
        )

    with ThreadPoolExecutor(8) as pool:
        writers = [pool.submit(run_pipelines) for _ in range(8)]
        try:
            wait_for_commits()
            cluster.pause_node(1)
            wait_for_commits()
            cluster.resume_node(1)
            wait_for_commits()
        finally:
            stop_event.set()
        for writer in writers:
            writer.result()
    with RespConnection(port) as connection:
        wait_until(lambda: not isinstance(connection.run_command("MGET", *keys), Error))
        for key in keys:
            sums = [reply for reply in replies[key] if not isinstance(reply, Error)]
            prefixes = [reply.prefix for reply in replies[key] if isinstance(reply, Error)]
            assert set(prefixes) <= {"TRYAGAIN", "UNKNOWN"}
            assert len(set(sums)) == len(sums)
            total = int(connection.run_command("GET", key))
            assert len(sums) <= total <= len(sums) + prefixes.count("UNKNOWN")


def test_replies_of_pipelined_increments_are_truthful_across_a_failover(cluster):
    keys = [f"failover:{index}" for index in range(50)]
    replies = {key: [] for key in keys}
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        for round_index in range(40):
            if round_index == 10:
                cluster.pause_node(1)
            if round_index == 25:
                cluster.resume_node(1)
            commands = [("INCR", key) for key in keys] * 4
            for key, reply in zip(itertools.cycle(keys), connection.run_pipeline(commands)):
                replies[key].append(reply)
        wait_until(lambda: not isinstance(connection.run_command("MGET", *keys), Error))
        for key in keys:
            counts = [reply for reply in replies[key] if isinstance(reply, int)]
            prefixes = [reply.prefix for reply in replies[key] if isinstance(reply, Error)]
            assert set(prefixes) <= {"TRYAGAIN", "UNKNOWN"}
            assert counts == sorted(set(counts))
            surplus = int(connection.run_command("GET", key)) - len(counts)
            assert 0 <= surplus <= prefixes.count("UNKNOWN")


def test_passwords_select_roles(start_cluster, secrets):
    cluster = start_cluster(*secrets.password_flags)
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        assert connection.run_command("SET", "key", 1).prefix == "NOAUTH"
        assert connection.run_command("AUTH", "wrong").prefix == "WRONGPASS"
        assert connection.run_command("AUTH", secrets.application_password) == "OK"
        assert connection.run_command("INCR", "key") == 1
        assert connection.run_command("CLIENT", "LIST").prefix == "NOPERM"
        assert connection.run_command("AUTH", "admin", secrets.admin_password) == "OK"
        assert b"id=" in connection.run_command("CLIENT", "LIST")
