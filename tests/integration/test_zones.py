"""A cluster with zones keeps a bucket's copies apart, and serves without any one zone."""

from harness import run_pairkv, wait_until


def get_zones(cluster):
    return {zone["name"]: zone for zone in cluster.get_status()["zones"]}


def test_cluster_serves_every_key_after_the_loss_of_a_zone(start_cluster):
    cluster = start_cluster("--zones=3", node_count=6, bucket_count=64)
    cluster.wait_until_balanced()
    node_zones = [node["zone"] for node in cluster.get_status()["nodes"]]
    assert node_zones == ["zone-0", "zone-1", "zone-2"] * 2
    client = cluster.connect(1)
    keys = [f"key-{index}" for index in range(200)]
    client.mset({key: key for key in keys})
    for key in keys[:20]:
        location = cluster.locate_key(key)
        assert node_zones[location["primary"]] != node_zones[location["backup"]]
    wait_until(lambda: all(zone["survives_loss"] for zone in get_zones(cluster).values()))
    assert "safe to stop" in cluster.run("admin", "safe-to-stop", "--zone=Zone-0").stdout

    cluster.kill_node(0)
    cluster.kill_node(3)
    wait_until(lambda: get_zones(cluster)["zone-0"]["up_nodes"] == 0)
    wait_until(lambda: cluster.get_status()["buckets"]["serving"] == 64)
    assert client.mget(keys) == [key.encode() for key in keys]


def test_safe_to_stop_refuses_a_zone_that_the_cluster_needs(start_cluster):
    cluster = start_cluster("--zones=2", node_count=3, bucket_count=16)
    cluster.wait_until_balanced()
    for arguments, message in [
        (["--zone=zone-0"], "fewer than two hosts outside it"),
        (["--zone=zone-7"], "no node is in zone zone-7"),
        (["--zone=zone-1", "1"], "one of ID, --host and --zone"),
        ([], "one of ID, --host and --zone"),
    ]:
        result = cluster.run("admin", "safe-to-stop", *arguments, check=False)
        assert result.returncode != 0
        assert message in result.stderr
    cluster.run("cluster", "add-node")
    assert cluster.get_status()["nodes"][3]["zone"] == "zone-1"


def test_node_refuses_a_malformed_zone(tmp_path):
    flags = "--id=0", f"--data-dir={tmp_path}", "--controllers=127.0.0.1:1"
    for zone in ("two words", "z" * 64):
        result = run_pairkv("node", *flags, f"--zone={zone}", check=False)
        assert result.returncode == 2
        assert "--zone: expected 1 to 63" in result.stderr
