"""Decides how many cores each check books, which go first, and which are kept apart."""

import re
from pathlib import Path
from typing import NamedTuple

from .checks import Check

# A test's use comes in bursts, so it books more than its mean.
HEADROOM = 1.25
QUIET_HEADROOM = 1.75
CORES_PER_WORKER = 2
CORES_IF_UNMEASURED = 4
# A boot or a build goes first, since it takes far longer when its cache is cold.
COST_OF_FIXTURE = 1_000_000


class Timing(NamedTuple):
    wall_s: float
    cpu_s: float


UNMEASURED = Timing(wall_s=120, cpu_s=0)


def read_timings(path: Path) -> dict[str, Timing]:
    rows = (line.split("\t") for line in path.read_text().splitlines()[1:])
    return {name: Timing(float(wall_s), float(cpu_s)) for name, wall_s, cpu_s in rows}


def write_timings(path: Path, timings: dict[str, Timing]) -> None:
    rows = (f"{name}\t{t.wall_s:.0f}\t{t.cpu_s:.0f}\n" for name, t in sorted(timings.items()))
    path.write_text("check\twall_s\tcpu_s\n" + "".join(rows))


def cores_for(check: Check, timing: Timing) -> int:
    least: int = check.properties.get("PROCESSORS", 1)
    if check.has("compiling"):
        return least
    if "pytest" in check.command and check.has("slow"):
        workers = re.search(r"--numprocesses=(\d+)", " ".join(check.command))
        least = max(least, 1 + CORES_PER_WORKER * (int(workers[1]) if workers else 1))
        if timing is UNMEASURED:
            return max(least, CORES_IF_UNMEASURED)
    headroom = QUIET_HEADROOM if check.has("quiet") else HEADROOM
    return max(least, round(headroom * timing.cpu_s / max(timing.wall_s, 1)))


def schedule(checks: list[Check], timings: dict[str, Timing]) -> None:
    hogs = [check.name for check in checks if not (check.has("quiet") or check.has("steady"))]
    for check in checks:
        timing = timings.get(check.name, UNMEASURED)
        check.properties["PROCESSORS"] = cores = cores_for(check, timing)
        is_fixture = "FIXTURES_SETUP" in check.properties
        check.properties["COST"] = COST_OF_FIXTURE if is_fixture else cores * timing.wall_s
        if check.has("quiet"):
            check.add("DEPENDS", *hogs)  # Only an order: it runs even if they fail.
