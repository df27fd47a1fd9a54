"""`pairkv bench` and its scripts against real servers."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import LOOPBACK, PAIRKV, REPOSITORY, run_pairkv

SMALL_DATA_SET = ["--accounts", 2000]
SHORT_RUN = ["--rate", 1000, "--duration", 1, "--warm-up", 0.2, "--threads", 2]
KEY_COUNT = 4100
VALKEY_SYSTEMS = ["valkey-synced", "valkey-synced-writes", "valkey-async"]


def run_script(name, *arguments):
    command = [sys.executable, "-B", REPOSITORY / "bench" / name, "--binary", PAIRKV, *arguments]
    return subprocess.run(
        list(map(str, command)), stdout=subprocess.PIPE, text=True, check=True, timeout=300
    ).stdout


@pytest.mark.parametrize("style", ["versioned", "guarded", "scripted"])
def test_main_job_passes_every_check(shared_cluster, style):
    report = shared_cluster.run_json(
        "bench", *SMALL_DATA_SET, *SHORT_RUN, "--clients", 10, "--trade-style", style
    )
    assert report["ok"]
    assert report["audit"]["key_count"] == KEY_COUNT
    assert report["audit"]["equal_bucket_count"] == 256
    assert all(row["count"] > 0 for row in report["run"]["latency"].values())
    assert report["run"]["operations_per_server_cpu_second"] > 0


@pytest.mark.parametrize("style", ["versioned", "guarded", "scripted"])
def test_one_key_in_every_trade_conserves_assets(shared_cluster, style):
    report = shared_cluster.run_json(
        *("bench", *SMALL_DATA_SET, "--concurrency", 32, "--duration", 1, "--warm-up", 0),
        *("--hot-keys", 1, "--hot-trade-fraction", 1, "--trade-style", style),
        *(["--json-banks"] if style == "scripted" else []),
    )
    assert report["ok"]
    assert report["run"]["latency"]["ordinary_trades"]["count"] == 0
    assert report["run"]["latency"]["hot_trades"]["count"] > 0


@pytest.mark.parametrize("style", ["versioned", "guarded", "scripted"])
def test_main_job_passes_through_gateways(default_settings, shared_cluster, start_gateway, style):
    ports = [start_gateway(shared_cluster) for _ in range(2)]
    report = shared_cluster.run_json(
        *("bench", *SMALL_DATA_SET, "--concurrency", 16, "--duration", 1, "--warm-up", 0),
        *("--clients", 4, "--hot-keys", 2, "--hot-fraction", 0.2, "--trade-style", style),
        *("--gateways", ",".join(f"{LOOPBACK}:{port}" for port in ports)),
    )
    assert report["ok"]
    assert report["audit"]["key_count"] == KEY_COUNT - 98
    assert all(row["count"] > 0 for row in report["run"]["latency"].values())
    assert report["run"]["outcomes"]["committed"] > 100
    assert (report["run"]["trade_retry_count"] > 0) == (style == "versioned")


def test_unreachable_gateway_is_an_error(shared_cluster, base_port):
    result = shared_cluster.run("bench", "--gateways", f"{LOOPBACK}:{base_port}", check=False)
    assert result.returncode == 1
    assert f"gateway at {LOOPBACK}:{base_port}" in result.stderr


def test_audit_fails_after_another_client_creates_coins(shared_cluster):
    arguments = ["bench", *SMALL_DATA_SET, "--trade-style", "guarded", "--phase"]
    shared_cluster.run(*arguments, "load")
    shared_cluster.connect().incrby("wallet:0000000000001", 7 << 16)
    result = shared_cluster.run(*arguments, "audit", check=False)
    assert result.returncode == 1
    assert "the totals changed by 7 coins and 0 items" in result.stdout


def test_load_processes_merge_into_one_checked_result(shared_cluster, tmp_path):
    def run_process(phase, index, start_time):
        shared_cluster.run(
            *("bench", *SMALL_DATA_SET, *SHORT_RUN, "--phase", phase, "--start-at", start_time),
            *("--process-count", 2, "--process-index", index),
            *("--result-file", tmp_path / f"{phase}-{index}.result"),
            *("--history-file", tmp_path / f"{index}.history", "--history-sample", 4),
        )

    for phase in ("load", "run", "audit"):
        with ThreadPoolExecutor() as pool:
            list(pool.map(run_process, [phase] * 2, range(2), [time.time() + 4] * 2))
    report = json.loads(run_pairkv("bench", "merge", "--json", *tmp_path.glob("*.result")).stdout)
    assert report["ok"]
    assert report["audit"]["is_complete"]
    assert report["audit"]["key_count"] == KEY_COUNT
    assert report["run"]["offered_rate"] == pytest.approx(1000, rel=0.2)


def test_every_check_holds_under_faults(cluster):
    kinds = ["kill", "pause", "empty-disk"]
    report = cluster.run_json(
        *("bench", *SMALL_DATA_SET, "--rate", 1000, "--duration", 6 * len(kinds)),
        *("--faults", ",".join(kinds), "--fault-interval", 6, "--fault-start", 1),
    )
    assert report["ok"]
    assert [fault["kind"] for fault in report["run"]["faults"]] == kinds
    assert sum(report["run"]["timeline"]["committed_count"][-10:]) > 0


@pytest.mark.parametrize("style", ["versioned", "guarded", "scripted"])
def test_audit_is_exact_under_faults_through_default_gateways(
    default_settings, cluster, start_gateway, style
):
    kinds = ["kill", "pause", "empty-disk"]
    addresses = [f"{LOOPBACK}:{start_gateway(cluster)}" for _ in range(2)]
    report = cluster.run_json(
        *("bench", *SMALL_DATA_SET, "--rate", 1000, "--duration", 6 * len(kinds), "--clients", 8),
        *("--faults", ",".join(kinds), "--fault-interval", 6, "--fault-start", 1),
        *("--gateways", ",".join(addresses), "--trade-style", style),
    )
    assert report["ok"]
    assert report["audit"]["key_count"] == KEY_COUNT
    assert [fault["kind"] for fault in report["run"]["faults"]] == kinds
    assert sum(report["run"]["timeline"]["committed_count"][-10:]) > 0


def test_partition_is_refused_without_source_addresses(shared_cluster):
    result = shared_cluster.run("bench", "--faults", "partition", check=False)
    assert result.returncode == 1
    assert "loading" not in result.stderr


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--accounts", 3], "account count 3"),
        (["--value-bytes", 8], "value size 8"),
        (["--rate", "nan"], "not a number"),
        (["--rate-schedule", "5"], "SECONDS:RATE"),
        (["--reads", 0, "--writes", 0, "--trades", 0], "all 0"),
        (["--faults", "kill"], "--dir"),
        (["--process-count", 2], "one --phase"),
        (["--process-count", 2, "--phase", "run"], "--start-at"),
        ([], "--dir or --seeds"),
    ],
)
def test_invalid_options_are_explained(arguments, message):
    result = run_pairkv("bench", *arguments, check=False)
    assert result.returncode != 0
    assert message in result.stderr


def test_unreachable_valkey_is_an_error(base_port):
    result = run_pairkv("bench", "--valkey", f"{LOOPBACK}:{base_port}", check=False)
    assert result.returncode == 1
    assert f"Valkey at {LOOPBACK}:{base_port}" in result.stderr


@pytest.mark.parametrize("style", ["versioned", "guarded"])
def test_comparison_script_measures_valkey(base_port, tmp_path, style):
    output = run_script(
        *("compare_valkey.py", "--base-port", base_port, "--data-directory", tmp_path),
        *("--systems", *VALKEY_SYSTEMS, "--repeats", 1, "--concurrency", 16, *SMALL_DATA_SET),
        *("--duration", 0.5, "--warm-up", 0, "--threads", 1, "--trade-style", style),
    )
    assert all(f"| 16 | {system} |" in output for system in VALKEY_SYSTEMS)


def test_sweep_script_draws_a_plot(base_port, tmp_path):
    run_script(
        *("sweep.py", "latency", "--base-port", base_port, "--data-directory", tmp_path),
        *("--nodes", 2, "--accounts-per-node", 500, "--rates", 500, 1000, "--duration", 0.5),
        *("--warm-up", 0, "--threads", 1, "--output-directory", tmp_path),
    )
    assert len(json.loads((tmp_path / "latency.json").read_text())["latency"]) == 2
    assert "hot trades, p99" in (tmp_path / "latency.svg").read_text()
