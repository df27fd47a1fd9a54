"""An open bug; see journal/bugs/bug-stale-process-blocks-clients.md."""

import time

from harness import is_port_open, wait_until
from known_issues import mark_known_issue, raise_on_symptom
from resp_support import Error, RespConnection
from test_stale_processes import (  # noqa: F401
    KEYS,
    cluster,
    evict_node,
    replace_node,
    wait_until_readable,
)
from test_unknown_processes import kill_nodes_without_failover


@mark_known_issue("replaced-process: a restarted cluster may be a copy")
def test_gateway_leaves_a_process_that_was_replaced_after_a_cluster_restart(
    cluster,  # noqa: F811
    evict_node,  # noqa: F811
    replace_node,  # noqa: F811
    start_gateway,
):
    gateway_port = start_gateway(cluster)
    wait_until_readable(gateway_port)
    evict_node()
    wait_until_readable(cluster.get_node(1)["resp_port"])
    kill_nodes_without_failover(cluster, [1, 2, 3])
    cluster.run("cluster", "up", "--timeout", 0)
    wait_until(lambda: is_port_open(cluster.get_node(1)["resp_port"]))
    wait_until_readable(cluster.get_node(1)["resp_port"])
    replace_node()
    wait_until_readable(cluster.get_node(1)["resp_port"])
    time.sleep(1)
    with RespConnection(gateway_port) as connection:
        reply = connection.run_command("MGET", *KEYS)
    raise_on_symptom(reply == Error("TRYAGAIN"), reply)
    assert reply == [b"value"] * len(KEYS)
