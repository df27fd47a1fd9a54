"""Runs the shell blocks of docs/operations.md and docs/security.md as they are written."""

import json
import os
import re
import shutil
import signal
import subprocess
import time

import pytest
import redis
from harness import LOOPBACK, PAIRKV, REPOSITORY, Cluster, Secrets, wait_until
from transfer_load import run_transfers

# The docs omit --dir. Like systemctl, the replacement returns before the node has registered.
SHELL_FUNCTIONS = """
pairkv() { "$PAIRKV" "$@" --dir "$CLUSTER"; }
systemctl() {
  pairkv cluster stop-node "${2#*@}" && pairkv cluster start-node "${2#*@}" --timeout 0
}
reload() { pairkv cluster reload; sleep 0.5; pairkv verify; }
"""


def read_block(page, heading):
    """Returns the first shell block under `heading`."""
    section = (REPOSITORY / "docs" / page).read_text().split(f"\n## {heading}\n")[1]
    return re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1]


def run_script(script, directory, **variables):
    environment = os.environ | {name: str(value) for name, value in variables.items()}
    command = ["bash", "-euc", script]
    return subprocess.run(command, cwd=directory, env=environment, check=True, timeout=300)


def run_block(cluster, heading, page="operations.md", **variables):
    script = SHELL_FUNCTIONS + read_block(page, heading)
    run_script(script, cluster.directory, PAIRKV=PAIRKV, CLUSTER=cluster.directory, **variables)


def list_node_ids(cluster):
    return [node["id"] for node in cluster.get_status()["nodes"]]


def test_nodes_are_removed(start_cluster):
    cluster = start_cluster(node_count=5, bucket_count=64)
    with run_transfers(cluster.get_node(0)["resp_port"]):
        run_block(cluster, "Remove a node", id=4)
    cluster.kill_node(3)
    wait_until(lambda: cluster.get_status()["failover_count"] == 1)
    run_block(cluster, "A node failed", id=3)
    assert list_node_ids(cluster) == [0, 1, 2]
    cluster.run("verify")


def test_rolling_restart(start_cluster, start_gateway):
    cluster = start_cluster(bucket_count=64)
    with run_transfers(start_gateway(cluster)):
        run_block(cluster, "Rolling restart", node_ids="0 1 2 3")
    nodes = cluster.get_status()["nodes"]
    assert [(node["state"], node["incarnation"]) for node in nodes] == [("up", 2)] * 4


def test_etcd_member_is_replaced(start_cluster):
    cluster = start_cluster(bucket_count=16)
    members = cluster.read_manifest()["etcd"]
    endpoint = f"{LOOPBACK}:{members[0]['port']}"
    listing = subprocess.check_output(
        ["etcdctl", "--endpoints", endpoint, "member", "list"], text=True
    )
    member_id, peer_url = re.search(r"(\w+), started, etcd-2, (\S+),", listing).groups()
    # etcd adds a member only after the others have been connected for 5 s.
    time.sleep(6)
    os.kill(members[2]["pid"], signal.SIGKILL)
    shutil.rmtree(members[2]["data_dir"])
    wait_until(lambda: cluster.run("admin", "undrain", 0, check=False).returncode == 0)
    variables = {"member_id": member_id, "name": "etcd-2", "peer_url": peer_url}
    run_block(cluster, "Replace an etcd member", ETCDCTL_ENDPOINTS=endpoint, **variables)
    path = cluster.directory / "etcd-2.conf"
    path.write_text(
        json.dumps(json.loads(path.read_text()) | {"initial-cluster-state": "existing"})
    )
    cluster.run("cluster", "up")
    os.kill(members[0]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.run("admin", "drain", 3, check=False).returncode == 0)


def test_lost_bucket_is_recovered(start_cluster):
    cluster = start_cluster(node_count=2, bucket_count=1)
    cluster.stop()
    for node in cluster.nodes:
        shutil.rmtree(node["data_dir"])
    cluster.run("cluster", "up", "--timeout", 0)
    wait_until(lambda: cluster.run("status", check=False).stdout.count("restarted without") == 2)
    run_block(cluster, "A bucket lost both copies", bucket=0)
    cluster.wait_until_balanced()
    assert cluster.connect().set("key", "value")


def test_password_is_rotated(start_cluster, tmp_path):
    secrets = Secrets(tmp_path / "secrets")
    cluster = start_cluster(*secrets.password_flags, bucket_count=16)
    path = secrets.get_password_file("application")
    run_block(cluster, "Rotate a password", "security.md", file=path)
    assert cluster.connect(password=path.read_text().strip()).set("key", "value")
    with pytest.raises(redis.RedisError):
        cluster.connect(password=secrets.application_password).ping()


def test_secure_cluster_is_created(tmp_path, base_port, exit_stack):
    exit_stack.callback(Cluster(tmp_path / "secure").stop)
    script = read_block("security.md", "TLS").replace("-p 7413", f"-p {base_port + 13}")
    function = f'pairkv() {{ "{PAIRKV}" "$@" --base-port {base_port} --buckets 16; }}\n'
    run_script(f"{function}{script.rstrip()} | grep -x PONG", tmp_path)
