"""Password files, unencrypted addresses, the metrics password, and the end of a TLS stream."""

import signal
import socket
import ssl
import subprocess

import pytest
import redis
from harness import LOOPBACK, PAIRKV, fetch_path, run_in_background, run_pairkv, wait_until

# Not "localhost", so it is not taken for loopback. It resolves to loopback all the same.
UNKNOWN_HOST = "LOCALHOST"


def list_gateway_arguments(base_port, host=LOOPBACK):
    return ["gateway", f"--seeds={LOOPBACK}:{base_port}", f"--resp-address={host}:{base_port + 1}"]


def has_started(*arguments):
    with run_in_background(PAIRKV, *arguments, stderr=subprocess.PIPE, text=True) as process:
        return any(" started" in line for line in process.stderr)


@pytest.mark.parametrize(
    ("text", "password"),
    [
        ("# Managed by a tool\nsecret\n", "secret"),
        ("\ufeff# Managed by a tool\r\n\r\n  #\r\n\tsecret \r\n#old\r\n", "secret"),
        ("; Managed by a tool\n// Do not edit\n//secret\n", "//secret"),
        ("\u00a0# Managed by a tool\n\ufeffsecret\u00a0\n\u00a0\n", "secret"),
        ("\\#sec #ret\n", "#sec #ret"),
    ],
)
def test_only_the_password_line_authenticates(base_port, tmp_path, text, password):
    (tmp_path / "password").write_bytes(text.encode())
    flags = ["--application-password-file", tmp_path / "password"]
    arguments = [PAIRKV, *list_gateway_arguments(base_port), *flags]
    with run_in_background(*arguments, stderr=subprocess.PIPE, text=True) as gateway:
        assert any(" started" in line for line in gateway.stderr)
        assert redis.Redis(LOOPBACK, base_port + 1, password=password).ping()
        for line in {line.strip() for line in text.splitlines()} - {password, ""}:
            with pytest.raises(redis.RedisError, match="invalid username-password"):
                redis.Redis(LOOPBACK, base_port + 1, password=line).ping()


def test_password_file_with_only_a_comment_is_refused(base_port, tmp_path):
    (tmp_path / "password").write_text("#secret\n")
    flags = ["--application-password-file", tmp_path / "password"]
    result = run_pairkv(*list_gateway_arguments(base_port), *flags, check=False, timeout=10)
    assert result.returncode == 2 and "is a comment" in result.stderr


def test_passwords_beyond_loopback_need_tls(base_port, secrets):
    arguments = [*list_gateway_arguments(base_port, UNKNOWN_HOST), *secrets.password_flags]
    for flags in ([], ["--tls-ca-file", secrets.ca_file]):
        result = run_pairkv(*arguments, *flags, check=False, timeout=10)
        assert result.returncode == 2 and "without TLS" in result.stderr
    assert has_started(*arguments, "--allow-insecure")
    assert has_started(*arguments, *secrets.tls_flags)


@pytest.mark.parametrize("scheme", ["", "http://"])
def test_etcd_beyond_loopback_needs_tls(base_port, scheme):
    arguments = ["controller", f"--listen-address={LOOPBACK}:{base_port + 1}", "--etcd"]
    endpoint = f"{scheme}{UNKNOWN_HOST}:{base_port}"
    result = run_pairkv(*arguments, endpoint, check=False, timeout=10)
    assert result.returncode == 2 and "without TLS" in result.stderr
    assert has_started(*arguments, endpoint, "--allow-insecure")
    assert has_started(*arguments, f"{scheme}{LOOPBACK}:{base_port}")


def test_metrics_password_grants_nothing_else(start_cluster, start_gateway, secrets, tmp_path):
    path = tmp_path / "metrics.password"
    path.write_text("metrics-secret\n")
    flags = [*secrets.password_flags, "--metrics-password-file", path]
    cluster = start_cluster(*flags, node_count=2, bucket_count=4)
    controller_port = cluster.read_manifest()["controllers"][0]["http_port"]
    for port in (
        controller_port,
        cluster.nodes[0]["http_port"],
        start_gateway(cluster, *flags) + 1,
    ):
        passwords = ("", secrets.application_password, "metrics-secret", secrets.admin_password)
        codes = [fetch_path(port, "/metrics", password)[0] for password in passwords]
        assert codes == [401, 401, 200, 200]
    assert fetch_path(controller_port, "/", "metrics-secret")[0] == 401
    with pytest.raises(redis.RedisError, match="invalid username-password"):
        cluster.connect(password="metrics-secret").get("key")
    for command in (["status"], ["locate", "key"]):
        assert cluster.run(*command, "--password-file", path, check=False).returncode == 1
    path.write_text(secrets.admin_password)
    assert "must differ" in cluster.run("cluster", "reload", check=False).stderr
    path.write_text("rotated")
    cluster.run("cluster", "reload")
    wait_until(lambda: fetch_path(controller_port, "/metrics", "rotated")[0] == 200)
    assert fetch_path(controller_port, "/metrics", "metrics-secret")[0] == 401


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
@pytest.mark.parametrize("cause", ["quit", "protocol error", "stop", "http"])
def test_tls_stream_ends_with_close_notify(base_port, secrets, version, cause):
    flags = [f"--http-address={LOOPBACK}:{base_port + 2}", *secrets.tls_flags]
    arguments = [PAIRKV, *list_gateway_arguments(base_port), *flags]
    context = ssl.create_default_context(cafile=secrets.ca_file)
    context.maximum_version = version
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    requests = {
        "quit": b"QUIT\r\n",
        "protocol error": b"*x\r\n",
        "stop": b"PING\r\n",
        "http": b"GET /livez HTTP/1.1\r\n\r\n",
    }
    with run_in_background(*arguments, stderr=subprocess.PIPE, text=True) as gateway:
        assert any(" started" in line for line in gateway.stderr)
        address = (LOOPBACK, base_port + (2 if cause == "http" else 1))
        with context.wrap_socket(
            socket.create_connection(address, timeout=20),
            server_hostname=LOOPBACK,
            suppress_ragged_eofs=False,
        ) as session:
            session.sendall(requests[cause])
            assert session.recv(4096)
            if cause == "stop":
                gateway.send_signal(signal.SIGTERM)
            while session.recv(4096):  # Raises SSLEOFError without the alert.
                pass
