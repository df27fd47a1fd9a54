"""Open bugs in the placement of large buckets and in the refusal of a data directory."""

import itertools
import time
from pathlib import Path

import pytest
import redis
from harness import LOOPBACK, run_pairkv, wait_until


@pytest.mark.xfail(reason="U6: a failed node's large buckets fit on no survivor", strict=False)
def test_large_buckets_at_the_growth_limit_survive_a_failure(start_cluster):
    cluster = start_cluster("--node-flag=--max-memory-bytes=64MB", bucket_count=64)
    tags_by_pair = {}
    for tag in range(100):
        route = cluster.locate_key(tag)
        tags_by_pair[frozenset((route["primary"], route["backup"]))] = tag
    tags = [tags_by_pair[frozenset((node_id, (node_id + 1) % 4))] for node_id in range(4)]
    client = cluster.connect(1)
    with pytest.raises(redis.ResponseError, match="memory limit"):
        for index, tag in itertools.product(range(2000), tags):
            client.set(f"{{{tag}}}{index}", b"x" * 10_000)
    time.sleep(3)  # Until the controller has the final sizes of the buckets.
    cluster.kill_node(0)

    def is_repaired():
        status = cluster.get_status()
        buckets = status["buckets"]
        return status["failover_count"] and buckets["serving"] == 64 and not buckets["log_only"]

    wait_until(is_repaired, timeout=10)


@pytest.mark.xfail(reason="S11: a refused data directory gets a new spare segment", strict=False)
def test_refused_directory_keeps_its_file_names(start_cluster, base_port):
    cluster, other_cluster = start_cluster(node_count=2), start_cluster(node_count=2)
    other_cluster.stop()
    directory = Path(other_cluster.get_node(0)["data_dir"])
    expected_paths = sorted(directory.iterdir())
    controller_ports = [entry["port"] for entry in cluster.read_manifest()["controllers"]]
    flags = [
        *("--id", 0, "--data-dir", directory),
        *("--controllers", ",".join(f"{LOOPBACK}:{port}" for port in controller_ports)),
        *("--listen-address", f"{LOOPBACK}:{base_port}"),
        *("--resp-address", f"{LOOPBACK}:{base_port + 1}"),
    ]
    assert run_pairkv("node", *flags, check=False, timeout=30).returncode == 1
    assert sorted(directory.iterdir()) == expected_paths
