"""Each way to install pairkv, outside the checkout, runs the main job."""

import subprocess

import pytest
from harness import LOOPBACK, REPOSITORY, run_cluster


def run_program(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def check_installation(prefix, work_directory, *, has_client=True):
    with run_cluster(work_directory / "cluster", binary=prefix / "bin/pairkv") as cluster:
        cluster.run("bench", "--accounts", 2000, "--rate", 500, "--duration", 2)
        cluster.run("verify")
        if has_client:
            source, build = REPOSITORY / "tests/integration/consumer", work_directory / "consumer"
            run_program("cmake", "-GNinja", "-S", source, "-B", build, f"-Dpairkv_ROOT={prefix}")
            run_program("cmake", "--build", build)
            seed = f"{LOOPBACK}:{cluster.get_node(0)['port']}"
            assert run_program(build / "consumer", seed) == "hello\n"


def test_debian_package(tmp_path):
    run_program("make", "-C", REPOSITORY, "package", f"DIST={tmp_path}")
    (package,) = tmp_path.glob("pairkv_*.deb")
    assert "libmimalloc" in run_program("dpkg-deb", "--field", package, "Depends")
    run_program("dpkg-deb", "--extract", package, tmp_path / "root")
    prefix = tmp_path / "root/usr"
    units = sorted(path.name for path in (prefix / "lib/systemd/system").iterdir())
    assert units == ["pairkv-controller.service", "pairkv-gateway.service", "pairkv-node@.service"]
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
