"""An open bug of a node whose one bucket has reached the memory limit."""

import pytest
from test_large_rollback import roll_back_deletion


@pytest.mark.xfail(reason="C7: a deletion beside a paused backup ends a full node", strict=False)
def test_rollback_at_the_memory_limit_ends_no_node(start_cluster):
    roll_back_deletion(start_cluster, max_key_count=20_000)
