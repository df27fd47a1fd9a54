"""The two copies of a bucket stay apart, however the label of their host is spelled."""

import subprocess

from harness import LOOPBACK, PAIRKV, run_pairkv


def test_spellings_of_one_label_share_no_bucket(start_cluster):
    cluster = start_cluster(node_count=2, bucket_count=60)
    for label in ("Host-0", "HOST-0."):
        cluster.run("cluster", "add-node", "--host-label", label)
    cluster.wait_until_balanced()
    node = cluster.get_status()["nodes"][1]
    assert node["primary_buckets"] + node["backup_buckets"] == 60


def test_plan_counts_spellings_of_one_label_once(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 1 rack1\n127.0.0.2 1 Rack1\n")
    flags = ["--hosts", tmp_path / "hosts", "--dir", tmp_path / "plan"]
    assert "at least 2 host labels" in run_pairkv("cluster", "plan", *flags, check=False).stderr


def test_container_with_its_own_boot_id_needs_a_label(tmp_path, base_port):
    (tmp_path / "boot_id").write_text("01234567-89ab-cdef-0123-456789abcdef\n")
    script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
    command = [
        *("unshare", "--map-root-user", "--mount", "sh", "-c", script, tmp_path / "boot_id"),
        *(PAIRKV, "node", "--id=0", "--data-dir", tmp_path / "data"),
        f"--controllers={LOOPBACK}:{base_port}",
        f"--listen-address={LOOPBACK}:{base_port + 1}",
        f"--resp-address={LOOPBACK}:{base_port + 2}",
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=10)
    assert result.returncode == 2 and "set --host-label" in result.stderr
    with subprocess.Popen([*command, "--host-label=a"], stderr=subprocess.PIPE, text=True) as node:
        has_started = any(" started" in line for line in node.stderr)
        node.kill()
    assert has_started
