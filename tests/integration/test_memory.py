"""The memory of a real node."""

import re
import subprocess
from pathlib import Path

from harness import PAIRKV


def test_node_with_a_data_limit_reserves_no_address_space(cluster):
    limit_kib = 8 << 20
    cluster.kill_node(0)
    start_command = [PAIRKV, "cluster", "start-node", "--dir", cluster.directory, "0"]
    script = f'ulimit -d {limit_kib} && exec "$@"'
    subprocess.run(["sh", "-c", script, "sh", *start_command], check=True, timeout=300)
    assert cluster.connect(0).set("key", "value")
    status = Path(f"/proc/{cluster.get_node(0)['pid']}/status").read_text()
    assert int(re.findall(r"VmData:\s+(\d+) kB", status)[0]) < limit_kib / 4
