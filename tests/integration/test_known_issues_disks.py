"""Open bugs of disks. README.md lists them under "Known issues"."""

import shutil
import time
from pathlib import Path

import pytest
import redis
from harness import is_port_open, wait_until
from resp_support import RespConnection
from test_restored_files import KEY, kill_controllers, kill_nodes, list_holder_directories


def list_shared_memory_files(cluster):
    descriptors = [
        path for node in cluster.nodes for path in Path(f"/proc/{node['pid']}/fd").iterdir()
    ]
    return [path for path in map(Path.resolve, descriptors) if path.parent == Path("/dev/shm")]


@pytest.mark.xfail(reason="W16: a rollback after a reboot looks like a power loss", strict=False)
def test_only_disk_is_refused_after_a_rollback_and_a_reboot(start_cluster):
    cluster = start_cluster(bucket_count=16)
    old_directory, empty_directory = list_holder_directories(cluster)
    client = cluster.connect()
    client.set(KEY, "old")
    kill_controllers(cluster)
    earlier_contents = {path: path.read_bytes() for path in old_directory.glob("*.wal")}
    client.set(KEY, "new")
    shared_memory_files = list_shared_memory_files(cluster)
    kill_nodes(cluster)
    shutil.rmtree(empty_directory)
    for path in shared_memory_files:
        path.unlink()
    for path, content in earlier_contents.items():
        path.write_bytes(content)

    cluster.run("cluster", "up", "--timeout", 10, check=False)
    wait_until(lambda: is_port_open(cluster.nodes[0]["resp_port"]))
    with pytest.raises(redis.ResponseError, match="^TRYAGAIN$"):
        cluster.connect().get(KEY)


@pytest.mark.xfail(reason="X20: after a reboot, nothing proves that a log is whole", strict=False)
def test_rebooted_holder_serves_while_its_partner_stays_down(start_cluster):
    cluster = start_cluster(bucket_count=1)
    cluster.connect().set(KEY, "value")
    holder_ids = list(map(cluster.locate_key(KEY).get, ("primary", "backup")))
    shared_memory_files = list_shared_memory_files(cluster)
    for node_id in holder_ids:
        cluster.pause_node(node_id)
    for node_id in holder_ids:
        cluster.kill_node(node_id)
    for path in shared_memory_files:
        path.unlink()

    cluster.start_node(holder_ids[1])
    time.sleep(12)  # A holder with a proven log waits 10 s for its partner.
    with RespConnection(cluster.get_node(holder_ids[1])["resp_port"]) as connection:
        assert connection.run_command("GET", KEY) == b"value"
