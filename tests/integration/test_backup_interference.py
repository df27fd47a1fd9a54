"""`backup create` completes despite what happens around a serving cluster."""

import json
import re
import signal
import subprocess
import time

from harness import LOOPBACK, PAIRKV, run_in_background, run_pairkv, wait_until


def test_stopped_node_whose_address_belongs_to_another_cluster(start_cluster, secrets, tmp_path):
    cluster = start_cluster(node_count=3, bucket_count=8)
    cluster.connect().set("key", "value")
    cluster.run("admin", "drain", 2)
    cluster.run("cluster", "stop-node", 2)
    other_cluster = start_cluster(*secrets.password_flags, node_count=2, bucket_count=8)
    other_cluster.run("cluster", "stop-node", 1)
    old_port, new_port = other_cluster.get_node(1)["port"], cluster.get_node(2)["port"]
    for path in [other_cluster.directory / "cluster.json", *other_cluster.directory.glob("*.conf")]:
        path.write_text(re.sub(rf'(:|port": ){old_port}\b', rf"\g<1>{new_port}", path.read_text()))
    other_cluster.start_node(1)
    create = ("backup", "create", "--to", tmp_path / "backups")
    seed = f"{LOOPBACK}:{cluster.get_node(0)['port']}"
    run_pairkv(*create, "--seeds", seed)
    for _ in range(10):
        assert cluster.run_json(*create)["keys"] == 1


def test_command_that_stalls_beyond_the_idle_timeout_of_a_cut(start_cluster, tmp_path):
    """A slow backup disk blocks the command in the same way."""
    cluster = start_cluster(node_count=2)
    cluster.connect().mset(dict.fromkeys(range(600), b"v" * 10_000))
    data_file = tmp_path / "backups/backup-000001.data"
    with run_in_background(
        *(PAIRKV, "backup", "create", "--dir", cluster.directory, "--to", data_file.parent),
        *("--node-rate-mb", 1, "--json"),
        stdout=subprocess.PIPE,
    ) as process:
        wait_until(lambda: data_file.exists() and data_file.stat().st_size > 0)
        process.send_signal(signal.SIGSTOP)
        time.sleep(16)
        process.send_signal(signal.SIGCONT)
        assert json.loads(process.communicate(timeout=120)[0])["cuts"] > 1
    assert len(run_pairkv("backup", "export", data_file.parent).stdout.splitlines()) == 600
