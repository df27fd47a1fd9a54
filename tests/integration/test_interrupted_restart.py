"""`pairkv cluster restart` is killed while it restarts a node."""

import signal

from harness import is_port_open, run_in_background, wait_until


def list_states(cluster):
    return [node["state"] for node in cluster.run_json("status", check=False)["nodes"]]


def test_repeated_restart_ends_only_its_own_drain(start_cluster):
    cluster = start_cluster(node_count=3, bucket_count=8)
    cluster.run("admin", "drain", 2)

    # The drain of node 0 has no target, so it cannot finish.
    with run_in_background(cluster.binary, "cluster", "restart", "--dir", cluster.directory):
        wait_until(lambda: list_states(cluster)[0] == "draining")
    cluster.run("cluster", "add-node")
    cluster.run("cluster", "restart", "--timeout", 60)
    assert list_states(cluster) == ["up", "up", "drained", "up"]


def test_repeated_restart_starts_the_node_that_has_stopped(start_cluster):
    cluster = start_cluster(node_count=2, bucket_count=8)
    with run_in_background(cluster.binary, "cluster", "restart", "--dir", cluster.directory):
        wait_until(lambda: list_states(cluster)[0] == "draining")
    cluster.run("cluster", "add-node")
    wait_until(lambda: list_states(cluster)[0] == "drained")
    cluster.signal_node(0, signal.SIGTERM)
    wait_until(lambda: not is_port_open(cluster.get_node(0)["port"]))
    cluster.run("cluster", "restart", "--timeout", 60)
    assert [node["state"] for node in cluster.get_status()["nodes"]] == ["up"] * 3


def test_restart_keeps_a_drain_from_after_an_undrain(start_cluster):
    cluster = start_cluster(bucket_count=8)
    cluster.run("admin", "drain", 0, "--until-restart")
    for command in ("undrain", "drain"):
        cluster.run("admin", command, 0)
    cluster.run("cluster", "stop-node", 0)
    cluster.run("cluster", "restart", "--timeout", 60)
    assert cluster.get_status()["nodes"][0]["state"] == "drained"


def test_restart_keeps_a_drain_from_after_its_interruption(start_cluster):
    cluster = start_cluster(node_count=2, bucket_count=8)
    with run_in_background(cluster.binary, "cluster", "restart", "--dir", cluster.directory):
        wait_until(lambda: list_states(cluster)[0] == "draining")
    for _ in range(2):
        cluster.run("cluster", "add-node")
    cluster.run("admin", "drain", 0)
    cluster.run("cluster", "restart", "--timeout", 60)
    assert cluster.get_status()["nodes"][0]["state"] == "drained"


def test_commands_select_a_zone_or_a_host(start_cluster):
    cluster = start_cluster("--zones", 3, node_count=6, bucket_count=16)
    host = cluster.get_status()["nodes"][0]["host"]
    cluster.run("admin", "drain", "--zone", "zone-0", "--until-restart")
    assert list_states(cluster)[::3] == ["drained", "drained"]
    cluster.run("admin", "drain", "--host", host)
    cluster.run("admin", "safe-to-stop", "--host", host)
    cluster.run("cluster", "restart", "--timeout", 60)
    assert list_states(cluster) == ["drained"] + ["up"] * 5
    refusal = cluster.run("admin", "remove", "--zone", "zone-0", check=False)
    assert "node 3 is up, so no node is removed" in refusal.stderr
    cluster.run("admin", "remove", "--host", host)
    for selection, error in (["--host", host], "no node is in host"), ([], "expected one of"):
        assert error in cluster.run("admin", "undrain", *selection, check=False).stderr


def test_wait_balanced_waits_for_the_restart_of_a_drained_node(start_cluster):
    cluster = start_cluster(bucket_count=8)
    cluster.run("admin", "drain", 0, "--until-restart")
    assert cluster.run("admin", "wait-balanced", "--timeout", 1, check=False).returncode == 1
    cluster.run("cluster", "stop-node", 0)
    cluster.start_node(0)
    cluster.run("admin", "wait-balanced")
    assert list_states(cluster)[0] == "up"
