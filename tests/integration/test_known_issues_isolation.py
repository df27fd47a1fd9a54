"""Open bugs in which a fault of one link or client affects healthy nodes, clients or keys."""

import time

from known_issues import mark_known_issue, raise_on_symptom
from resp_support import Error, RespConnection


@mark_known_issue("5.3: after -UNKNOWN, a connection refuses writes of healthy keys")
def test_write_of_a_healthy_key_succeeds_after_an_unknown_write(start_cluster, exit_stack):
    cluster = start_cluster(node_count=5, bucket_count=64)
    cluster.wait_until_balanced()

    def get_holders(key):
        return set(map(cluster.locate_key(key).get, ("primary", "backup")))

    paused_ids = get_holders("unavailable")
    healthy_key = next(key for key in range(200) if not get_holders(key) & paused_ids)
    port = cluster.get_node(min(get_holders(healthy_key)))["resp_port"]
    with RespConnection(port) as connection, RespConnection(port) as other_connection:
        assert connection.run_command("SET", "unavailable", 1) == "OK"
        for node_id in paused_ids:
            cluster.pause_node(node_id)
            exit_stack.callback(cluster.resume_node, node_id)
        assert connection.run_command("SET", "unavailable", 2).prefix == "UNKNOWN"
        assert other_connection.run_command("SET", healthy_key, 1) == "OK"
        time.sleep(1)  # The next command must not count as part of the same pipeline.
        reply = connection.run_command("SET", healthy_key, 2)
        raise_on_symptom(reply == Error("TRYAGAIN"), reply)
        assert reply == "OK"
