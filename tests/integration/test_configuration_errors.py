"""A configuration that cannot be used stops the program, and no error shows a password."""

import contextlib
import socket
import ssl

import pytest
from harness import LOOPBACK, PAIRKV, Secrets, run_in_background, run_pairkv


def run_gateway(base_port, *flags, host=LOOPBACK):
    addresses = ["--seeds", f"{LOOPBACK}:{base_port}", "--resp-address", f"{host}:{base_port + 1}"]
    return run_pairkv("gateway", *addresses, *flags, check=False, timeout=10)


def test_directory_as_configuration_file_is_refused(base_port, tmp_path):
    result = run_gateway(base_port, "--config", tmp_path)
    assert result.returncode == 2
    assert "Is a directory" in result.stderr


@pytest.mark.parametrize("text", ["Secret0123=\n", "secret==\n", "secret=word\n", "secret\n"])
def test_password_file_as_configuration_file_is_not_printed(base_port, tmp_path, text):
    (tmp_path / "file").write_text(text)
    result = run_gateway(base_port, "--config", tmp_path / "file")
    assert result.returncode == 2
    assert "file:1: " in result.stderr
    assert "secret" not in result.stderr.lower()


@pytest.mark.parametrize(
    ("common_name", "alternative_name", "is_accepted"),
    [
        ("etcd", f"IP:{LOOPBACK}", True),
        (LOOPBACK, "DNS:other", False),
        ("*.0.0.1", "DNS:other", False),
        ("etcd", "IP:7f00:1::5", False),
    ],
)
def test_etcd_certificate_must_name_its_address(
    base_port, tmp_path, exit_stack, common_name, alternative_name, is_accepted
):
    secrets = Secrets(tmp_path)
    secrets.create_certificate(
        "etcd",
        *("-CA", "ca.pem", "-CAkey", "ca.key", "-subj", f"/CN={common_name}"),
        *("-addext", f"subjectAltName={alternative_name}"),
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "etcd.pem", tmp_path / "etcd.key")
    listener = exit_stack.enter_context(socket.create_server((LOOPBACK, base_port)))
    listener.settimeout(30)
    flags = ["--etcd", f"{LOOPBACK}:{base_port}", "--listen-address", f"{LOOPBACK}:{base_port + 1}"]
    exit_stack.enter_context(run_in_background(PAIRKV, "controller", *flags, *secrets.tls_flags))
    connection, _ = listener.accept()
    connection.settimeout(30)
    request = b""
    with contextlib.suppress(OSError), context.wrap_socket(connection, server_side=True) as session:
        request = session.recv(100)
    assert request.startswith(b"POST") == is_accepted


def test_unencrypted_etcd_is_refused_with_tls(base_port, secrets):
    flags = [
        f"--etcd=http://{LOOPBACK}:{base_port}",
        f"--listen-address={LOOPBACK}:{base_port + 1}",
    ]
    result = run_pairkv("controller", *flags, *secrets.tls_flags, check=False, timeout=10)
    assert "is not encrypted" in result.stderr


def test_errors_in_flags_have_exit_code_2(base_port, tmp_path):
    assert run_gateway(base_port, host="0.0.0.0").returncode == 2
    assert run_gateway(base_port, "--source-host", "name").returncode == 2
    for flag in ("--tls-ca-file", "--tls-key-file", "--application-password-file"):
        assert run_gateway(base_port, flag, tmp_path).returncode == 2
