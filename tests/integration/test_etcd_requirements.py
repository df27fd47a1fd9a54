"""The versions of etcd that a controller refuses, and an etcd with authentication."""

import contextlib
import http.server
import json
import subprocess
import threading
import time

import pytest
from harness import (
    LOOPBACK,
    PAIRKV,
    fetch_path,
    is_port_open,
    run_in_background,
    run_pairkv,
    wait_until,
)


@contextlib.contextmanager
def run_empty_etcd_mock(port, version):
    """Yields the list of the paths that have been posted to."""
    paths = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def send_json(self, reply):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode())

        def do_GET(self):
            self.send_json({"etcdserver": version, "etcdcluster": "3.5.0"})

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            paths.append(self.path)
            self.send_json({"header": {}})

    with http.server.ThreadingHTTPServer((LOOPBACK, port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield paths
        finally:
            server.shutdown()


def list_controller_arguments(base_port, *etcd_ports):
    return [
        "controller",
        "--etcd=" + ",".join(f"{LOOPBACK}:{port}" for port in etcd_ports),
        f"--listen-address={LOOPBACK}:{base_port + 10}",
        f"--http-address={LOOPBACK}:{base_port + 11}",
    ]


@pytest.mark.parametrize("version", ["3.5.0", "3.5.0-rc.1", "3.5.1", "3.5.2"])
def test_unsafe_version_stops_the_controller(base_port, version):
    with run_empty_etcd_mock(base_port, version) as paths:
        arguments = list_controller_arguments(base_port, base_port)
        result = run_pairkv(*arguments, check=False, timeout=10)
    assert result.returncode == 1 and "upgrade it to 3.5.3" in result.stderr
    assert "/v3/kv/txn" not in paths


@pytest.mark.parametrize("version", ["3.5.3", "3.5.21"])
def test_only_the_member_with_a_safe_version_gets_writes(base_port, version):
    with (
        run_empty_etcd_mock(base_port, "3.5.2") as unsafe_paths,
        run_empty_etcd_mock(base_port + 1, version) as safe_paths,
        run_in_background(PAIRKV, *list_controller_arguments(base_port, base_port, base_port + 1)),
    ):
        wait_until(lambda: "/v3/kv/txn" in safe_paths + unsafe_paths)
    assert "/v3/kv/txn" not in unsafe_paths


def test_controller_authenticates_and_renews_its_token(base_port, tmp_path, exit_stack):
    client_url, peer_url = (f"http://{LOOPBACK}:{base_port + offset}" for offset in (0, 1))
    etcd_command = [
        *("etcd", "--data-dir", tmp_path / "etcd", f"--initial-cluster=default={peer_url}"),
        *("--listen-client-urls", client_url, "--advertise-client-urls", client_url),
        *("--listen-peer-urls", peer_url, "--initial-advertise-peer-urls", peer_url),
        "--bcrypt-cost=4",
    ]
    exit_stack.enter_context(run_in_background(*etcd_command, stderr=subprocess.DEVNULL))
    wait_until(lambda: is_port_open(base_port))

    def run_etcdctl(command):
        arguments = ["etcdctl", "--endpoints", client_url, *command.split()]
        return subprocess.check_output(arguments, text=True)

    for command in (
        "user add root:root-secret",
        "user add pairkv:etcd-secret",
        "role add pairkv",
        "role grant-permission pairkv --prefix readwrite /pairkv/",
        "user grant-role pairkv pairkv",
        "auth enable",
    ):
        run_etcdctl(command)

    @contextlib.contextmanager
    def run_controller(password=None):
        arguments = list_controller_arguments(base_port, base_port)
        if password:
            (tmp_path / "password").write_text(password)
            arguments += ["--etcd-user=pairkv", "--etcd-password-file", tmp_path / "password"]
        with open(tmp_path / "log", "w") as log, run_in_background(PAIRKV, *arguments, stderr=log):
            wait_until(lambda: is_port_open(base_port + 11))
            yield (tmp_path / "log").read_text

    def read_revision():
        reply = run_etcdctl("--user root:root-secret get none --write-out json")
        return json.loads(reply)["header"]["revision"]

    with run_controller() as read_log:
        wait_until(lambda: "set --etcd-user" in read_log())
    with run_controller("wrong-secret") as read_log:
        wait_until(lambda: "invalid user ID or password" in read_log())
        assert "wrong-secret" not in read_log()
    with run_controller("etcd-secret"):
        wait_until(lambda: fetch_path(base_port + 11, "/readyz")[0] == 200)
        # Disabling authentication invalidates every token.
        run_etcdctl("--user root:root-secret auth disable")
        run_etcdctl("auth enable")
        time.sleep(0.2)
        revision = read_revision()
        wait_until(lambda: read_revision() > revision)
