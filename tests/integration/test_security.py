"""Passwords, roles, TLS and cluster identity on every port."""

import base64
import http.client
import re
import shutil
import ssl
from pathlib import Path

import pytest
import redis
from harness import LOOPBACK, Secrets, run_cluster, run_pairkv


@pytest.fixture(scope="module")
def secure_cluster(tmp_path_factory, secrets):
    flags = secrets.password_flags + secrets.tls_flags
    with run_cluster(tmp_path_factory.mktemp("secure"), *flags) as cluster:
        yield cluster


def fetch_status_code(context, port, path, password=None):
    connection = http.client.HTTPSConnection(LOOPBACK, port, context=context, timeout=20)
    token = base64.b64encode(f"user:{password}".encode()).decode()
    connection.request("GET", path, headers={"Authorization": f"Basic {token}"} if password else {})
    return connection.getresponse().status


def test_resp_needs_tls_and_a_password(secure_cluster, secrets):
    tls = {"ssl": True, "ssl_ca_certs": str(secrets.ca_file)}
    assert secure_cluster.connect(password=secrets.application_password, **tls).set("key", 1)
    for options in (tls, {"password": "wrong", **tls}, {"password": secrets.application_password}):
        with pytest.raises(redis.RedisError):
            secure_cluster.connect(**options).get("key")


@pytest.mark.parametrize("command", [["status"], ["verify"], ["admin", "safe-to-stop", 0]])
def test_admin_commands_need_the_admin_role(secure_cluster, secrets, command):
    secure_cluster.run(*command)
    password_flags = ["--password-file", secrets.get_password_file("application")]
    assert secure_cluster.run(*command, *password_flags, check=False).returncode == 1


def test_native_port_checks_the_password_and_the_authority(secure_cluster, secrets, tmp_path):
    command = ["locate", "key", "--seeds", secure_cluster.get_seeds()]
    password = ["--password-file", secrets.get_password_file("application")]
    authority = ["--tls-ca-file", secrets.ca_file]
    other_authority = ["--tls-ca-file", Secrets(tmp_path).ca_file]
    run_pairkv(*command, *password, *authority)
    for flags in (password, authority, password + other_authority):
        assert run_pairkv(*command, *flags, check=False).returncode == 1


def test_http_needs_the_admin_role(secure_cluster, secrets):
    context = ssl.create_default_context(cafile=secrets.ca_file)
    node_port = secure_cluster.get_node(0)["http_port"]
    controller_port = secure_cluster.read_manifest()["controllers"][0]["http_port"]
    passwords = (None, "wrong", secrets.application_password, secrets.admin_password)
    for port, path in ((node_port, "/metrics"), (controller_port, "/")):
        codes = [fetch_status_code(context, port, path, password) for password in passwords]
        assert codes == [401, 401, 401, 200]
        assert fetch_status_code(context, port, "/readyz") == 200


def test_metrics_have_the_expiry_of_the_certificates(secure_cluster, secrets):
    context = ssl.create_default_context(cafile=secrets.ca_file)
    port = secure_cluster.get_node(0)["http_port"]
    connection = http.client.HTTPSConnection(LOOPBACK, port, context=context, timeout=20)
    headers = {"Authorization": f"Bearer {secrets.admin_password}"}
    connection.request("GET", "/metrics", headers=headers)
    expiry = ssl.cert_time_to_seconds(connection.sock.getpeercert()["notAfter"])
    text = connection.getresponse().read().decode()
    samples = dict(re.findall(r'certificate_expiry_timestamp_seconds{file="(\w+)"} (\S+)', text))
    assert float(samples["certificate"]) == expiry
    assert expiry - 60 < float(samples["ca"]) <= expiry


def test_etcd_needs_a_client_certificate(secure_cluster, secrets):
    port = secure_cluster.read_manifest()["etcd"][0]["port"]
    context = ssl.create_default_context(cafile=secrets.ca_file)
    with pytest.raises(OSError):
        fetch_status_code(context, port, "/version")
    context.load_cert_chain(secrets.certificate_file, secrets.key_file)
    assert fetch_status_code(context, port, "/version") == 200


def test_etcd_member_is_replaced_over_tls(secure_cluster):
    secure_cluster.run("cluster", "replace-etcd", 2)
    assert (secure_cluster.directory / "etcd-2.replaced").is_dir()


def test_gateway_needs_only_the_application_password(secure_cluster, secrets, start_gateway):
    flags = ["--application-password-file", secrets.get_password_file("application")]
    port = start_gateway(secure_cluster, *flags, "--tls-ca-file", secrets.ca_file)
    assert redis.Redis(LOOPBACK, port, password=secrets.application_password).set("key", 2)
    with pytest.raises(redis.AuthenticationError):
        redis.Redis(LOOPBACK, port).get("key")


def test_passwords_are_in_no_log_or_command_line(secure_cluster):
    paths = [path for path in secure_cluster.directory.iterdir() if path.is_file()]
    paths += [Path(f"/proc/{node['pid']}/cmdline") for node in secure_cluster.nodes]
    assert not [path for path in paths if b"-secret" in path.read_bytes()]


@pytest.mark.parametrize("flag", ["--listen-address", "--resp-address", "--http-address"])
def test_listening_beyond_loopback_needs_passwords(tmp_path, base_port, flag):
    flags = ["--id", 0, "--data-dir", tmp_path, "--controllers", f"{LOOPBACK}:{base_port}"]
    result = run_pairkv("node", *flags, flag, f"0.0.0.0:{base_port + 1}", check=False, timeout=20)
    assert result.returncode == 2
    assert "without passwords" in result.stderr


def test_node_from_another_cluster_is_rejected(start_cluster):
    cluster, other_cluster = start_cluster(), start_cluster(node_count=2)
    cluster.connect().set("key", "ours")
    other_cluster.connect().set("key", "theirs")
    other_cluster.stop()
    cluster.kill_node(1)
    shutil.rmtree(cluster.get_node(1)["data_dir"])
    shutil.move(other_cluster.get_node(1)["data_dir"], cluster.get_node(1)["data_dir"])
    result = cluster.run("cluster", "start-node", 1, "--timeout", 30, check=False)
    assert "node-1 exited" in result.stderr
    cluster.wait_until_balanced()
    assert cluster.connect().get("key") == b"ours"
