"""Open bugs of transactions. Each test asserts the behaviour that is promised."""

import signal
import time

from known_issues import mark_known_issue, raise_on_symptom
from resp_support import Error, RespConnection


@mark_known_issue("U11: keys stay locked while their trade's home is down")
def test_key_of_running_pair_is_readable_while_the_home_is_down(start_cluster):
    cluster = start_cluster(
        "--partners", 1, "--controller-flag=--failure-timeout-ms=1000", bucket_count=2
    )
    locations = {key: cluster.locate_key(key) for key in map(str, range(8))}
    home_key, other_key = (
        next(key for key in locations if locations[key]["bucket"] == bucket) for bucket in range(2)
    )
    home, other = locations[home_key], locations[other_key]
    client = cluster.connect(other["primary"])
    client.mset({home_key: 0, other_key: 0})

    # The vote waits for the paused backup until both holders of the home are down.
    cluster.pause_node(other["backup"])
    connection = client.connection_pool.get_connection("MULTI")
    # With a relative TTL the home decides. In a one-round commit, the client would have its vote.
    writes = f"INCR {home_key}", f"EXPIRE {home_key} 600", f"INCR {other_key}"
    for command in ("MULTI", f"TXN.ID {{{home_key}}}trade", *writes, "EXEC"):
        connection.send_command(*command.split())
    time.sleep(0.05)
    for role in ("backup", "primary"):
        cluster.signal_node(home[role], signal.SIGKILL)
    cluster.resume_node(other["backup"])
    time.sleep(3)
    with RespConnection(cluster.get_node(other["primary"])["resp_port"]) as reader:
        assert reader.run_command("GET", f"{{{other_key}}}unlocked") is None
        reply = reader.run_command("GET", other_key)
    raise_on_symptom(reply == Error("TRYAGAIN"), reply)
    assert reply in (b"0", b"1")
