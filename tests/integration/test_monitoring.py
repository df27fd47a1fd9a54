"""The HTTP endpoints, the alert rules in a real Prometheus, and the status page in a browser."""

import functools
import json
import os
import re
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode

import pytest
import redis
from harness import (
    LOOPBACK,
    PAIRKV,
    REPOSITORY,
    fetch_path,
    is_port_open,
    run_in_background,
    run_pairkv,
    wait_until,
)

ALERT_RULES = REPOSITORY / "packaging/config/alerts.yml"


def list_http_ports(cluster):
    manifest = cluster.read_manifest()
    return [process["http_port"] for process in manifest["controllers"] + manifest["nodes"]]


def test_metrics_are_valid_and_cover_the_alert_rules(shared_cluster, start_gateway):
    names = set()
    shared_cluster.connect().get(
        "key"
    )  # A histogram of RESP requests starts with its first sample.
    for port in [*list_http_ports(shared_cluster), start_gateway(shared_cluster) + 1]:
        wait_until(lambda port=port: fetch_path(port, "/readyz")[0] == 200)
        text = fetch_path(port, "/metrics")[1]
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
        names |= set(re.findall(r"pairkv_\w+", text))
    # test_security.py covers the metric that needs TLS.
    names.add("pairkv_certificate_expiry_timestamp_seconds")
    # test_feed.py and test_standby.py cover those of an archiver and a standby.
    names |= {"pairkv_feed_archive_gaps_total", "pairkv_node_standby_lag_seconds"}
    assert set(re.findall(r"pairkv_\w+", ALERT_RULES.read_text())) <= names


def test_node_exports_its_histograms_and_version(shared_cluster):
    shared_cluster.connect().mset({f"key:{index}": index for index in range(100)})
    text = fetch_path(shared_cluster.get_node(0)["http_port"], "/metrics")[1]
    samples = dict(line.split() for line in text.splitlines() if not line.startswith("#"))
    version = run_pairkv("--version").stdout.split()[1]
    assert samples[f'pairkv_build_info{{version="{version}"}}'] == "1"
    topics = ["disk_sync", "node_request", "event_loop_iteration"]
    topics += ["replication_ack", "replication_commit"]
    for name in (f"pairkv_{topic}_seconds" for topic in topics):
        assert samples[name + '_bucket{le="+Inf"}'] == samples[name + "_count"]
        assert 0 < float(samples[name + "_sum"]) / int(samples[name + "_count"]) < 5


def test_node_without_a_controller_is_live_but_not_ready(tmp_path, base_port):
    flags = ["--controllers", "--listen-address", "--resp-address", "--http-address"]
    addresses = [f"{flag}={LOOPBACK}:{base_port + index}" for index, flag in enumerate(flags)]
    with run_in_background(PAIRKV, "node", "--id=0", "--data-dir", tmp_path, *addresses):
        wait_until(lambda: is_port_open(base_port + 3))
        assert fetch_path(base_port + 3, "/livez")[0] == 200
        assert fetch_path(base_port + 3, "/readyz")[0] == 503


@pytest.mark.parametrize(
    ("request_bytes", "expected_code"),
    [
        (b"\x00\xff\r\n\r\n", 400),
        (b"GET /livez HTTP/1.1\r\nX: " + b"x" * 20_000, 431),
        (b"POST /livez HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n", 405),
        (b"GET /missing HTTP/1.1\r\n\r\n", 404),
        (b"HEAD /livez?verbose HTTP/1.0\r\n\r\n", 200),
    ],
    ids=["binary", "oversized", "post", "missing", "head"],
)
def test_http_request_gets_its_status_code(shared_cluster, request_bytes, expected_code):
    with socket.create_connection((LOOPBACK, shared_cluster.get_node(0)["http_port"])) as peer:
        peer.sendall(request_bytes)
        assert peer.recv(100).startswith(b"HTTP/1.1 %d " % expected_code)


def test_idle_connections_do_not_block_probes(shared_cluster, exit_stack):
    port = shared_cluster.get_node(0)["http_port"]
    for _ in range(200):
        exit_stack.enter_context(socket.create_connection((LOOPBACK, port)))
    assert fetch_path(port, "/livez")[0] == 200


def start_prometheus(http_ports, tmp_path, base_port, exit_stack):
    targets = [f"{LOOPBACK}:{port}" for port in http_ports]
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ALERT_RULES)],
        "scrape_configs": [{"job_name": "pairkv", "static_configs": [{"targets": targets}]}],
    }
    (tmp_path / "prometheus.yml").write_text(json.dumps(config))
    flags = ["--storage.tsdb.path=samples", f"--web.listen-address={LOOPBACK}:{base_port}"]
    exit_stack.enter_context(
        run_in_background("prometheus", "--config.file=prometheus.yml", *flags, cwd=tmp_path)
    )
    wait_until(lambda: is_port_open(base_port) and fetch_path(base_port, "/-/ready")[0] == 200)


def test_every_query_of_the_dashboard_returns_samples(
    shared_cluster, start_gateway, tmp_path, base_port, exit_stack
):
    gateway_port = start_gateway(shared_cluster)
    ports = [*list_http_ports(shared_cluster), gateway_port + 1]
    start_prometheus(ports, tmp_path, base_port, exit_stack)
    client = redis.Redis(LOOPBACK, gateway_port)

    def has_samples(expression):
        client.mset({f"key:{index}": index for index in range(20)})
        query = expression.replace("$cluster", ".*").replace("$__rate_interval", "10s")
        code, text = fetch_path(base_port, "/api/v1/query?" + urlencode({"query": query}))
        assert code == 200, text
        return any(sample["value"][1] != "NaN" for sample in json.loads(text)["data"]["result"])

    panels = json.loads((REPOSITORY / "packaging/config/dashboard.json").read_text())["panels"]
    assert panels
    for target in (target for panel in panels for target in panel["targets"]):
        wait_until(functools.partial(has_samples, target["expr"]))


def test_alerts_follow_an_outage(start_cluster, tmp_path, base_port, exit_stack):
    cluster = start_cluster(node_count=2)
    start_prometheus(list_http_ports(cluster), tmp_path, base_port, exit_stack)

    def list_alerts():
        alerts = json.loads(fetch_path(base_port, "/api/v1/alerts")[1])["data"]["alerts"]
        return {alert["labels"]["alertname"]: alert["state"] for alert in alerts}

    cluster.kill_node(1)
    wait_until(lambda: list_alerts().get("PairkvBucketsOnOneCopy") == "firing", timeout=120)
    assert {"PairkvNodeDown", "PairkvProcessNotReady"} <= set(list_alerts())
    cluster.start_node(1)
    wait_until(lambda: not list_alerts())


def test_every_alert_rule_fires():
    test_file = REPOSITORY / "tests/integration/alerts_test.yml"
    subprocess.run(["promtool", "test", "rules", test_file], check=True)


def test_status_page_shows_failovers_and_escapes_keys(cluster, tmp_path):
    key = "<script>document.title='changed'</script>"
    cluster.kill_node(3)
    wait_until(lambda: cluster.get_status()["failover_count"] == 1)
    cluster.wait_until_balanced()
    stop_event = threading.Event()

    def write_hot_key():
        client = cluster.connect()
        while not stop_event.is_set():
            client.incr(key)

    port = cluster.read_manifest()["controllers"][1]["http_port"]
    command = [
        *("chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run"),
        *("--disable-background-networking", "--disable-component-update", "--disable-sync"),
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        *(f"--user-data-dir={tmp_path / 'browser'}", "--dump-dom", f"http://{LOOPBACK}:{port}/"),
    ]
    with ThreadPoolExecutor(8) as executor:
        try:
            for _ in range(8):
                executor.submit(write_hot_key)
            wait_until(lambda: cluster.get_status()["hot_keys"])
            page = subprocess.run(command, capture_output=True, text=True, timeout=120).stdout
        finally:
            stop_event.set()
    assert "<title>pairkv status</title>" in page
    assert "&lt;script&gt;" in page
    assert "<script" not in page
    for text in ("One-copy buckets", "Recent failovers", "Oldest undecided trade", "<td>down</td>"):
        assert text in page
