"""The table "When both copies fail" of docs/guarantees.md, on real processes."""

import shutil
import signal
import time

import pytest
import redis
from harness import run_cluster, wait_until

# Above the time in which the controller stores a node's log position.
POSITION_DELAY = 3


@pytest.fixture(scope="module")
def module_cluster(tmp_path_factory):
    """Each test leaves it with four nodes and every bucket serving."""
    directory = tmp_path_factory.mktemp("cluster")
    with run_cluster(directory, bucket_count=32) as cluster:
        yield cluster
    for node in cluster.nodes:
        shutil.rmtree(node["data_dir"], ignore_errors=True)


def read_key(client, key):
    """Returns the value, or "refused"."""
    try:
        return client.get(key)
    except redis.ResponseError as error:
        assert str(error) == "TRYAGAIN"
        return "refused"


def alter_disk(state, data_directory, snapshot_directory):
    if state in ("empty", "old"):
        shutil.rmtree(data_directory)
    if state == "old":
        shutil.copytree(snapshot_directory, data_directory)
    if state == "corrupt":
        for path in data_directory.glob("*.wal"):
            with path.open("r+b") as segment:
                segment.write(b"corrupt")


@pytest.mark.parametrize(
    ("states", "is_served", "final_value"),
    [
        (("intact", "intact"), True, b"new"),
        (("intact", "empty"), True, b"new"),
        (("old", "intact"), True, b"new"),
        (("corrupt", "intact"), True, b"new"),
        (("intact", "removed"), True, b"new"),
        (("old", "old"), False, b"old"),
        (("empty", "old"), False, b"old"),
        (("old", "removed"), False, b"old"),
        (("corrupt", "empty"), False, None),
    ],
    ids=lambda value: "-".join(value) if isinstance(value, tuple) else "",
)
def test_bucket_serves_the_last_write_or_refuses(
    module_cluster, tmp_path, states, is_served, final_value
):
    cluster = module_cluster
    cluster.wait_until_balanced()
    key = "-".join(states)
    route = cluster.locate_key(key)
    holders = dict(zip((route["primary"], route["backup"]), states, strict=True))
    bystander = next(node for node in cluster.nodes if node["pid"] and node["id"] not in holders)
    client = cluster.connect(bystander["id"])
    directories = {each: cluster.directory / f"node-{each}" for each in holders}

    client.set(key, "old")
    for node_id, directory in directories.items():
        shutil.copytree(directory, tmp_path / str(node_id))
    client.set(key, "new")
    time.sleep(POSITION_DELAY)
    # A failover can finish between two kills, since it starts when the first one's sockets close.
    for node_id in holders:
        cluster.pause_node(node_id)
    for node_id in holders:
        cluster.signal_node(node_id, signal.SIGKILL)
    for node_id, state in holders.items():
        cluster.run("cluster", "stop-node", node_id)
        alter_disk(state, directories[node_id], tmp_path / str(node_id))
        shutil.rmtree(tmp_path / str(node_id))

    first_id, second_id = holders
    cluster.start_node(first_id)
    assert read_key(client, key) == "refused"
    if holders[second_id] == "removed":
        cluster.run("admin", "remove", second_id)
        cluster.run("cluster", "add-node")
    else:
        cluster.start_node(second_id)
    if not is_served:
        assert read_key(client, key) == "refused"
        cluster.run("admin", "recover-bucket", "--all-lost", "--accept-data-loss")
    wait_until(lambda: cluster.run("verify", check=False).returncode == 0)
    assert client.get(key) == final_value
