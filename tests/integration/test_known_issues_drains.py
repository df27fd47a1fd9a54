"""Open bugs of `admin drain` on links with a limited rate."""

import pytest
from test_slow_link_drains import VALUE, run_drain_in_namespace


@pytest.mark.xfail(reason="O10: the limit on move suffixes ends a converging move", strict=False)
def test_no_write_fails_in_a_drain_with_a_small_memory_limit(tmp_path):
    result = run_drain_in_namespace(
        tmp_path,
        "--controller-flag=--failure-timeout-ms=300",
        "--controller-flag=--drain-slow-nodes=false",
        "--node-flag=--max-memory-bytes=512MB",
        megabits_per_second=240,
        value_bytes=len(VALUE),
    )
    assert result["errors"] == []
    assert result["exit_code"] == 0
