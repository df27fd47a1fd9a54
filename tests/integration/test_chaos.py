"""`pairkv chaos`, its load-only mode, and `pairkv check-history`."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import LOOPBACK, run_pairkv

PROCESS_FAULTS = ["kill", "pause", "empty-disk", "old-disk", "kill-several", "controller", "etcd"]
PARTITIONS = ["partition", "partition-servers", "partition-one-way", "partition-link"]


def run_chaos(directory, base_port, faults, layout=("--nodes", 4)):
    # Each round has at least one fault, and the faults come in permutations, so each kind runs.
    result = run_pairkv(
        *("chaos", "--json", "--dir", directory, "--base-port", base_port, *layout),
        *("--faults", ",".join(faults), "--max-fault-duration", 3),
        *("--duration", len(faults) / 8, "--round-duration", 1 / 8, "--sessions", 16),
    )
    report = json.loads(result.stdout)
    assert report["violations"] == []
    assert report["faults"] >= len(faults)
    assert report["committed"] > 100


def test_process_and_disk_faults_keep_the_promises(tmp_path, base_port):
    run_chaos(tmp_path / "chaos", base_port, PROCESS_FAULTS)


@pytest.mark.parametrize(
    "faults", [PARTITIONS, ["partition-controller"] * 2], ids=["nodes", "controllers"]
)
def test_partitions_keep_the_promises(tmp_path, base_port, faults):
    if subprocess.run(["unshare", "-rn", "true"], check=False).returncode != 0:
        pytest.skip("this machine does not allow network namespaces")
    run_chaos(tmp_path / "chaos", base_port, faults)


def test_zone_faults_keep_the_promises(tmp_path, base_port):
    if subprocess.run(["unshare", "-rn", "true"], check=False).returncode != 0:
        pytest.skip("this machine does not allow network namespaces")
    faults = ["zone", "partition-zone"] * 2
    run_chaos(tmp_path / "chaos", base_port, faults, layout=("--nodes", 6, "--zones", 3))


def test_chaos_refuses_an_existing_directory(tmp_path):
    result = run_pairkv("chaos", "--dir", tmp_path, check=False)
    assert result.returncode == 1
    assert "must name a new directory" in result.stderr


def test_histories_of_several_processes_are_checked_together(cluster, tmp_path):
    resp_addresses = ",".join(f"{LOOPBACK}:{node['resp_port']}" for node in cluster.nodes)
    files = [tmp_path / f"{process_id}.history" for process_id in range(2)]

    def record_history(process_id):
        run_pairkv(
            *("chaos", "load", "--seeds", cluster.get_seeds(), "--resp-addresses", resp_addresses),
            *("--key-prefix", "run", "--process-id", process_id, "--duration", 3),
            *("--sessions", 8, "--history-file", files[process_id]),
        )

    with ThreadPoolExecutor() as pool:
        list(pool.map(record_history, range(len(files))))
    report = json.loads(
        run_pairkv("check-history", "--json", "--max-clock-skew-ms", 1, *files).stdout
    )
    assert report["ok"]
    assert report["committed"] > 100

    # Alone, one file has reads of values that none of its calls wrote.
    incomplete = run_pairkv("check-history", files[0], check=False)
    assert incomplete.returncode == 1
    assert "unexplained_value" in incomplete.stdout

    files[1].write_bytes(files[1].read_bytes()[:-100])
    truncated = run_pairkv("check-history", *files, check=False)
    assert truncated.returncode == 1
    assert "truncated or corrupt" in truncated.stderr
