"""The public C++ client on a real cluster. The cases are in tests/client_cluster."""

import os
import subprocess

from harness import PAIRKV, Secrets


def run_client_tests(cluster, **environment):
    result = subprocess.run(
        [PAIRKV.parent / "client_cluster_test"],
        env={**os.environ, **environment, "PAIRKV_CLUSTER_DIR": str(cluster.directory)},
        capture_output=True,
        text=True,
        timeout=600,
    )
    assert result.returncode == 0, result.stdout + result.stderr


def test_public_client(cluster):
    run_client_tests(cluster)


def test_public_client_with_password_and_tls(start_cluster, secrets, tmp_path):
    run_client_tests(
        start_cluster(*secrets.password_flags, *secrets.tls_flags),
        PAIRKV_TEST_PASSWORD=secrets.application_password,
        PAIRKV_TEST_CA_FILE=str(secrets.ca_file),
        PAIRKV_TEST_OTHER_CA_FILE=str(Secrets(tmp_path / "other").ca_file),
    )
