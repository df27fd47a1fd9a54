"""A node does not change a data directory that it refuses."""

import hashlib
from pathlib import Path

from harness import LOOPBACK, run_pairkv


def read_files(directory):
    return {
        path.name: hashlib.sha256(path.read_bytes()).hexdigest() for path in directory.iterdir()
    }


def test_refused_directory_keeps_its_files(start_cluster, base_port):
    cluster, other_cluster = start_cluster(node_count=2), start_cluster(node_count=2)
    other_cluster.stop()
    directory = Path(other_cluster.get_node(0)["data_dir"])
    expected_files = read_files(directory)
    controller_ports = [entry["port"] for entry in cluster.read_manifest()["controllers"]]
    flags = [
        *("--id", 0, "--data-dir", directory),
        *("--controllers", ",".join(f"{LOOPBACK}:{port}" for port in controller_ports)),
        *("--listen-address", f"{LOOPBACK}:{base_port}"),
        *("--resp-address", f"{LOOPBACK}:{base_port + 1}"),
    ]
    assert run_pairkv("node", *flags, check=False, timeout=30).returncode == 1
    assert read_files(directory) == expected_files
