"""A log of release 0.2.0 may hold a transaction that no node has the memory to apply."""

import struct
import subprocess

import pytest
from harness import PAIRKV, is_port_open, wait_until
from native_protocol import NativeConnection, OpCode, encode_fields, encode_operation

STORE_RESULTS = 23
LIMIT_BYTES = 400 << 20
VALUE = b"x" * (1 << 20)
RECORD_COUNT = 600


@pytest.mark.parametrize("old_release", ["0.2.0"])
def test_prepared_write_with_many_result_records_opens(start_cluster, old_binary):
    cluster = start_cluster(node_count=2, bucket_count=16, binary=old_binary)
    accounts = {f"account:{index}": b"%d" % index for index in range(100)}
    cluster.connect().mset({"value": VALUE, **accounts})
    for node_id in range(2):
        cluster.run("cluster", "stop-node", node_id)
    for node_id in range(2):
        start = [old_binary, "cluster", "start-node", str(node_id), "--dir", cluster.directory]
        subprocess.run(["prlimit", f"--data={LIMIT_BYTES}", "--core=0", *start], check=True)
    cluster.run("admin", "wait-balanced")
    home_bucket = cluster.locate_key("value")["bucket"]
    tag = next(key for key in accounts if cluster.locate_key(key)["bucket"] != home_bucket)
    operations = [encode_operation(OpCode.GET, "value")] + [
        encode_fields(STORE_RESULTS, 0, b"\xfft{%b}%d" % (tag.encode(), index), b"", b"", 0)
        for index in range(RECORD_COUNT)
    ]

    def send_until_node_exits():
        home = cluster.locate_key("value")
        try:
            with NativeConnection(cluster.get_node(home["primary"])["port"]) as connection:
                connection.execute_request(home["bucket"], home["epoch"], operations)
        except (OSError, struct.error):
            pass
        return not all(is_port_open(node["port"]) for node in cluster.nodes)

    wait_until(send_until_node_exits)
    cluster.stop()
    cluster.binary = PAIRKV
    cluster.run("cluster", "up")
    wait_until(lambda: sum_gauge(cluster, "prepared_transactions") == 0)
    assert sum_gauge(cluster, "data_bytes") < 16 * len(VALUE)
    assert cluster.connect().mget("value", *accounts) == [VALUE, *accounts.values()]


def sum_gauge(cluster, name):
    total = 0
    for node in cluster.nodes:
        with NativeConnection(node["port"]) as connection:
            total += connection.fetch_gauges()[name]
    return total
