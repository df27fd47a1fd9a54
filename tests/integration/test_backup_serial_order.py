"""A backup is a prefix of the serial order, also beside pipelines that read without locks."""

import concurrent.futures
import json
import threading

import pytest
from harness import run_pairkv
from resp_support import Error, RespConnection

BACKUP_COUNT = 120
READER_COUNT = 3


def run_reader(cluster, index, ttl_count, should_stop):
    """Maps each value of the reader's counter to the value of `shared` that it read next."""
    observed = {}
    commands = [("INCR", f"counter{index}"), ("GET", "shared")] * 5
    commands += [("SET", f"session{index}:{key}", 1, "EX", 600) for key in range(ttl_count)]
    with RespConnection(cluster.get_node(index)["resp_port"]) as connection:
        while not should_stop.is_set():
            replies = connection.run_pipeline(commands)
            if not any(isinstance(reply, Error) for reply in replies):
                observed.update(zip(replies[:10:2], map(int, replies[1:10:2]), strict=True))
    return observed


def run_writer(cluster, should_stop):
    with RespConnection(cluster.get_node(READER_COUNT)["resp_port"]) as connection:
        while not should_stop.wait(0.002):
            connection.run_command("INCR", "shared")


@pytest.mark.parametrize("ttl_count", [0, 3])
def test_backup_has_every_pipeline_that_precedes_one_of_its_writes(
    start_cluster, tmp_path, ttl_count
):
    cluster = start_cluster("--controller-flag=--failure-timeout-ms=1000", bucket_count=64)
    cluster.connect().set("shared", 0)
    directory = tmp_path / "backups"
    should_stop = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(READER_COUNT + 1) as executor:
        writer = executor.submit(run_writer, cluster, should_stop)
        readers = [
            executor.submit(run_reader, cluster, index, ttl_count, should_stop)
            for index in range(READER_COUNT)
        ]
        try:
            for _ in range(BACKUP_COUNT):
                cluster.run("backup", "create", "--to", directory)
        finally:
            should_stop.set()
    writer.result()

    for number in range(1, BACKUP_COUNT + 1):
        lines = run_pairkv("backup", "export", directory, "--backup", number).stdout.splitlines()
        values = {record["key"]: int(record["value"]) for record in map(json.loads, lines)}
        for index, reader in enumerate(readers):
            assert reader.result()
            first_missing = values.get(f"counter{index}", 0) + 1
            assert reader.result().get(first_missing, values["shared"]) >= values["shared"]
