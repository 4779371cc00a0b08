"""Runs pytest many times at once on too few cores, each time with another seed."""

import argparse
import os
import random
import sys

from .checks import ROOT, Check
from .parts import TESTING
from .run import run
from .timings import Timing

TIMEOUT_S = 1800


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--times", type=int, default=20)
    parser.add_argument("--jobs", type=int, required=True, help="the most runs at once")
    parser.add_argument("pytest", nargs=argparse.REMAINDER, help="pytest's arguments")
    arguments = parser.parse_args()
    if not arguments.pytest or min(arguments.times, arguments.jobs) < 1:
        parser.error("name a test, and run it at least once: make repeat CASE=tests/FILE::CASE")
    # A run with a fleet wants two or three cores, and gets one.
    cpus = sorted(os.sched_getaffinity(0))[: min(arguments.jobs, arguments.times)]
    os.sched_setaffinity(0, cpus)
    pytest = [str(TESTING / "bin/python"), "-B", "-m", "pytest", *arguments.pytest]
    checks = [
        Check(f"seed_{seed}", [*pytest, f"--seed={seed}"], timeout_s=TIMEOUT_S)
        for seed in random.sample(range(1 << 32), arguments.times)
    ]
    timings = {check.name: Timing(wall_s=0, cpu_s=0) for check in checks}
    return run(checks, timings, ROOT / "build/repeat", len(cpus))


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
