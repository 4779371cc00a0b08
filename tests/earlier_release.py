"""Builds commit 2e434e9 from git's history into the user's cache, for the tests of upgrades.

As a program, it also boots the environments that those tests need.
"""

import fcntl
import filecmp
import os
import shutil
import subprocess
from pathlib import Path

from coppice.local import LocalFleet

COMMIT = "2e434e92fe05fa82b85f20d6eb24d19ce6b2e4c2"
MACHINE_VERSION = 2
REPOSITORY = Path(__file__).resolve().parents[1]

_CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "coppice"
_SOURCE = Path(os.environ.get("COPPICE_CACHE") or _CACHE) / "releases" / COMMIT
PROGRAM = _SOURCE / "build/bin/coppice"
PRINT_PINS = _SOURCE / "build/test/print-pins"


def why_unavailable() -> str:
    """Empty if this copy of the repository has the commit."""
    command = ["git", "-C", str(REPOSITORY), "cat-file", "-e", COMMIT]
    if shutil.which("git") and subprocess.run(command, capture_output=True).returncode == 0:
        return ""
    return f"it needs a git clone whose history reaches {COMMIT}"


def _unpack() -> None:
    draft = _SOURCE.with_suffix(".partial")
    shutil.rmtree(draft, ignore_errors=True)
    draft.mkdir()
    archive = subprocess.check_output(["git", "-C", REPOSITORY, "archive", COMMIT])
    subprocess.run(["tar", "-xC", draft], input=archive, check=True)
    with open(draft / "tests/CMakeLists.txt", "a") as tests:
        tests.write("add_subdirectory(machine_versions)\n")
    draft.rename(_SOURCE)


def _update(source: str, copy: str) -> None:
    """Gives the copy a new time only if it changes, since that is what ninja goes by."""
    if not os.path.exists(copy) or not filecmp.cmp(source, copy, shallow=False):
        shutil.copyfile(source, copy)


def build() -> None:
    """The commit's own `coppice`, and today's `print-pins` on the commit's machine."""
    _SOURCE.parent.mkdir(parents=True, exist_ok=True)
    with open(_SOURCE.with_suffix(".lock"), "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not _SOURCE.exists():
            _unpack()
        workloads = "tests/machine_versions"
        shutil.copytree(
            REPOSITORY / workloads, _SOURCE / workloads, copy_function=_update, dirs_exist_ok=True
        )
        if not (_SOURCE / "build/build.ninja").exists():
            subprocess.run(["cmake", "--preset", "release"], cwd=_SOURCE, check=True)
        subprocess.run(["ninja", "-C", _SOURCE / "build", "coppice", "print-pins"], check=True)


def boot() -> None:
    """`minimal` as that commit makes it, and as this one makes it for the same machine version."""
    with LocalFleet("4GiB", program=PROGRAM) as local:
        local.json("create", "minimal", "--paused")
    with LocalFleet("4GiB") as local:
        local.json("create", "minimal", "--paused", f"--machine-version={MACHINE_VERSION}")


if __name__ == "__main__" and not why_unavailable():
    build()
    boot()
