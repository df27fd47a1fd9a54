"""A short run of the black-box audit in tests/audit."""

import subprocess
import sys

import pytest
from harness import PAIRKV, REPOSITORY

SECOND_FAILURES = [
    *("--faults", "survivor_failure", "survivor_disk_loss", "new_backup_failure"),
    *("--required-paths", "early_epochs", "log_only_copies", "client_token_groups"),
]


@pytest.mark.parametrize("arguments", [[], SECOND_FAILURES], ids=["any_fault", "second_failures"])
def test_audit_finds_no_violation(tmp_path, base_port, arguments):
    result = subprocess.run(
        [sys.executable, REPOSITORY / "tests/audit/run_audit.py", "--binary", PAIRKV]
        + ["--dir", tmp_path / "audit", "--base-port", str(base_port)]
        + ["--duration", "20", "--nodes", "4", "--sessions", "12", *arguments],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
