"""Decides how many cores each check books, which go first, and which are kept apart.

CTest starts whatever fits, so small tests keep the large ones waiting until the end. Here no check
overtakes one that lacks only cores (journal/a-faster-ci.md).
"""

import re

from .checks import Check
from .timings import Timing

# A test's use comes in bursts, so it books more than its mean.
HEADROOM = 1.25
QUIET_HEADROOM = 1.75
CORES_PER_WORKER = 2
UNMEASURED = Timing(wall_s=120, cpu_s=0)


def cores_for(check: Check, timing: Timing) -> int:
    least = check.least_cores
    if "compiling" in check.labels:
        return least
    if "pytest" in check.command and "slow" in check.labels:
        workers = re.search(r"--numprocesses=(\d+)", " ".join(check.command))
        spare = 0 if "quiet" in check.labels else 1  # Quiet tests mostly wait.
        least = max(least, spare + CORES_PER_WORKER * (int(workers[1]) if workers else 1))
        if timing is UNMEASURED:
            return least + 1
    headroom = QUIET_HEADROOM if "quiet" in check.labels else HEADROOM
    return max(least, round(headroom * timing.cpu_s / max(timing.wall_s, 1)))


def is_hog(check: Check) -> bool:
    return not {"quiet", "steady"} & {*check.labels}


class Schedule:
    def __init__(self, checks: list[Check], timings: dict[str, Timing], cores: int) -> None:
        timing = {check.name: timings.get(check.name, UNMEASURED) for check in checks}
        self._cores = cores
        self._booked = {c.name: min(cores, cores_for(c, timing[c.name])) for c in checks}
        # Boots and builds go first, since they take far longer when their caches are cold.
        self.waiting = sorted(checks, key=lambda c: (not c.provides, -timing[c.name].wall_s))
        self.running: list[Check] = []

    def start_next(self) -> Check | None:
        """None if a check must end first."""
        check = next(filter(self._is_ready, self.waiting), None)
        if not check or sum(self._booked[c.name] for c in [check, *self.running]) > self._cores:
            return None
        self.waiting.remove(check)
        self.running.append(check)
        return check

    def _is_ready(self, check: Check) -> bool:
        others = [each for each in self.waiting + self.running if each is not check]
        if any(fixture in check.requires for each in others for fixture in each.provides):
            return False
        if "compiling" in check.labels:  # One at a time, to bound their memory.
            return not any("compiling" in each.labels for each in self.running)
        return "quiet" not in check.labels or not any(map(is_hog, others))
