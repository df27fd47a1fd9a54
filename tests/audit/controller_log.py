"""Follows the controllers' logs, so that a fault can come right after a step of a failover."""

import time
from pathlib import Path

from audit_cluster import Cluster

POLL_INTERVAL = 0.0005


class ControllerLog:
    """Has the lines that were written since its construction."""

    def __init__(self, cluster: Cluster) -> None:
        paths = [Path(each["log_file"]) for each in cluster.list_processes("controllers")]
        self.start_offsets = {path: path.stat().st_size for path in paths}

    def has_text(self, text: str) -> bool:
        for path, start_offset in self.start_offsets.items():
            with path.open("rb") as log:
                log.seek(start_offset)
                if text.encode() in log.read():
                    return True
        return False

    def wait_for_text(self, text: str, timeout: float) -> bool:
        """Returns False after `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while not self.has_text(text):
            if time.monotonic() > deadline:
                return False
            time.sleep(POLL_INTERVAL)
        return True
