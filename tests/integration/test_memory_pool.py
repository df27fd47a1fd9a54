"""A load that does not fit into a node's memory is refused, and ends no node."""

import memory_inputs
import pytest
from memory_inputs import LARGE_KEY, LARGE_VALUE, get_error_prefix, start_full_cluster
from resp_support import RespConnection


@pytest.mark.parametrize("run_load", memory_inputs.LOADS, ids=lambda load: load.__name__)
def test_load_ends_no_full_node(start_cluster, run_load):
    full = start_full_cluster(start_cluster, seed=1, hash_ratio=memory_inputs.LOADS[run_load])
    run_load(full)
    full.check_service()


@pytest.mark.parametrize("counter_key", ["{guild}counter", "gold"])
def test_results_that_never_fit_are_refused_until_a_deletion(start_cluster, counter_key):
    full = start_full_cluster(start_cluster, seed=1, hash_ratio=0)
    assert full.run_until_answered("DEL", *full.string_keys[:10]) == 10
    assert full.run_until_answered("SET", counter_key, 1) == "OK"
    commands = [("INCR", counter_key), ("MGET", *[LARGE_KEY] * 8)]
    with RespConnection(full.get_holder()["resp_port"]) as connection:
        assert get_error_prefix(connection.run_transaction(*commands)) == "OOM"
    assert full.run_until_answered("GET", counter_key) == b"1"
    full.run_until_answered("DEL", *full.string_keys)
    assert full.run_until_answered(*commands[1]) == [LARGE_VALUE] * 8
