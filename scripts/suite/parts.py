"""The checks that each part of the suite stands for."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from .checks import ROOT, Check, listed_in

TESTING = ROOT / "build/testing"
SANITIZERS = ["asan", "tsan"]
SANITIZED_JOBS = 6
BUILD_CORES = 8
# Where Linux groups processes by session, `nice` ranks a check only within its own.
AT_LOWEST_PRIORITY = ["sh", "-c", '(echo 19 >/proc/self/autogroup) 2>&-; exec nice -n19 "$@"', "sh"]


def build(name: str, target: str, jobs: int) -> Check:
    """Tests wait for it, so it books cores. It also takes whatever the tests leave idle."""
    command = [*AT_LOWEST_PRIORITY, "make", target, f"JOBS={jobs}"]
    return Check(f"build_{name}", command, ["compiling"], BUILD_CORES, provides=[name])


def lint(name: str, *files: str) -> Check:
    """Nothing waits for it, so with a cold cache it can use what the quiet tests leave idle too."""
    return Check(name, [*AT_LOWEST_PRIORITY, "scripts/lint", *files], ["compiling", "steady"])


def changed_files() -> list[str]:
    """Since the branch left main, whether or not they are committed."""
    commands = ["diff --name-only --merge-base main", "ls-files --others --exclude-standard"]
    outputs = (subprocess.check_output(["git", *c.split()], cwd=ROOT, text=True) for c in commands)
    return [file for output in outputs for file in output.splitlines()]


class Parts:
    def __init__(self, jobs: int) -> None:
        self._jobs = jobs
        self._testing = listed_in(TESTING)
        self.by_name: dict[str, Callable[[], list[Check]]] = {
            "lint": lambda: [lint("lint")],
            "unit": lambda: [check for check in self._testing if "fleet" not in check.labels],
            "fleet": lambda: [check for check in self._testing if "fleet" in check.labels],
            "release": self._release,
            "sanitize": self._sanitize,
            "quick": lambda: [check for check in self._testing if "slow" not in check.labels],
            "smoke": self._smoke,
            "changed": self._changed,
        }

    def fixtures(self) -> list[Check]:
        """The builds share the user's cache, so the testing build boots environments for all."""
        targets = {"release": "all", **{preset: preset for preset in SANITIZERS}}
        builds = [build(name, target, self._jobs) for name, target in targets.items()]
        return builds + [check for check in self._testing if check.provides]

    def _release(self) -> list[Check]:
        configure = ["cmake", "--preset", "release"]
        subprocess.run(configure, cwd=ROOT, stdout=subprocess.DEVNULL, check=True)
        checks = listed_in(ROOT / "build", "--label-regex", "^release$")
        for check in checks:
            check.name = f"release.{check.name}"
            check.requires = [*check.requires, "release"]
        return [check for check in checks if not check.provides]

    def _sanitize(self) -> list[Check]:
        """CTest lists no command for a program that is yet to be built, so each is one check."""
        jobs = min(self._jobs, SANITIZED_JOBS)
        ctest = ["ctest", "--output-on-failure", "--no-tests=error", f"-j{jobs}"]
        return [
            Check(
                f"{preset}_tests",
                [*ctest, "--test-dir", f"build/{preset}", "--label-regex", "sanitized"],
                least_cores=jobs,
                requires=[preset],
            )
            for preset in SANITIZERS
        ]

    def _smoke(self) -> list[Check]:
        lines = (ROOT / "tests/smoke.txt").read_text().splitlines()
        pytest = [str(TESTING / "bin/python"), "-B", "-m", "pytest"]
        return [
            Check(
                f"smoke.{case.split('::')[1].split('[')[0]}",
                [*pytest, f"tests/{case}"],
                least_cores=2,
                requires=["minimal"],
            )
            for case in lines
            if case and not case.startswith("#")
        ]

    def _changed(self) -> list[Check]:
        files = changed_files()
        stems = {Path(file).stem for file in files}
        tests = [check for check in self._testing if check.name in stems]
        return [lint("lint_changed", *files), *tests] if files else []
