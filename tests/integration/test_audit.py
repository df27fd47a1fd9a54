"""A short run of the black-box audit in tests/audit."""

import subprocess
import sys

from harness import PAIRKV, REPOSITORY


def test_audit_finds_no_violation(tmp_path, base_port):
    result = subprocess.run(
        [sys.executable, REPOSITORY / "tests/audit/run_audit.py", "--binary", PAIRKV]
        + ["--dir", tmp_path / "audit", "--base-port", str(base_port)]
        + ["--duration", "20", "--nodes", "4", "--sessions", "12"],
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
