"""Open bugs in the memory of client buffers."""

import pytest
import test_client_buffers


@pytest.mark.xfail(
    reason="L9: a small node's minimum reply budgets exceed its free memory", strict=False
)
def test_unread_native_replies_fit_a_small_full_node(start_cluster, exit_stack):
    test_client_buffers.test_stalled_native_clients_stay_within_the_memory_limit(
        start_cluster, exit_stack, "replies", limit_mib=400
    )
