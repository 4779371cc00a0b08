"""The client as pip installs it from a git URL: with a recent grpcio and protobuf."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from outages import paused

from coppice.local import BUILD, PROGRAM, LocalFleet

ROOT = Path(__file__).parents[1]
PIP = [sys.executable, "-m", "pip", "--quiet"]

DESCRIBE = """
import coppice, coppice.aio, coppice.rl, importlib.metadata
print(coppice.__file__, importlib.metadata.version("coppice-client"))
"""

OUTLAST_A_FROZEN_HOST = """
import sys, coppice
cluster = coppice.connect(sys.argv[1]).create("minimal", clock="stepped", host="h1")
print(cluster["m0"].exec("hostname").stdout, end="", flush=True)
input()
print(cluster["m1"].exec("hostname", deadline=50).stdout, end="")
"""

# gRPC's own limit on an unanswered ping is a minute.
GIVE_UP_ON_A_FROZEN_HOST = """
import sys, coppice
cluster = coppice.connect(sys.argv[1], patience=10).get(sys.argv[2])
print("connected", flush=True)
input()
try:
    cluster["m0"].exec("true", deadline=50)
except coppice.Error as error:
    print(type(error).__name__)
"""


@pytest.fixture(scope="module")
def installed(tmp_path_factory) -> Path:
    """A folder with the client and all that it needs."""
    scratch = tmp_path_factory.mktemp("pip")
    reached = subprocess.run([*PIP, "download", "--no-deps", "wheel"], cwd=scratch)
    if reached.returncode != 0:
        pytest.skip("pip's index is out of reach")
    checkout = scratch / "checkout"
    shutil.copytree(ROOT, checkout, symlinks=True, ignore=shutil.ignore_patterns("build", ".*"))
    git = ["git", "-C", checkout, "-c", "user.name=test", "-c", "user.email=test@example.com"]
    for words in ["init", "-q"], ["add", "."], ["commit", "-qm", "All"]:
        subprocess.run([*git, *words], check=True)
    target = scratch / "installed"
    # As a variable, the pins also hold for the tools that build it.
    env = {**os.environ, "PIP_CONSTRAINT": str(ROOT / "tests/pins/client.txt")}
    install = [*PIP, "install", f"--target={target}", f"git+file://{checkout}"]
    subprocess.run(install, env=env, check=True)
    return target


def environment(*python_path: Path) -> dict[str, str]:
    return {**os.environ, "PYTHONPATH": ":".join(map(str, python_path))}


def test_a_git_url_gives_the_client_of_this_version(installed):
    command = [sys.executable, "-S", "-c", DESCRIBE]  # Without the system's packages.
    path, version = subprocess.check_output(command, env=environment(installed), text=True).split()
    assert Path(path).is_relative_to(installed)
    assert version in subprocess.check_output([PROGRAM, "--version"], text=True).split()


def test_it_leaves_a_frozen_host(installed):
    with LocalFleet("1GiB", hosts=3, threads=1) as local:
        command = [sys.executable, "-S", "-c", OUTLAST_A_FROZEN_HOST, str(local.dir)]
        pipe = subprocess.PIPE
        env = environment(installed)
        with subprocess.Popen(command, env=env, stdin=pipe, stdout=pipe, text=True) as client:
            assert client.stdout and client.stdout.readline() == "m0\n"
            with paused(local, "h1"):
                assert client.communicate("\n")[0] == "m1\n"


def test_it_finds_a_host_frozen_when_no_other_can_say_so(installed):
    with LocalFleet("1GiB", threads=1) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", "stepped")
        command = [sys.executable, "-S", "-c", GIVE_UP_ON_A_FROZEN_HOST, str(local.dir), cluster.id]
        pipe, env = subprocess.PIPE, environment(installed)
        with subprocess.Popen(command, env=env, stdin=pipe, stdout=pipe, text=True) as client:
            assert client.stdout and client.stdout.readline() == "connected\n"
            with paused(local, "h0"):
                assert client.communicate("\n")[0] == "Unavailable\n"


def test_the_tests_of_failover_pass_with_its_grpcio(installed):
    tests = [
        "test_client_patience.py",
        "test_failover.py::test_a_host_that_was_paused_answers_nothing_old_and_rejoins",
        "test_failover.py::test_a_killed_host_loses_nothing_and_returns_on_any_disk",
        "test_lost_host.py::test_waiting_calls_leave_an_owner_that_is_cut_off_from_etcd",
        "test_slow_links.py::test_a_large_output_arrives",
        "test_slow_links.py::test_a_write_arrives",
    ]
    # These need the built package, which knows where the build's other programs are.
    env = environment(BUILD / "python", installed)
    # That case is about threads which only earlier versions of gRPC have.
    command = [sys.executable, "-B", "-m", "pytest", *tests, "-k", "not stops_no_thread"]
    subprocess.run(command, env=env, cwd=ROOT / "tests", check=True)
