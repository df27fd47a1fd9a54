"""Fixtures for tests on real processes. PAIRKV_BINARY names the binary under test."""

import contextlib
import itertools
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import (
    LOOPBACK,
    PAIRKV,
    REPOSITORY,
    Secrets,
    is_port_open,
    reserve_port_block,
    run_cluster,
    run_in_background,
    wait_until,
)
from known_issues import KnownSymptomError

MISSING_COMMIT_EXIT_CODE = 3  # Of scripts/build-previous-release.
RELEASE_FORMAT_VERSIONS = {"0.1.0": 1, "0.1.3": 2, "0.2.0": 3, "0.2.1": 4}
PREVIOUS_RELEASE = "0.2.1"  # The only one that allows a rolling upgrade.
# Each release costs a build. tests/compatibility has stored data of all their formats.
RETIRED_RELEASES = os.environ.get("PAIRKV_RETIRED_RELEASES", "0.1.3 0.2.0").split()


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(call):
    """Fails a skipped test if CI is set, so that a missing tool cannot disable a check.

    Also fails an expected failure with any exception other than its known symptom.
    """
    report = (yield).get_result()
    if hasattr(report, "wasxfail") and call.excinfo and call.excinfo.type is not KnownSymptomError:
        report.outcome = "failed"
        del report.wasxfail
    if report.skipped and os.environ.get("CI") and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"no test may be skipped when CI is set: {report.longrepr}"


@contextlib.contextmanager
def run_temporary_cluster(directory, *flags, **options):
    """Deletes the data afterwards, and keeps the logs."""
    try:
        with run_cluster(directory, *flags, **options) as cluster:
            yield cluster
    finally:
        for data_directory in filter(lambda path: path.is_dir(), directory.glob("*")):
            shutil.rmtree(data_directory)


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def default_settings(monkeypatch):
    """Servers that start after this fixture require tokens, as they do for users."""
    monkeypatch.delenv("PAIRKV_REQUIRE_TOKENS")


@pytest.fixture
def base_port(exit_stack):
    """The first of 100 free ports."""
    return exit_stack.enter_context(reserve_port_block())


@pytest.fixture
def start_cluster(exit_stack, tmp_path):
    """A function with the arguments of harness.run_cluster, apart from the directory."""
    directories = (tmp_path / f"cluster-{index}" for index in itertools.count())
    return lambda *flags, **options: exit_stack.enter_context(
        run_temporary_cluster(next(directories), *flags, **options)
    )


@pytest.fixture
def cluster(start_cluster):
    """Four nodes for one test."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Four nodes for all tests of a module, which must not inject faults."""
    with run_temporary_cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture
def resp_port(shared_cluster):
    """The RESP port of one node of shared_cluster."""
    return shared_cluster.nodes[0]["resp_port"]


def build_release(version):
    """Returns the program of an earlier release, which is built once from its commit."""
    script = REPOSITORY / "scripts/build-previous-release"
    result = subprocess.run([script, version], capture_output=True, text=True)
    if result.returncode == MISSING_COMMIT_EXIT_CODE:
        pytest.skip(result.stderr)
    assert result.returncode == 0, result.stderr
    return Path(result.stdout.strip()).resolve()


@pytest.fixture
def old_release():
    """A test chooses others by parametrizing this name."""
    return PREVIOUS_RELEASE


@pytest.fixture
def old_binary(old_release):
    return build_release(old_release)


@pytest.fixture
def old_format_version(old_release):
    return RELEASE_FORMAT_VERSIONS[old_release]


@pytest.fixture(scope="session")
def secrets(tmp_path_factory):
    """Pass its password_flags and tls_flags to start_cluster or start_gateway."""
    return Secrets(tmp_path_factory.mktemp("secrets"))


@pytest.fixture
def start_gateway_process(exit_stack, base_port):
    """A function that starts a gateway on base_port, and returns its process."""

    def start(cluster, *flags):
        address_flags = ["--seeds", cluster.get_seeds(), f"--resp-address={LOOPBACK}:{base_port}"]
        process = exit_stack.enter_context(
            run_in_background(PAIRKV, "gateway", *address_flags, *flags)
        )
        wait_until(lambda: is_port_open(base_port))
        return process

    return start


@pytest.fixture
def start_gateway(exit_stack):
    """A function that starts a gateway. It returns the RESP port; the HTTP port is the next."""

    def start(cluster, *flags, binary=PAIRKV):
        port = exit_stack.enter_context(reserve_port_block())
        addresses = [f"--resp-address={LOOPBACK}:{port}", f"--http-address={LOOPBACK}:{port + 1}"]
        exit_stack.enter_context(
            run_in_background(binary, "gateway", "--seeds", cluster.get_seeds(), *addresses, *flags)
        )
        wait_until(lambda: is_port_open(port + 1))
        return port

    return start
