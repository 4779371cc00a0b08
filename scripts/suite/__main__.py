import argparse
import os
import random
import re
import sys

from .checks import ROOT
from .parts import Parts
from .run import run, with_fixtures
from .timings import read_timings


def main() -> bool:
    parser = argparse.ArgumentParser(description="Runs parts of the suite, after `make testing`.")
    parser.add_argument("parts", nargs="+")
    parser.add_argument("--jobs", type=int, required=True, help="the cores to book")
    parser.add_argument("--only", default="", help="the checks whose names match this expression")
    arguments = parser.parse_args()
    parts = Parts(arguments.jobs)
    if not set(arguments.parts) <= set(parts.by_name):
        parser.error(f"the parts are {', '.join(parts.by_name)}")
    checks = [check for name in arguments.parts for check in parts.by_name[name]()]
    if not (wanted := [check for check in checks if re.search(arguments.only, check.name)]):
        parser.error(f"no check's name matches {arguments.only!r}")
    timings = read_timings(ROOT / "tests/timings.tsv")
    checks = with_fixtures(wanted, parts.fixtures())
    seed = os.environ.setdefault("COPPICE_SEED", str(random.getrandbits(32)))
    print(f"COPPICE_SEED={seed} repeats this run's random choices.", flush=True)
    return run(checks, timings, ROOT / "build/suite", arguments.jobs)


sys.exit(0 if main() else 1)
