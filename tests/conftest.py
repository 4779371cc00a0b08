"""Fixtures for the end-to-end tests.

Run one file with `build/testing/bin/python -m pytest tests/FILE`, or on the release with
`build/bin/python`.
"""

import os
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

import coppice
from coppice.local import PROGRAM, LocalFleet

pytest.register_assert_rewrite("command", "echo_server", "probe", "waiting")
pytest_plugins = ["extras", "registry", "seeds"]
FAILED = pytest.StashKey[bool]()
NEEDED_HOOKS = pytest.StashKey[bool]()
NO_HOOKS = "it needs a planted bug or a fault point, and the release has none"


def pytest_addoption(parser):
    parser.addoption("--long", action="store_true", help="run each test's long form")


def pytest_configure():
    # Tests freeze hosts, narrow their links and crowd the machine, and then count on where clusters
    # go. Those that are about sick hosts turn this on again.
    os.environ.setdefault("COPPICE_CHECKUPS", "off")
    if b"COPPICE_PLANT" not in PROGRAM.read_bytes():
        sys.addaudithook(skip_if_hooks_are_needed)


def skip_if_hooks_are_needed(event: str, arguments: tuple) -> None:
    """The release ignores planted bugs and fault points, so a test that sets one is skipped."""
    if event == "subprocess.Popen" and (env := arguments[3]):
        if any(map(env.get, ["COPPICE_PLANT", "COPPICE_CRASH_AT", "COPPICE_TIMINGS"])):
            pytest.skip(NO_HOOKS)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    """Shows the end of the hosts' logs beside a failure, since their folder will be removed."""
    report = (yield).get_result()
    item.stash[FAILED] = item.stash.get(FAILED, False) or report.failed
    item.stash[NEEDED_HOOKS] = report.skipped and NO_HOOKS in str(report.longrepr)
    if report.failed and (local := getattr(item, "funcargs", {}).get("local")):
        for log in sorted(local.dir.glob("logs/h*.log")):
            lines = log.read_text(errors="replace").splitlines()
            report.sections.append((log.name, "\n".join(lines[-40:])))


@pytest.fixture
def tmp_path(tmp_path, request) -> Iterator[Path]:
    """Kept only after a failure, since an export is over a gigabyte."""
    yield tmp_path
    if not request.node.stash[FAILED]:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def long(request) -> bool:
    return request.config.getoption("long")


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    """The processes of a fleet that a file's tests share."""
    with LocalFleet(memory="16GiB") as local:
        yield local


@pytest.fixture
def fleet(local, request) -> Iterator[coppice.Fleet]:
    """A connection to that fleet. Each test finds it empty, and must leave it sound."""
    with local.connect() as fleet, open(local.dir / "logs/h0.log", errors="replace") as log:
        log.seek(0, os.SEEK_END)
        yield fleet
        if request.node.stash[NEEDED_HOOKS]:
            local.up()  # It may have stopped the fleet, to start it again with a planted bug.
        fleet.list().prune(force=True, missing_ok=True)
        assert fleet.check().problems == []
        # A host heals after a crash of its engine, so no client would notice one.
        assert "the engine stopped" not in log.read()


@pytest.fixture
def base(fleet) -> coppice.Cluster:
    """Five running Debian machines."""
    return fleet.create("minimal")
