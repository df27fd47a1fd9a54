"""No library takes the closing reply for a value, or stops working after it."""

import json
import subprocess

import pytest
from harness import run_in_background
from resp_support import NODE_PROJECT
from test_resp_closes import SHORT_TIMEOUT_FLAG, start_process  # noqa: F401

PHP_CONNECT = "$redis = new Redis(); $redis->connect('127.0.0.1', $argv[1], 5, null, 0, 2);"
PHP_CLIENT = """
$redis->set('wallet', 1000);
$redis->set('inventory', str_repeat('i', 5000));
echo "ready\n";
fgets(STDIN);
for ($index = 0; $index < 3; ++$index) {
  try { $results[] = %s; } catch (RedisException $error) { $results[] = 'error'; }
}
echo "\n", json_encode($results);
"""


@pytest.fixture
def run_across_restart(shared_cluster, start_process, base_port):  # noqa: F811
    """A function that restarts the gateway under an idle client, and returns its results."""

    def run(*program):
        gateway = start_process(shared_cluster, SHORT_TIMEOUT_FLAG)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with run_in_background(*program, base_port, **pipes) as client:
            assert client.stdout.readline() == "ready\n"
            gateway.terminate()
            assert gateway.wait() == 0
            start_process(shared_cluster)
            return json.loads(client.communicate("\n", timeout=20)[0].splitlines()[-1])

    return run


@pytest.mark.parametrize("library", ["redis4", "redis", "ioredis5", "ioredis"])
def test_node_library_continues_after_the_closing_reply(run_across_restart, library):
    results = run_across_restart("node", NODE_PROJECT / "reconnecting_client.cjs", library)
    assert results == ["1000"] * 3


def test_phpredis_does_not_return_the_closing_reply(run_across_restart):
    results = run_across_restart("php", "-r", PHP_CONNECT + PHP_CLIENT % "$redis->get('wallet')")
    assert results == ["error", "1000", "1000"]


@pytest.mark.xfail(reason="phpredis 5 keeps its socket after this protocol error", strict=False)
def test_phpredis_reconnects_after_a_raw_command_reads_the_closing_reply(run_across_restart):
    call = "$redis->rawCommand('GET', 'wallet')"
    assert run_across_restart("php", "-r", PHP_CONNECT + PHP_CLIENT % call)[1:] == ["1000"] * 2


@pytest.mark.xfail(reason="phpredis 5 takes the closing reply for the end of a scan", strict=False)
def test_phpredis_scan_is_not_empty_after_the_closing_reply(run_across_restart):
    call = "$redis->scan($cursors[$index], 'wallet', 1000)"
    assert run_across_restart("php", "-r", PHP_CONNECT + PHP_CLIENT % call)[0] is not False


@pytest.mark.xfail(reason="phpredis 5 reads any reply of EXEC as an array header", strict=False)
def test_phpredis_reports_a_failed_check(resp_port):
    code = "$redis->multi()->rawCommand('CHECK', 'absent', 'EXISTS')->incr('counter')->exec();"
    command = ["php", "-r", PHP_CONNECT + code, str(resp_port)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    assert "read error" not in result.stdout + result.stderr
