"""The file `last-map` after a write that failed."""

import os
import signal
from pathlib import Path

from harness import wait_until


def test_recover_trusts_disks_whose_last_map_was_not_writable(cluster, tmp_path):
    cluster.connect().set("key", "value")
    paths = [cluster.directory / f"node-{node_id}" / "last-map" for node_id in range(4)]
    wait_until(lambda: all(path.exists() for path in paths))
    for path in paths[:2]:
        (tmp_path / "link").symlink_to(tmp_path / "missing-directory" / "file")
        (tmp_path / "link").replace(path)
    cluster.run("cluster", "stop-node", 3)
    cluster.start_node(3)
    logs = [Path(node["log_file"]) for node in cluster.nodes[:2]]
    wait_until(lambda: all("may not trust" in log.read_text() for log in logs))
    cluster.run("admin", "wait-balanced", "--timeout", 120)
    for path in paths[:2]:
        path.unlink()
    wait_until(lambda: all(path.exists() and path.stat().st_size for path in paths), timeout=20)
    cluster.wait_until_balanced()
    for process in cluster.read_manifest()["controllers"] + cluster.nodes:
        os.kill(process["pid"], signal.SIGKILL)
    cluster.stop()
    cluster.run("backup", "recover", "--to", tmp_path / "backup")
