"""Open bugs in the memory and the content of replies. README.md lists them under "Known issues"."""

import time

import pytest
from resp_support import RespConnection


@pytest.mark.xfail(reason="R2: the pause of an unrelated node fails a WATCH", strict=False)
def test_watch_commits_after_the_pause_of_an_unrelated_node(cluster, start_gateway):
    node_id = cluster.locate_key("first")["primary"]
    routes = ((key, cluster.locate_key(key)) for key in range(100))
    key = next(key for key, route in routes if node_id not in (route["primary"], route["backup"]))
    with RespConnection(start_gateway(cluster)) as connection:
        connection.run_command("GET", "first")
        cluster.pause_node(node_id)
        time.sleep(3)
        connection.run_command("WATCH", key)
        reply = connection.run_transaction(("INCR", key))
    cluster.resume_node(node_id)
    assert reply == [1]
