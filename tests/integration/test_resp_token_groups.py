"""Pipelined blocks with tokens run as one transaction, and each still applies once."""

import random
import re
import urllib.request

from resp_support import Error, RespConnection


def count_events(cluster, name):
    total = 0
    for node in cluster.nodes:
        with urllib.request.urlopen(f"http://127.0.0.1:{node['http_port']}/metrics") as response:
            total += sum(
                map(float, re.findall(rf'event="{name}"}} (\S+)', response.read().decode()))
            )
    return total


def build_transfer(token, source, target):
    moves = [("CHECK", source, "MIN", 1), ("DECR", source), ("INCR", target)]
    return [("MULTI",), ("TXN.ID", token), *moves, ("EXEC",)]


def run_blocks(connection, blocks):
    replies = connection.run_pipeline([command for block in blocks for command in block])
    return replies[len(blocks[0]) - 1 :: len(blocks[0])]


def test_each_block_has_its_own_result_and_replays_it_on_any_node(shared_cluster):
    generator = random.Random(1)
    balances = {f"group:{index}": 6 for index in range(30)}
    transfers = [(f"group-{index}", *generator.sample(list(balances), 2)) for index in range(400)]
    blocks = [build_transfer(*transfer) for transfer in transfers]
    ports = [node["resp_port"] for node in shared_cluster.nodes]
    with RespConnection(ports[0]) as first, RespConnection(ports[1]) as second:
        first.run_command("MSET", *(item for pair in balances.items() for item in pair))
        # The last blocks repeat tokens, within one pipeline.
        replies = run_blocks(first, blocks + blocks[-5:])
        for (_, source, target), reply in zip(transfers, replies, strict=False):
            if balances[source] == 0:
                assert reply.prefix == "CHECKFAILED"
                continue
            balances[source] -= 1
            balances[target] += 1
            assert reply == ["OK", "OK", balances[source], balances[target]]
        assert any(isinstance(reply, Error) for reply in replies)
        assert replies[-5:] == replies[-10:-5]
        assert run_blocks(second, blocks) == replies[:-5]
        assert list(map(int, second.run_command("MGET", *balances))) == list(balances.values())
        reuse = run_blocks(second, [build_transfer("group-3", "x", "y")])[0]
        assert "already used" in reuse.text
    assert count_events(shared_cluster, "client_token_groups") > 0
    assert count_events(shared_cluster, "client_token_group_reads") == 0


def test_a_token_that_is_tagged_with_its_key_needs_one_phase(cluster):
    with RespConnection(cluster.nodes[0]["resp_port"]) as connection:
        for index in range(20):
            key = f"tagged:{index}"
            assert connection.run_transaction(("TXN.ID", f"{{{key}}}1"), ("INCR", key)) == ["OK", 1]
        assert count_events(cluster, "two_phase_commits") == 0
        for index in range(20):
            connection.run_transaction(("TXN.ID", f"untagged-{index}"), ("INCR", "tagged:0"))
        assert count_events(cluster, "two_phase_commits") > 0
