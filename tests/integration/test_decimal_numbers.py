"""Every number in a flag or a configuration file is decimal, or is refused."""

import re

import pytest
from harness import LOOPBACK, run_pairkv

NUMBER_TYPES = {"INT", "UINT", "FLOAT", "SECONDS", "SIZE", "BOOLEAN"}


def list_options(*command):
    """Yields the command, name and type of each option with a value, also of subcommands."""
    text = run_pairkv(*command, "--help").stdout
    subcommands = text.partition("\nSubcommands:\n")[2].partition("\n\n")[0]
    for name, type_name in re.findall(r"^ {2,4}(--[a-z-]+) ([A-Z]+)\b", text, re.MULTILINE):
        yield command, name, type_name
    for subcommand in re.findall(r"^  ([a-z][a-z-]+)", subcommands, re.MULTILINE):
        yield from list_options(*command, subcommand)


def test_every_numeric_option_refuses_hexadecimal_and_empty_values():
    options = [option for option in list_options() if option[2] in NUMBER_TYPES]
    assert len(options) > 80
    for command, name, _ in options:
        for value in ("0x10", ""):
            # The unknown flag keeps the command from running, whatever it makes of the value.
            result = run_pairkv(*command, name, value, "--unknown-flag", check=False)
            assert result.returncode == 2 and f'{name}: "{value}" is not' in result.stderr, command


@pytest.mark.parametrize(
    "arguments",
    [
        ("admin", "drain", "0x1"),
        ("admin", "drain", ""),
        ("admin", "recover-bucket", "--accept-data-loss", "1", "0x2"),
        ("bench", "--seed", "-1"),
        ("bench", "--seed", 2**64),
        ("bench", "--rate", "nan"),
        ("bench", "--quiet=0x1"),
        ("gateway", "--max-resp-buffer-bytes", "GB"),
    ],
)
def test_other_number_forms_are_refused(arguments):
    result = run_pairkv(*arguments, check=False)
    assert result.returncode == 2 and re.search('" is not |out of range', result.stderr)


def test_hexadecimal_rate_schedule_is_refused(base_port):
    flags = ["--seeds", f"{LOOPBACK}:{base_port}", "--rate-schedule", "1:0x10"]
    assert "is not SECONDS:RATE" in run_pairkv("bench", *flags, check=False).stderr


def test_leading_zeros_are_decimal(start_cluster):
    cluster = start_cluster(node_count=2, bucket_count="010")
    cluster.run("cluster", "add-node", "--id", "010")
    cluster.run("cluster", "stop-node", 10)
    with open(cluster.directory / "node-10.conf", "a") as file:
        file.write("max-memory-bytes = 0400 MB\n")
    cluster.start_node("010")
    assert "node 10 is drained" in cluster.run("admin", "drain", "010").stdout
    status = cluster.get_status()
    assert status["buckets"]["total"] == 10
    assert status["nodes"][-1]["memory_limit_bytes"] == 400 << 20


@pytest.mark.parametrize("host", ["127.0.0.010", "127.0.0.0x1"])
def test_address_that_is_not_decimal_is_refused(base_port, host):
    address = f"{host}:{base_port}"
    controller = ("controller", "--etcd", address, f"--listen-address={LOOPBACK}:{base_port + 1}")
    for arguments in ((*controller, "--allow-insecure"), ("locate", "key", "--seeds", address)):
        assert "four decimal numbers" in run_pairkv(*arguments, check=False, timeout=20).stderr
