"""Real amd64 programs give right answers, and the same bytes in two forks and in a replay.

Its image takes minutes to build, so it runs only with --long. Helm comes from conda-forge, and
NumPy's wheel from pip's index.
"""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from registry import TOOLS

import coppice

ENVIRONMENT = Path(__file__).with_name("amd64_programs")
STRESSORS = (
    "atomic bitops branch cpu crypt fma fp funccall hash list longjmp malloc matrix memcpy mmap "
    "opcode qsort signal sigsegv str tree trig vecfp vecmath vecshuf vecwide vm zlib"
).split()
NUMPY = """python3 -c '
import numpy as np
a = np.random.default_rng(1).normal(size=(150, 150))
print(np.allclose(a @ np.linalg.inv(a), np.eye(150)), np.allclose(np.fft.ifft2(np.fft.fft2(a)), a),
      np.longdouble(1) / 3, np.sort(np.arange(10**5)[::-1]).sum(), np.__file__.split("/")[1])'"""

# Each has a script, and what it must print.
PROGRAMS = {
    "stress-ng": (
        f"""for name in {" ".join(STRESSORS)}; do
              stress-ng --verify --$name 1 --$name-ops 100 --timeout 1 >/run/said 2>&1 &&
                grep -q 'passed: 1:' /run/said || cat /run/said
            done""",
        "",
    ),
    "postgresql": (
        """cd /; su postgres -c 'pgbench -iq 2>/dev/null && pgbench -c2 -t100 >/dev/null &&
             psql -Atc "select count(*), sum(delta) = (select sum(abalance) from pgbench_accounts)
                        from pgbench_history"'""",
        "200|t\n",
    ),
    "redis": (
        """redis-benchmark -q -n 5000 -c 8 incr hits >/dev/null
           redis-cli save; redis-check-rdb /var/lib/redis/dump.rdb >/dev/null
           redis-cli get hits""",
        "OK\n5000\n",
    ),
    "openjdk": (
        """echo 'class Sum { public static void main(String[] words) {
             System.out.println(java.util.stream.LongStream.range(0, 3000000).parallel()
                 .mapToObj(Long::toString).mapToLong(Long::parseLong).sum()); } }' >Sum.java
           java Sum.java""",
        f"{sum(range(3_000_000))}\n",
    ),
    "node": (
        """node -e 'let sum = 0; for (let i = 0; i < 3e7; i++) sum += Math.floor(Math.sqrt(i * i))
             const hash = require("crypto").createHash("sha256").update("abc")
             console.log(sum, hash.digest("hex"))'""",
        "449999985000000 ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad\n",
    ),
    "numpy": (NUMPY, "True True 0.33333333333333333334 4999950000 usr\n"),
}


@pytest.fixture
def base(request, long) -> Iterator[coppice.Cluster]:
    if not long:
        pytest.skip("it needs --long")
    yield request.getfixturevalue("fleet").create(ENVIRONMENT, clock="stepped")


def assert_right_and_exact(base: coppice.Cluster, script: str, expected: str) -> None:
    group = base.fork(2)
    for result in group.exec(["sh", "-ec", script], timeout=600):
        assert (result.exit_code, result.stdout) == (0, expected), result.stderr
    digest, moment = group[0].digest(), group[0].status().moment
    assert group[1].digest() == digest
    group[0].advance(0.01)
    assert group[0].fork(1, paused=True, at=moment)[0].digest() == digest


@pytest.mark.parametrize("name", PROGRAMS)
def test_debians(base, name):
    assert_right_and_exact(base, *PROGRAMS[name])


def test_helm(base):
    tools = Path(subprocess.check_output([TOOLS], text=True).strip())
    base["m0"].upload(tools / "helm", "/usr/local/bin/helm")
    script = "helm create app >/dev/null; helm template app --set replicaCount=7 | grep replicas:"
    assert_right_and_exact(base, script, "  replicas: 7\n")


def test_numpys_wheel(base, tmp_path):
    wanted = ["--python-version=3.13", "--platform=manylinux_2_28_x86_64", "--only-binary=:all:"]
    subprocess.run(
        [sys.executable, "-m", "pip", "download", "-q", *wanted, "-d", tmp_path, "numpy"],
        check=True,
    )
    [wheel] = tmp_path.iterdir()
    base["m0"].upload(wheel, "/root/numpy.whl")
    base["m0"].exec("unzip -q numpy.whl -d /opt", timeout=600).check()
    expected = PROGRAMS["numpy"][1].replace("usr", "opt")
    assert_right_and_exact(base, f"PYTHONPATH=/opt {NUMPY}", expected)
