"""Pipelined MULTI blocks, which the front end merges, against a real cluster."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from resp_support import Error, RespConnection, get_resp_ports

ACCOUNTS = [f"merged:{index}" for index in range(12)]
INITIAL_BALANCE = 20
BLOCK_COUNT = 300


def run_transfers(port, seed):
    """Pipeline guarded transfers, and return the source, target and amount of those committed."""
    generator = random.Random(port + seed)
    transfers = [
        (*generator.sample(ACCOUNTS, 2), generator.randint(1, 5)) for _ in range(BLOCK_COUNT)
    ]
    blocks = [
        [
            ("MULTI",),
            ("CHECK", source, "MIN", amount),
            ("DECRBY", source, amount),
            ("INCRBY", target, amount),
            ("EXEC",),
        ]
        for source, target, amount in transfers
    ]
    with RespConnection(port) as connection:
        replies = connection.run_pipeline([command for block in blocks for command in block])
    committed = []
    for transfer, reply in zip(transfers, replies[4::5], strict=True):
        if isinstance(reply, Error):
            assert reply.prefix in ("CHECKFAILED", "TRYAGAIN")
        else:
            assert reply[1] >= 0
            committed.append(transfer)
    return committed


# The connections of one port wait for each other, and share transactions.
@pytest.mark.parametrize("connections_per_port", [1, 4])
def test_each_pipelined_block_applies_wholly_and_as_its_reply_says(
    shared_cluster, connections_per_port
):
    reader_port, *writer_ports = get_resp_ports(shared_cluster)
    expected_balances = dict.fromkeys(ACCOUNTS, INITIAL_BALANCE)
    with RespConnection(reader_port) as reader, ThreadPoolExecutor() as pool:
        reader.run_command("MSET", *(part for item in expected_balances.items() for part in item))
        writers = [
            pool.submit(run_transfers, port, seed)
            for port in writer_ports
            for seed in range(connections_per_port)
        ]
        while not all(writer.done() for writer in writers):
            balances = [int(value) for value in reader.run_command("MGET", *ACCOUNTS)]
            assert sum(balances) == INITIAL_BALANCE * len(ACCOUNTS)
            assert min(balances) >= 0
        committed = [transfer for writer in writers for transfer in writer.result()]
        balances = [int(value) for value in reader.run_command("MGET", *ACCOUNTS)]
    assert len(committed) > BLOCK_COUNT
    for source, target, amount in committed:
        expected_balances[source] -= amount
        expected_balances[target] += amount
    assert balances == list(expected_balances.values())
