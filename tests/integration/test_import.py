"""`pairkv import`, from an export and from real Redis and Valkey servers."""

import json
import subprocess

import pytest
import redis
from backup_support import read_keys, run_redis, write_sample_keys
from harness import LOOPBACK, PAIRKV, run_pairkv


def test_export_and_import_keep_every_byte(cluster, start_cluster, tmp_path):
    source = cluster.connect()
    write_sample_keys(source)
    cluster.run("backup", "create", "--to", tmp_path / "backups")
    run_pairkv("backup", "export", tmp_path / "backups", "--to", tmp_path / "keys.jsonl")
    target = start_cluster(node_count=2, bucket_count=7)
    target.connect().set("hash", "a string")
    target.connect().hset("binary names", "stale field", 1)
    assert target.run_json("import", tmp_path / "keys.jsonl", "--overwrite")["replaced_keys"] == 2
    assert read_keys(target.connect()) == read_keys(source)
    lines = run_pairkv("backup", "export", tmp_path / "backups", "--prefix", "large").stdout
    assert sorted(json.loads(line)["key"] for line in lines.splitlines()) == ["large", "large hash"]


def test_file_with_a_bad_line_writes_nothing(cluster):
    command = [PAIRKV, "import", "--dir", cluster.directory, "-"]
    lines = [json.dumps({"key": "key", "type": "string", "value": str(n)}) for n in range(2000)]
    text = "\n".join(lines)
    result = subprocess.run(command, input=text[:-1], capture_output=True, text=True)
    assert result.returncode == 1 and "stdin:2000: invalid JSON" in result.stderr
    assert cluster.connect().dbsize() == 0
    subprocess.run(command, input=text, text=True, check=True)
    assert cluster.connect().get("key") == b"1999"


def test_hash_above_the_limits_of_a_transaction(cluster, tmp_path):
    fields = {str(index): "v" for index in range(150_000)}
    (tmp_path / "hash.jsonl").write_text(json.dumps({"key": "h", "type": "hash", "fields": fields}))
    cluster.run("import", tmp_path / "hash.jsonl")
    assert cluster.connect().hlen("h") == len(fields)


@pytest.mark.parametrize("program", ["redis-server", "valkey-server"])
def test_names_unsupported_keys_and_then_copies_the_rest(cluster, base_port, tmp_path, program):
    (tmp_path / "password").write_text("secret\n")
    command = ("import", "--from", f"redis://{LOOPBACK}:{base_port}")
    with run_redis(program, base_port, "--requirepass", "secret", password="secret") as source:
        write_sample_keys(source)
        source.mset({f"key:{index}": index for index in range(2500)})
        expected = read_keys(source)
        source.rpush("queue", 1)
        source.zadd("ranking", {"player": 1})
        source.set("oversized", b"v" * (5 << 20))
        redis.Redis(LOOPBACK, base_port, db=3, password="secret").set("elsewhere", 1)
        assert "NOAUTH" in cluster.run(*command, check=False).stderr
        command += ("--source-password-file", tmp_path / "password")
        result = cluster.run(*command, check=False)
        assert result.returncode == 1
        for text in ('"queue": its type is list', '"ranking"', '"oversized"', "database 3"):
            assert text in result.stderr
        assert cluster.connect().dbsize() == 0
        assert len(cluster.run_json(*command, "--skip-unsupported")["skipped_keys"]) == 3
    assert read_keys(cluster.connect()) == expected


def test_reads_another_database_as_an_acl_user_over_tls(cluster, base_port, secrets):
    tls_flags = ["--tls-port", base_port + 1, "--tls-auth-clients", "no"]
    tls_flags += ["--tls-cert-file", secrets.certificate_file, "--tls-key-file", secrets.key_file]
    user_flags = ["--user", "reader", "on", f">{secrets.admin_password}", "~*", "+@all", "-@write"]
    with run_redis("redis-server", base_port, *tls_flags, *user_flags):
        redis.Redis(LOOPBACK, base_port, db=3).set("key", "value")
        cluster.run(
            *("import", f"rediss://reader@{LOOPBACK}:{base_port + 1}/3"),
            *("--source-password-file", secrets.get_password_file("admin")),
            *("--source-tls-ca-file", secrets.ca_file),
        )
    assert cluster.connect().get("key") == b"value"
