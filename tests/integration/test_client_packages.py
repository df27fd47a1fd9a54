"""Each package, installed from the repository, commits every trade once through faults."""

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest
from harness import LOOPBACK, REPOSITORY, run_in_background, wait_until
from resp_support import NODE_PROJECT, RECENT_PYTHON, run_program, run_proxy

CLIENTS = REPOSITORY / "clients"
PROGRAMS = Path(__file__).with_name("package_users")
GATEWAY_PAUSE_SECONDS = 6  # Above the packages' socket timeout.


def run_checked(*arguments, **options):
    result = run_program(*arguments, **options)
    assert result.returncode == 0, result.stdout
    return result.stdout


def install_python_package(directory):
    source = shutil.copytree(CLIENTS / "python", directory / "source")
    flags = ["--no-deps", "--no-build-isolation", "--no-index", "--target", directory / "site"]
    run_checked(sys.executable, "-m", "pip", "install", *flags, source)
    return {**os.environ, "PYTHONPATH": str(directory / "site")}


def build_node_program(directory, library):
    modules = directory / "node_modules"
    (modules / "pairkv").mkdir(parents=True)
    archive = run_checked("npm", "pack", "--silent", CLIENTS / "node", cwd=directory).strip()
    run_checked("tar", "-xf", directory / archive, "--strip-components=1", "-C", modules / "pairkv")
    (modules / "ioredis").symlink_to(NODE_PROJECT / "node_modules" / library)
    (modules / "@types").symlink_to(NODE_PROJECT / "node_modules/@types")
    shutil.copy(PROGRAMS / "trades.ts", directory)
    flags = ["--strict", "--target", "es2022", "--module", "node16"]
    run_checked(NODE_PROJECT / "node_modules/.bin/tsc", *flags, "trades.ts", cwd=directory)
    return directory / "trades.js"


def build_go_program(directory):
    # Debian installs Go libraries as a GOPATH tree.
    shutil.copytree(CLIENTS / "go", directory / "src/pairkv")
    environment = {**os.environ, "GO111MODULE": "off", "GOPATH": f"{directory}:/usr/share/gocode"}
    run_checked("go", "vet", "pairkv", env=environment)
    run_checked("go", "build", "-o", directory / "trades", PROGRAMS / "trades.go", env=environment)
    return directory / "trades"


def prepare_program(library, directory):
    """Returns the prefix of the program's keys, its command and its environment."""
    if library.startswith("ioredis"):
        return "node", ["node", build_node_program(directory, library)], None
    if library == "redigo":
        return "go", [build_go_program(directory)], None
    python = RECENT_PYTHON if library == "recent-redis-py" else sys.executable
    if not python:
        pytest.skip("PAIRKV_RECENT_PYTHON is not set")
    return "python", [python, PROGRAMS / "trades.py"], install_python_package(directory)


@pytest.mark.parametrize(
    "library", ["redis-py", "recent-redis-py", "ioredis", "ioredis5", "redigo"]
)
def test_every_trade_commits_once_through_faults(
    default_settings, cluster, start_gateway_process, base_port, library, tmp_path
):
    prefix, command, environment = prepare_program(library, tmp_path)
    faulty_node = cluster.locate_key(f"{prefix}:seller")["primary"]
    observer = cluster.connect((faulty_node + 1) % len(cluster.nodes))
    gateway = start_gateway_process(cluster)

    def wait_for_trades():
        count = int(observer.get(f"{prefix}:payee") or 0)
        wait_until(
            lambda: (
                program.poll() is not None or int(observer.get(f"{prefix}:payee") or 0) > count + 20
            )
        )
        assert program.poll() is None

    has_dropped = threading.Event()

    def drop_first_script_error(server, client):
        while data := server.recv(65536):
            if b"-BROKEN" in data and not has_dropped.is_set():
                has_dropped.set()
                return
            client.sendall(data)

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    url = f"redis://{LOOPBACK}:{base_port}"
    with (
        run_proxy(base_port, drop_first_script_error) as proxy_port,
        run_in_background(
            *command, url, f"redis://{LOOPBACK}:{proxy_port}", env=environment, **pipes
        ) as program,
    ):
        for signal_number in [signal.SIGKILL] * 3 + [signal.SIGTERM]:
            wait_for_trades()
            gateway.send_signal(signal_number)
            gateway.wait()
            gateway = start_gateway_process(cluster)
        wait_for_trades()
        gateway.send_signal(signal.SIGSTOP)
        time.sleep(GATEWAY_PAUSE_SECONDS)
        gateway.send_signal(signal.SIGCONT)
        wait_for_trades()
        cluster.kill_node(faulty_node)
        wait_for_trades()
        output = program.communicate(timeout=60)[0]
    assert program.returncode == 0
    assert has_dropped.is_set()
    keys = [f"{prefix}:{name}" for name in ("buyer", "seller", "payer", "payee", "donor", "bank")]
    assert list(map(int, observer.mget(keys))) == [-int(output), int(output)] * 3


def test_examples_pay_once(default_settings, cluster, tmp_path):
    environment = install_python_package(tmp_path)
    url = f"redis://{LOOPBACK}:{cluster.get_node(0)['resp_port']}"
    observer = cluster.connect()

    def run_example(name, *arguments):
        script = REPOSITORY / "examples" / name
        return run_program(sys.executable, script, url, *arguments, env=environment).stdout.strip()

    players = ["player:1", '{"coins": 50, "items": []}', "player:2"]
    players.append('{"coins": 0, "items": ["sword", "sword"]}')
    observer.execute_command("TXN.RUN", "setup", "MSET", *players)
    assert run_example("versioned_trade.py") == "committed"
    assert run_example("versioned_trade.py") == "the buyer lacks coins, or the seller the item"
    assert observer.mget("player:1", "player:2") == [
        b'{"coins": 20, "items": ["sword"]}',
        b'{"coins": 30, "items": ["sword"]}',
    ]
    observer.execute_command("TXN.RUN", "setup-bank", "SET", "guild:1", '{"coins": 0}')
    assert run_example("scripted_trade.py", 15) == "committed, the bank has 15 coins"
    assert run_example("scripted_trade.py", 15) == "CHECKFAILED the player has 5 coins"
    order_time_ms = time.time_ns() // 1_000_000
    for _ in range(2):
        assert run_example("purchase_once.py", 17, order_time_ms) == "paid, gems 100"
    assert observer.get("gems:1") == b"100"
