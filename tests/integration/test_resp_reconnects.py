"""Every library continues after a restart of its gateway, without an error or a wrong value."""

import json
import subprocess

import pytest
from harness import run_in_background
from known_issues import mark_known_issue, raise_on_symptom
from resp_support import NODE_PROJECT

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
def run_across_restart(shared_cluster, start_gateway_process, base_port):
    """A function that restarts the gateway under an idle client, and returns its results."""

    def run(*program):
        gateway = start_gateway_process(shared_cluster)
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        with run_in_background(*program, base_port, **pipes) as client:
            assert client.stdout.readline() == "ready\n"
            gateway.terminate()
            assert gateway.wait() == 0
            start_gateway_process(shared_cluster)
            return json.loads(client.communicate("\n", timeout=20)[0].splitlines()[-1])

    return run


@pytest.mark.parametrize("library", ["redis4", "redis", "ioredis5", "ioredis"])
def test_node_library_continues_after_a_restart(run_across_restart, library):
    results = run_across_restart("node", NODE_PROJECT / "reconnecting_client.cjs", library)
    assert results == ["1000"] * 3


@pytest.mark.parametrize("call", ["get('wallet')", "rawCommand('GET', 'wallet')"])
def test_phpredis_continues_after_a_restart(run_across_restart, call):
    code = PHP_CONNECT + PHP_CLIENT % f"$redis->{call}"
    assert run_across_restart("php", "-r", code) == ["1000"] * 3


def test_phpredis_scan_is_not_empty_after_a_restart(run_across_restart):
    call = "$redis->scan($cursors[$index], 'wallet', 1000)"
    assert run_across_restart("php", "-r", PHP_CONNECT + PHP_CLIENT % call) == [["wallet"]] * 3


@mark_known_issue("phpredis 5 reads any reply of EXEC as an array header")
def test_phpredis_reports_a_failed_check(resp_port):
    code = "$redis->multi()->rawCommand('CHECK', 'absent', 'EXISTS')->incr('counter')->exec();"
    command = ["php", "-r", PHP_CONNECT + code, str(resp_port)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=30)
    raise_on_symptom("read error" in result.stdout + result.stderr, result)
    assert "CHECKFAILED" in result.stdout + result.stderr
