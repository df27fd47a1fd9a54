"""Open bugs of disks. README.md lists them under "Known issues"."""

import shutil
from pathlib import Path

import pytest
import redis
from harness import is_port_open, wait_until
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
