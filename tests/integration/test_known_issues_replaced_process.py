"""An open bug; see journal/bug-stale-process-blocks-clients.md."""

import pytest
from harness import LOOPBACK, PAIRKV, run_in_background, wait_until
from test_stale_processes import (  # noqa: F401
    cluster,
    evict_node,
    restart_nodes,
    wait_until_readable,
)


@pytest.mark.xfail(reason="replaced-process: no current map names the old process", strict=False)
def test_gateway_that_reaches_a_replaced_process_follows_restarts(
    cluster,  # noqa: F811
    evict_node,  # noqa: F811
    start_gateway,
    exit_stack,
    base_port,
    tmp_path,
):
    gateway_port = start_gateway(cluster)
    wait_until_readable(gateway_port)
    evict_node()
    flags = [
        f"--config={cluster.directory / 'node-0.conf'}",
        f"--data-dir={tmp_path / 'replacement'}",
        f"--listen-address={LOOPBACK}:{base_port}",
        f"--advertise-address={LOOPBACK}:{base_port}",
        f"--resp-address={LOOPBACK}:{base_port + 1}",
        f"--http-address={LOOPBACK}:{base_port + 2}",
    ]
    exit_stack.enter_context(run_in_background(PAIRKV, "node", *flags))
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "up")
    restart_nodes(cluster, [1, 2, 3])
    wait_until_readable(gateway_port, timeout=8)
