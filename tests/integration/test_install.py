"""Each way to install pairkv, outside the checkout, runs the main job."""

import re
import shutil
import subprocess
import sys

import pytest
from harness import LOOPBACK, PAIRKV, REPOSITORY, run_cluster


def run_program(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def check_consumer(cluster, build_directory, *cmake_options):
    """Returns the output of the build."""
    source = REPOSITORY / "tests/integration/consumer"
    run_program("cmake", "-GNinja", "-S", source, "-B", build_directory, *cmake_options)
    output = run_program("cmake", "--build", build_directory)
    seed = f"{LOOPBACK}:{cluster.get_node(0)['port']}"
    assert run_program(build_directory / "consumer", seed) == "hello\n"
    return output


def check_scripted_trade(cluster, prefix):
    """Runs the README's example with the installed files alone."""
    for page in ("README.md", "docs/guide.md"):
        assert (prefix / "share/doc/pairkv" / page).is_file()
    records = {"guild:1": '{"coins":0}', "player:1": '{"coins":50}'}
    assert cluster.connect().mset(records)
    data_directory = prefix / "share/pairkv"
    output = run_program(
        "env",
        f"PYTHONPATH={data_directory}/clients/python",
        sys.executable,
        data_directory / "examples/scripted_trade.py",
        f"redis://{LOOPBACK}:{cluster.get_node(0)['resp_port']}",
        30,
    )
    assert output == "committed, the bank has 30 coins\n"


def check_installation(prefix, work_directory, *, has_client=True):
    with run_cluster(work_directory / "cluster", binary=prefix / "bin/pairkv") as cluster:
        cluster.run("bench", "--accounts", 2000, "--rate", 500, "--duration", 2)
        cluster.run("verify")
        assert "--faults" in run_program(cluster.binary, "chaos", "--help")
        if has_client:
            check_consumer(cluster, work_directory / "consumer", f"-Dpairkv_ROOT={prefix}")
            check_scripted_trade(cluster, prefix)


def test_fetching_project_builds_only_the_client(cluster, tmp_path):
    server_packages = ("CLI11", "GTest", "mimalloc", "nlohmann_json", "prometheus-cpp", "Protobuf")
    options = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in server_packages]
    output = check_consumer(cluster, tmp_path / "build", f"-DPAIRKV_SOURCE={REPOSITORY}", *options)
    assert set(re.findall(r"CMakeFiles/(\w+)\.dir", output)) == {"consumer", "pairkv_sdk"}


def test_forbidden_include_fails_the_build(tmp_path):
    source = tmp_path / "source"
    for name in ("bench", "cmake", "include", "packaging", "src"):
        shutil.copytree(REPOSITORY / name, source / name)
    shutil.copy(REPOSITORY / "CMakeLists.txt", source)
    (source / "src/common/violation.h").write_text('#include "runtime/event_loop.h"\n')
    build = tmp_path / "build"
    run_program("cmake", "-GNinja", "-S", source, "-B", build, "-DPAIRKV_BUILD_TESTS=OFF")
    result = subprocess.run(["ninja", "-C", build, "pairkv_common"], capture_output=True, text=True)
    assert result.returncode != 0
    assert "violation.h: error: includes runtime/event_loop.h" in result.stdout


def test_server_contains_no_tools(tmp_path):
    assert "FaultInjector" in run_program("nm", "--demangle", PAIRKV.with_name("pairkv-tools"))
    assert "FaultInjector" not in run_program("nm", "--demangle", PAIRKV)
    result = subprocess.run(
        [shutil.copy(PAIRKV, tmp_path), "bench"], env={"PATH": ""}, capture_output=True, text=True
    )
    assert (result.returncode, "needs the program pairkv-tools" in result.stderr) == (1, True)


def test_debian_package(tmp_path):
    run_program("make", "-C", REPOSITORY, "package", f"DIST={tmp_path}")
    (package,) = tmp_path.glob("pairkv_*.deb")
    assert "libmimalloc" in run_program("dpkg-deb", "--field", package, "Depends")
    # Debian starts a one-member etcd wherever apt installs it.
    assert "etcd" not in run_program("dpkg-deb", "--field", package, "Depends", "Recommends")
    run_program("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root/usr"
    units = sorted(path.name for path in (prefix / "lib/systemd/system").iterdir())
    assert units == [
        "pairkv-archiver.service",
        "pairkv-controller.service",
        "pairkv-gateway.service",
        "pairkv-node@.service",
    ]
    check_installation(prefix, tmp_path)


def test_bundle(tmp_path):
    run_program("make", "-C", REPOSITORY, "bundle", f"DIST={tmp_path}")
    prefix = (tmp_path / "bundle").rename(tmp_path / "moved")
    assert f"{prefix}/bin/../lib/libmimalloc" in run_program("ldd", prefix / "bin/pairkv")
    check_installation(prefix, tmp_path, has_client=False)


@pytest.mark.skipif(not (REPOSITORY / ".git").exists(), reason="the source has no git history")
def test_git_url(tmp_path):
    checkout, prefix = tmp_path / "checkout", tmp_path / "prefix"
    run_program("git", "clone", "--quiet", REPOSITORY.as_uri(), checkout)
    run_program("make", "-C", checkout, "install", f"PREFIX={prefix}")
    run_program("rm", "-rf", checkout)
    check_installation(prefix, tmp_path)
