"""Builds earlier commits from git's history into the user's cache.

As a program, it builds 2e434e9, or with --last the last release, and boots the environments that
the tests of upgrades need.
"""

import fcntl
import filecmp
import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest.mock import patch

from coppice.first_sends import FirstSend, FirstSends
from coppice.local import LocalFleet

COMMIT = "2e434e92fe05fa82b85f20d6eb24d19ce6b2e4c2"
MACHINE_VERSION = 2
LAST_COMMIT = "fc7e6b33"  # That of 0.2.0.
LAST_MACHINE_VERSION = 6
REPOSITORY = Path(__file__).resolve().parents[1]

_CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "coppice"
_RELEASES = Path(os.environ.get("COPPICE_CACHE") or _CACHE) / "releases"
_SOURCE = _RELEASES / COMMIT
PROGRAM = _SOURCE / "build/bin/coppice"
PRINT_PINS = _SOURCE / "build/test/print-pins"


def why_unavailable() -> str:
    """Empty if this copy of the repository has the commit."""
    command = ["git", "-C", str(REPOSITORY), "cat-file", "-e", COMMIT]
    if shutil.which("git") and subprocess.run(command, capture_output=True).returncode == 0:
        return ""
    return f"it needs a git clone whose history reaches {COMMIT}"


@contextmanager
def _source_of(commit: str) -> Iterator[Path]:
    """Nobody else builds it meanwhile."""
    source = _RELEASES / commit
    _RELEASES.mkdir(parents=True, exist_ok=True)
    with open(source.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not source.exists():
            draft = source.with_suffix(".partial")
            shutil.rmtree(draft, ignore_errors=True)
            draft.mkdir()
            archive = subprocess.check_output(["git", "-C", REPOSITORY, "archive", commit])
            subprocess.run(["tar", "-xC", draft], input=archive, check=True)
            draft.rename(source)
        yield source


def _compile(source: Path, *targets: str, preset: str = "release") -> Path:
    build = source / ("build" if preset == "release" else f"build/{preset}")
    if not (build / "build.ninja").exists():
        subprocess.run(["cmake", "--preset", preset], cwd=source, check=True)
    subprocess.run(["ninja", "-C", build, *targets], check=True)
    return build


def build_commit(commit: str, *targets: str, preset: str = "release") -> Path:
    """Returns the folder of that build."""
    whole = subprocess.check_output(["git", "-C", REPOSITORY, "rev-parse", commit], text=True)
    with _source_of(whole.strip()) as source:
        return _compile(source, *targets, preset=preset)


def _update(source: str, copy: str) -> None:
    """Gives the copy a new time only if it changes, since that is what ninja goes by."""
    if not os.path.exists(copy) or not filecmp.cmp(source, copy, shallow=False):
        shutil.copyfile(source, copy)


def build() -> None:
    """The commit's own `coppice`, and today's `print-pins` on the commit's machine."""
    with _source_of(COMMIT) as source:
        workloads = "tests/machine_versions"
        shutil.copytree(
            REPOSITORY / workloads, source / workloads, copy_function=_update, dirs_exist_ok=True
        )
        tests, line = source / "tests/CMakeLists.txt", "add_subdirectory(machine_versions)\n"
        if line not in tests.read_text():
            tests.write_text(tests.read_text() + line)
        _compile(source, "coppice", "print-pins")


def build_last() -> Path:
    """Returns the last release's `coppice`, which has its `python` beside it."""
    return build_commit(LAST_COMMIT, "coppice", "python_package") / "bin/coppice"


@contextmanager
def earlier_clients() -> Iterator[None]:
    """This process's clients send requests as that commit's did: undated, and to any build."""

    def leave_undated(_: FirstSends, first: FirstSend) -> None:
        first.revision = 2**63 - 1  # To a host, this is the same as none.

    with patch.multiple(FirstSends, has_fresh_revision=lambda _: True, date=leave_undated):
        yield


def boot() -> None:
    """`minimal` as that commit makes it, and as this one makes it for the same machine version."""
    with LocalFleet("4GiB", program=PROGRAM) as local:
        local.json("create", "minimal", "--paused")
    with LocalFleet("4GiB") as local:
        local.json("create", "minimal", "--paused", f"--machine-version={MACHINE_VERSION}")


def boot_last() -> None:
    with LocalFleet("4GiB", program=build_last()) as local:
        for arch in "riscv64", "amd64":
            local.json("create", "minimal", "--paused", f"--arch={arch}")


if __name__ == "__main__" and not why_unavailable():
    if "--last" in sys.argv:
        boot_last()
    else:
        build()
        boot()
