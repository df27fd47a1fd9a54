"""Open bugs of the RESP front end."""

import signal

import pytest
from harness import LOOPBACK, PAIRKV, is_port_open, run_in_background, wait_until
from resp_support import RespConnection, encode_command


@pytest.mark.xfail(
    reason="W4: a resend without a token applies twice after a crash, or after a stop while the"
    " client pauses inside its pipeline",
    strict=False,
)
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_a_resent_pipeline_applies_once(shared_cluster, resp_port, base_port, signal_number):
    key = signal_number.name
    commands = [("INCR", key), ("PING",)]
    flags = ["--seeds", shared_cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
    with run_in_background(PAIRKV, "gateway", *flags) as gateway:
        wait_until(lambda: is_port_open(base_port))
        with RespConnection(base_port) as connection:
            connection.socket.sendall(encode_command(*commands[0]))
            wait_until(lambda: shared_cluster.connect().get(key))
            gateway.send_signal(signal_number)
            gateway.wait(30)
    with RespConnection(resp_port) as connection:
        assert connection.run_pipeline(commands) == [1, "PONG"]


@pytest.mark.xfail(
    reason="W4: after a crash, a library may send the rest of a block outside MULTI", strict=False
)
def test_the_rest_of_an_interrupted_block_does_not_apply(resp_port):
    with RespConnection(resp_port) as connection:
        connection.run_pipeline([("MULTI",), ("TXN.ID", "interrupted")])
    with RespConnection(resp_port) as connection:
        connection.run_command("INCR", "seller")
        connection.run_command("EXEC")
        assert connection.run_command("GET", "seller") is None


@pytest.mark.xfail(reason="W4: a stop drops the WATCH of an idle client", strict=False)
def test_a_stop_drops_no_idle_watch(shared_cluster, resp_port, base_port):
    key, block = "idle-watch", [("SET", "idle-watch", "stale")]
    flags = ["--seeds", shared_cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
    with run_in_background(PAIRKV, "gateway", *flags) as gateway:
        wait_until(lambda: is_port_open(base_port))
        with RespConnection(base_port) as connection:
            assert connection.run_command("WATCH", key) == "OK"
            shared_cluster.connect().set(key, "current")
            gateway.terminate()
            gateway.wait(30)
    # ioredis reconnects without an error, and sends the block as if its WATCH still held.
    with RespConnection(resp_port) as connection:
        assert connection.run_transaction(*block) is None


@pytest.mark.xfail(reason="R16: a stop waits for a client inside a command", strict=False)
def test_a_stalled_client_does_not_delay_a_stop(shared_cluster, base_port):
    flags = ["--seeds", shared_cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
    with run_in_background(PAIRKV, "gateway", *flags) as gateway:
        wait_until(lambda: is_port_open(base_port))
        with RespConnection(base_port) as connection:
            connection.socket.sendall(b"INCR stalled\r\n*2\r\n")
            connection.read_reply()
            gateway.terminate()
            assert gateway.wait(5) == 0


@pytest.mark.xfail(reason="R8: a WATCH belongs to its connection", strict=False)
def test_token_keeps_its_watch_on_another_connection(shared_cluster, resp_port, base_port):
    key = "watched-token"
    block = [("TXN.ID", key), ("SET", key, "stale")]
    flags = ["--seeds", shared_cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
    with run_in_background(PAIRKV, "gateway", *flags) as gateway:
        wait_until(lambda: is_port_open(base_port))
        with RespConnection(base_port) as connection:
            assert connection.run_command("WATCH", key) == "OK"
            shared_cluster.connect().set(key, "current")
            gateway.terminate()
            wait_until(lambda: not is_port_open(base_port))
            connection.run_transaction(*block)
    with RespConnection(resp_port) as connection:
        assert connection.run_transaction(*block) is None
