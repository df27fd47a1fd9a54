"""The Unix socket of a gateway."""

import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import LOOPBACK, Cluster, run_pairkv, wait_until


@pytest.fixture
def socket_path() -> Iterator[Path]:
    # The name of pytest's own directory can exceed the limit of a socket's path.
    with tempfile.TemporaryDirectory() as directory:
        yield Path(directory) / "resp.sock"


def is_answering(path: Path) -> bool:
    try:
        with redis.Redis(unix_socket_path=str(path)) as client:
            return bool(client.ping())
    except redis.ConnectionError:
        return False


def run_refused_gateway(
    cluster: Cluster, port: int, path: object
) -> subprocess.CompletedProcess[str]:
    flags = ["--seeds", cluster.get_seeds(), f"--resp-address={LOOPBACK}:{port}"]
    result = run_pairkv("gateway", *flags, f"--resp-socket={path}", check=False, timeout=60)
    assert result.returncode != 0
    return result


def test_a_gateway_replaces_only_the_socket_of_an_ended_one(
    shared_cluster, start_gateway_process, base_port, socket_path
):
    for count in (1, 2):
        gateway = start_gateway_process(shared_cluster, f"--resp-socket={socket_path}")
        wait_until(lambda: is_answering(socket_path))
        assert "in use" in run_refused_gateway(shared_cluster, base_port + 1, socket_path).stderr
        with redis.Redis(unix_socket_path=str(socket_path)) as client:
            assert client.incr("socket:count") == count
            assert client.set("socket:large", b"v" * 2**21)
            assert client.get("socket:large") == b"v" * 2**21
        gateway.kill()
        gateway.wait()


def test_a_bad_socket_path_is_refused_and_loses_no_file(shared_cluster, base_port, socket_path):
    socket_path.write_text("data")
    assert "in use" in run_refused_gateway(shared_cluster, base_port, socket_path).stderr
    assert socket_path.read_text() == "data"
    assert "absolute path" in run_refused_gateway(shared_cluster, base_port, "resp.sock").stderr
    assert "107 bytes" in run_refused_gateway(shared_cluster, base_port, "/" + "a" * 200).stderr
