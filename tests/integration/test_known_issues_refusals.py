"""Requests that release 0.2.0 accepted, and that the fix of a worse bug refuses."""

from conftest import build_release
from harness import run_pairkv
from known_issues import mark_known_issue, raise_on_symptom
from resp_support import Error, RespConnection
from test_failover_reserve import start_limited_cluster
from test_outdated_inputs import copy_directories
from test_restored_files import kill_controllers, kill_nodes


@mark_known_issue("K13: a current copy is identical to an outdated one")
def test_recover_proves_current_copies_of_all_directories(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4)
    cluster.stop()
    copies = copy_directories(cluster, ("node-0", "node-1"), tmp_path)
    flags = ["--to", tmp_path / "backups", "--nodes", 2]
    result = run_pairkv("backup", "recover", *flags, *copies, check=False)
    raise_on_symptom(result.returncode == 1 and "it is a copy" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@mark_known_issue("K13: a crashed node of 0.2.0 leaves no proof of its log")
def test_recover_proves_a_crashed_cluster_of_format_3(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2, bucket_count=4, binary=build_release("0.2.0"))
    kill_controllers(cluster)
    kill_nodes(cluster)
    flags = ["--to", tmp_path / "backups", "--dir", cluster.directory]
    result = run_pairkv("backup", "recover", *flags, check=False)
    raise_on_symptom(result.returncode == 1 and "no clean stop" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@mark_known_issue("L3: a large bucket reserves room for its failover")
def test_one_tag_grows_to_200_mb_on_nodes_of_512_mb(start_cluster):
    cluster = start_limited_cluster(start_cluster, "512MB")
    with RespConnection(cluster.get_node(0)["resp_port"]) as connection:
        for index in range(2000):
            reply = connection.run_command("SET", f"{{guild}}{index}", b"x" * 100_000)
            is_refused = isinstance(reply, Error) and reply.prefix == "OOM"
            raise_on_symptom(is_refused and index >= 1000, f"-OOM at index {index}")
            assert reply == "OK"
