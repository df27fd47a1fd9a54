"""The memory of a real node."""

import os
import re
import signal
import subprocess
from pathlib import Path

from harness import PAIRKV, wait_until


def test_node_with_a_data_limit_reserves_no_address_space(cluster):
    limit_kib = 8 << 20
    cluster.kill_node(0)
    start_command = [PAIRKV, "cluster", "start-node", "--dir", cluster.directory, "0"]
    script = f'ulimit -d {limit_kib} && exec "$@"'
    subprocess.run(["sh", "-c", script, "sh", *start_command], check=True, timeout=300)
    assert cluster.connect(0).set("key", "value")
    status = Path(f"/proc/{cluster.get_node(0)['pid']}/status").read_text()
    assert int(re.findall(r"VmData:\s+(\d+) kB", status)[0]) < limit_kib / 4


def has_memory(pid: int) -> bool:
    try:
        return "VmRSS" in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


def find_memory_holder(node_pid: int) -> int:
    command = ["pgrep", "--parent", str(node_pid), "--exact", "pairkv-memory"]
    return int(subprocess.run(command, check=True, capture_output=True).stdout)


def test_stopped_memory_holder_has_no_socket_and_exits_with_its_node(cluster):
    holder_pid = find_memory_holder(cluster.get_node(0)["pid"])
    files = [os.readlink(path) for path in Path(f"/proc/{holder_pid}/fd").iterdir()]
    assert not any(file.startswith("socket:") for file in files)
    os.kill(holder_pid, signal.SIGSTOP)
    cluster.kill_node(0)
    wait_until(lambda: not has_memory(holder_pid))


def test_node_outlives_its_memory_holder(cluster):
    holder_pid = find_memory_holder(cluster.get_node(1)["pid"])
    os.kill(holder_pid, signal.SIGKILL)
    wait_until(lambda: not has_memory(holder_pid))
    assert cluster.connect(1).set("key", "value")
