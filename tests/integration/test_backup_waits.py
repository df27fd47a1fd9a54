"""`backup create` beside another backup."""

import fcntl
import os
import subprocess

from harness import PAIRKV, run_in_background, run_pairkv


def test_backup_waits_for_the_writer_of_its_directory(shared_cluster, tmp_path):
    create = ("backup", "create", "--dir", shared_cluster.directory, "--to", tmp_path)
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    with run_in_background(PAIRKV, *create, stdout=subprocess.DEVNULL) as process:
        result = run_pairkv(*create, "--timeout", 2, check=False)
        assert result.returncode == 1
        assert "timed out after 2 s: another process is writing" in result.stderr
        assert not list(tmp_path.iterdir())
        os.close(descriptor)
        assert process.wait(timeout=60) == 0
    run_pairkv("backup", "verify", "--from", tmp_path)
