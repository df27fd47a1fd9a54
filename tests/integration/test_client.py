"""The public C++ client on a real cluster. The cases are in tests/client_cluster."""

import os
import subprocess

from harness import PAIRKV


def test_public_client(cluster):
    result = subprocess.run(
        [PAIRKV.parent / "client_cluster_test"],
        env={**os.environ, "PAIRKV_CLUSTER_DIR": str(cluster.directory)},
        capture_output=True,
        text=True,
        timeout=600,
    )
    assert result.returncode == 0, result.stdout + result.stderr
