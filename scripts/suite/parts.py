"""The checks that each part of the suite stands for."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from .checks import ROOT, Check, listed_in

TESTING = ROOT / "build/testing"
SANITIZERS = ["asan", "tsan"]
SANITIZED_JOBS = 6


def compiling(name: str, *command: str) -> Check:
    """It takes whatever cores the tests leave idle. One runs at a time, to bound their memory."""
    properties = {"PROCESSORS": 4, "RESOURCE_LOCK": "compiler", "FIXTURES_SETUP": [name]}
    return Check(name, ["nice", "-n19", *command], {**properties, "LABELS": ["compiling"]})


def lint(name: str, *files: str) -> Check:
    """Nothing waits for it, so with a cold cache it can use what the quiet tests leave idle."""
    check = compiling(name, "scripts/lint", *files)
    check.add("LABELS", "steady")
    return check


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
            "unit": lambda: [check for check in self._testing if not check.has("fleet")],
            "fleet": lambda: [check for check in self._testing if check.has("fleet")],
            "release": self._release,
            "sanitize": self._sanitize,
            "quick": lambda: [check for check in self._testing if not check.has("slow")],
            "smoke": self._smoke,
            "changed": self._changed,
        }

    def fixtures(self) -> list[Check]:
        """The builds share the user's cache, so the testing build boots environments for all."""
        targets = {"release": "all", **{preset: preset for preset in SANITIZERS}}
        return [check for check in self._testing if "FIXTURES_SETUP" in check.properties] + [
            compiling(f"build_{name}", "make", target, f"JOBS={self._jobs}")
            for name, target in targets.items()
        ]

    def _release(self) -> list[Check]:
        configure = ["cmake", "--preset", "release"]
        subprocess.run(configure, cwd=ROOT, stdout=subprocess.DEVNULL, check=True)
        checks = listed_in(ROOT / "build", "--label-regex", "^release$")
        for check in checks:
            check.name = f"release.{check.name}"
            check.add("FIXTURES_REQUIRED", "build_release")
        return [check for check in checks if "FIXTURES_SETUP" not in check.properties]

    def _sanitize(self) -> list[Check]:
        """CTest lists no command for a program that is yet to be built, so each is one check."""
        jobs = min(self._jobs, SANITIZED_JOBS)
        ctest = ["ctest", "--output-on-failure", "--no-tests=error", f"-j{jobs}"]
        return [
            Check(
                f"{preset}_tests",
                [*ctest, "--test-dir", f"build/{preset}", "--label-regex", "sanitized"],
                {"PROCESSORS": jobs, "FIXTURES_REQUIRED": [f"build_{preset}"]},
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
                {"PROCESSORS": 2, "FIXTURES_REQUIRED": ["minimal"]},
            )
            for case in lines
            if case and not case.startswith("#")
        ]

    def _changed(self) -> list[Check]:
        files = changed_files()
        stems = {Path(file).stem for file in files}
        tests = [check for check in self._testing if check.name in stems]
        return [lint("lint_changed", *files), *tests] if files else []
