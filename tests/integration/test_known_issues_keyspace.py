"""Open bugs of the commands that read all buckets. README.md lists them under "Known issues"."""

from concurrent.futures import ThreadPoolExecutor

import pytest


@pytest.mark.xfail(reason="X19: DBSIZE counts each node's buckets at another time", strict=False)
def test_dbsize_counts_no_part_of_a_transaction(cluster):
    client = cluster.connect()
    client.set("item:0", 1)

    def move_item():
        for index in range(2000):
            client.pipeline().delete(f"item:{index}").set(f"item:{index + 1}", 1).execute()

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(move_item)
        key_counts = set()
        while not writer.done():
            key_counts.add(client.dbsize())
        writer.result()
    assert key_counts == {1}
