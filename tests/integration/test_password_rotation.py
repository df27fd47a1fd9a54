"""The procedure of docs/security.md, under load."""

import os
import re
import signal
import time

import pytest
import redis
from harness import (
    LOOPBACK,
    PAIRKV,
    Secrets,
    fetch_path,
    is_port_open,
    run_in_background,
    wait_until,
)
from transfer_load import run_transfers

ROLES = ("application", "admin", "cluster")


def count_events(http_port, password, event):
    text = fetch_path(http_port, "/metrics", password)[1]
    match = re.search(rf'event="{event}"}} (\d+)', text)
    return int(match[1]) if match else 0


def test_every_password_rotates_without_a_failed_request(
    start_cluster, tmp_path, base_port, exit_stack
):
    secrets = Secrets(tmp_path / "secrets")
    cluster = start_cluster(*secrets.password_flags, bucket_count=64)
    addresses = [
        f"--resp-address={LOOPBACK}:{base_port}",
        f"--http-address={LOOPBACK}:{base_port + 1}",
    ]
    exit_stack.enter_context(
        run_in_background(
            PAIRKV, "gateway", "--dir", cluster.directory, *addresses, *secrets.password_flags[:4]
        )
    )
    wait_until(lambda: is_port_open(base_port + 1))
    manifest = cluster.read_manifest()
    http_ports = [
        base_port + 1,
        *(item["http_port"] for item in manifest["controllers"] + manifest["nodes"]),
    ]

    steps = ["{role}-secret\r\nnew-{role}", "new-{role}\n{role}-secret\n", "new-{role}\n"]
    for number, text in enumerate(steps, 1):
        # The clients are updated after the second step.
        password = secrets.application_password if number < 3 else "new-application"
        with run_transfers(base_port, password=password):
            for role in ROLES:
                secrets.get_password_file(role).write_text(text.format(role=role))
            cluster.run("cluster", "reload")
            for port in http_ports:
                wait_until(
                    lambda port=port, number=number: (
                        count_events(port, "new-admin", "password_reloads") == number
                    )
                )
            if number == 3:
                time.sleep(6)  # A channel that presents no valid password is closed after 5 s.
    assert count_events(http_ports[0], "new-admin", "client_channel_failures") == 0

    # The processes that keep running must present the new passwords on each new connection.
    for controller in manifest["controllers"]:
        os.kill(controller["pid"], signal.SIGKILL)
        wait_until(lambda port=controller["port"]: not is_port_open(port))
    cluster.kill_node(3)
    cluster.run("cluster", "up")
    cluster.run("admin", "wait-balanced", "--timeout", 60)
    values = {f"key:{index}": b"%d" % index for index in range(200)}
    for port in (base_port, cluster.get_node(0)["resp_port"]):
        client = redis.Redis(LOOPBACK, port, password="new-application")
        client.mset(values)
        assert client.mget(values) == list(values.values())
        with pytest.raises(redis.RedisError, match="invalid username-password"):
            redis.Redis(LOOPBACK, port, password=secrets.application_password).ping()
    assert fetch_path(http_ports[-1], "/metrics", secrets.admin_password)[0] == 401
    cluster.run("verify")


@pytest.mark.parametrize("text", ["", "a\nb\nc\n", "application-secret\nadmin-secret\n"])
def test_invalid_file_keeps_the_passwords(start_cluster, tmp_path, text):
    secrets = Secrets(tmp_path / "secrets")
    cluster = start_cluster(*secrets.password_flags, node_count=2, bucket_count=4)
    secrets.get_password_file("application").write_text(text)
    assert cluster.run("cluster", "reload", check=False).returncode == 1
    cluster.signal_node(0, signal.SIGHUP)
    port = cluster.get_node(0)["http_port"]
    wait_until(lambda: count_events(port, secrets.admin_password, "password_reload_failures") == 1)
    assert cluster.connect(password=secrets.application_password).set("key", "value")
    with pytest.raises(redis.RedisError):
        cluster.connect().get("key")
