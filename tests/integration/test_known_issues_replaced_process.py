"""An open bug; see journal/bugs/bug-stale-process-blocks-clients.md."""

import pytest
from harness import is_port_open, wait_until
from test_stale_processes import (  # noqa: F401
    cluster,
    evict_node,
    replace_node,
    wait_until_readable,
)
from test_unknown_processes import kill_nodes_without_failover


@pytest.mark.xfail(reason="replaced-process: a restarted cluster may be a copy", strict=False)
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
    wait_until_readable(gateway_port, timeout=4)
