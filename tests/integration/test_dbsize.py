"""DBSIZE returns a total that the cluster had at one instant, whatever runs beside it."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest


def collect_key_counts(cluster, write_step, writer_count=4, min_step_count=300):
    """Returns the results of DBSIZE while each writer runs at least `min_step_count` steps."""
    is_done = threading.Event()
    step_counts = [0] * writer_count

    def run_writer(writer):
        client = cluster.connect()
        for index in itertools.takewhile(lambda _: not is_done.is_set(), itertools.count()):
            write_step(client, f"item:{writer}:{index}", f"item:{writer}:{index + 1}")
            step_counts[writer] += 1

    client = cluster.connect()
    client.mset({f"item:{writer}:0": 1 for writer in range(writer_count)})
    key_counts = []
    with ThreadPoolExecutor(writer_count) as pool:
        writers = [pool.submit(run_writer, writer) for writer in range(writer_count)]
        try:
            while len(key_counts) < 50 or min(step_counts) < min_step_count:
                key_counts.append(client.dbsize())
                if any(writer.done() for writer in writers):
                    break
        finally:
            is_done.set()
        for writer in writers:
            writer.result()
    return key_counts


@pytest.mark.parametrize(("writer_count", "min_step_count"), [(4, 300), (1, 2000)])
def test_dbsize_counts_no_part_of_a_transaction(cluster, writer_count, min_step_count):
    def move_item(client, old_key, new_key):
        client.pipeline().delete(old_key).set(new_key, 1).execute()

    assert set(collect_key_counts(cluster, move_item, writer_count, min_step_count)) == {
        writer_count
    }


def test_dbsize_counts_no_deletion_without_the_creation_before_it(cluster):
    def move_item(client, old_key, new_key):
        client.set(new_key, 1)
        client.delete(old_key)

    assert set(collect_key_counts(cluster, move_item, writer_count=1)) <= {1, 2}


def test_dbsize_succeeds_during_steady_creations(cluster):
    def create_keys(client, _, new_key):
        client.mset({f"{new_key}:{part}": 1 for part in range(4)})

    key_counts = collect_key_counts(cluster, create_keys)
    assert key_counts == sorted(key_counts)
    assert {count % 4 for count in key_counts} == {0}


def test_dbsize_counts_all_or_none_of_the_keys_with_one_expiry_time(cluster):
    client = cluster.connect()
    start_ms = int(time.time() * 1000) + 2000
    for index in range(500):
        block = client.pipeline()
        for part in range(8):
            block.set(f"item:{index}:{part}", 1, pxat=start_ms + 2 * index)
        block.execute()
    assert {count % 8 for count in iter(client.dbsize, 0)} <= {0}
