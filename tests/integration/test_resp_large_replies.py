"""Large or unread replies stop neither their own client nor the cluster."""

from resp_support import RespConnection, run_program


def test_a_pipeline_that_is_sent_before_any_read_is_answered(resp_port):
    key, value, command_count = "k" * 50, b"x" * 1024, 400_000
    with RespConnection(resp_port) as connection:
        assert connection.run_command("SET", key, value) == "OK"
        connection.socket.sendall(f"GET {key}\r\n".encode() * command_count)
        assert all(connection.read_reply() == value for _ in range(command_count))


def test_many_readers_of_large_values_cause_no_error_and_no_failover(cluster):
    port = cluster.get_node(0)["resp_port"]
    options = ["redis-benchmark", "-p", port, "-q", "-r", 16, "-d", 65_536]
    assert run_program(*options, "-t", "set", "-c", 1, "-n", 200).returncode == 0
    result = run_program(*options, "-t", "get", "-c", 500, "-P", 50, "-n", 25_000)
    assert (result.returncode, result.stderr) == (0, "")
    assert not cluster.get_status()["recent_failovers"]
