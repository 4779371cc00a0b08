"""Decides how many cores each check books, which go first, and which are kept apart.

CTest starts whatever fits, so small tests keep the large ones waiting until the end. Here no check
overtakes one that lacks only cores (journal/a-faster-ci.md).

A booking is only arithmetic, except for a check that is labelled `paced`. That runs on CPUs of the
*lane*, which no other running check may use. Paced checks are quiet, so the hogs have the lane
before them.
"""

import re
from collections.abc import Sequence

from .checks import Check
from .timings import Timing

HEADROOM = 1.25  # A test's use comes in bursts, so it books more than its mean.
MOST_CORES_BY_USE = 12  # Waiting for more to come free would leave the machine idle.
UNMEASURED = Timing(wall_s=150, cpu_s=0)
UNMEASURED_CORES_PER_WORKER = 2
ONE_AT_A_TIME = {"compiling", "bulky"}  # These labels bound the use of memory and of disk.
LANE_CORES = 8
LEAST_CORES_FOR_A_LANE = 24


def cores_for(check: Check, timing: Timing) -> float:
    if {"compiling", "paced"} & {*check.labels}:
        return check.least_cores
    option = re.search(r"--numprocesses=(\d+)", " ".join(check.command))
    workers = int(option[1]) if option else 1
    if timing is UNMEASURED:
        return max(check.least_cores, UNMEASURED_CORES_PER_WORKER * workers)
    by_use = min(HEADROOM * timing.cpu_s / max(timing.wall_s, 1), MOST_CORES_BY_USE)
    return max(check.least_cores, workers, by_use)


def is_hog(check: Check) -> bool:
    return not {"quiet", "steady"} & {*check.labels}


class Schedule:
    def __init__(
        self, checks: list[Check], timings: dict[str, Timing], cores: int, cpus: Sequence[int]
    ) -> None:
        """It books `cores` of the `cpus` that the checks may run on."""
        timing = {check.name: timings.get(check.name, UNMEASURED) for check in checks}
        self._cores = cores
        self._cpus = cpus
        has_lane = min(cores, len(cpus)) >= LEAST_CORES_FOR_A_LANE
        self._lane = cpus[-LANE_CORES:] if has_lane else []
        self._booked = {c.name: min(cores, cores_for(c, timing[c.name])) for c in checks}
        # Boots and builds go first, since they take far longer when their caches are cold.
        self.waiting = sorted(checks, key=lambda c: (not c.provides, -timing[c.name].wall_s))
        self.running: list[Check] = []
        self.cpus_of: dict[str, Sequence[int]] = {}  # For each check that has started.

    def start_next(self) -> Check | None:
        """None if a check must end first."""
        ready = [check for check in self.waiting if self._is_ready(check)]
        paced = next(filter(self._is_in_lane, ready), None)
        if paced and (cpus := self._room_in_lane(paced)):
            return self._start(paced, cpus)
        check = next((each for each in ready if not self._is_in_lane(each)), None)
        if check and (cpus := self._room_beside_lane(check, lane_is_wanted=bool(paced))):
            return self._start(check, cpus)
        return None

    def _start(self, check: Check, cpus: Sequence[int]) -> Check:
        self.waiting.remove(check)
        self.running.append(check)
        self.cpus_of[check.name] = cpus
        return check

    def _is_in_lane(self, check: Check) -> bool:
        return bool(self._lane) and "paced" in check.labels

    def _room_in_lane(self, check: Check) -> Sequence[int]:
        taken = {cpu for each in self.running for cpu in self.cpus_of[each.name]}
        wanted = min(check.least_cores, LANE_CORES)
        free = [cpu for cpu in self._lane if cpu not in taken]
        return free[:wanted] if len(free) >= wanted else []

    def _room_beside_lane(self, check: Check, lane_is_wanted: bool) -> Sequence[int]:
        beside = [each for each in self.running if not self._is_in_lane(each)]
        lane_is_used = lane_is_wanted or len(beside) < len(self.running)
        cores = self._cores - LANE_CORES * lane_is_used
        if beside and sum(self._booked[each.name] for each in [check, *beside]) > cores:
            return []
        if is_hog(check) or not any(map(self._is_in_lane, self.waiting + self.running)):
            return self._cpus
        return self._cpus[:-LANE_CORES]

    def _is_ready(self, check: Check) -> bool:
        others = [each for each in self.waiting + self.running if each is not check]
        if any(fixture in check.requires for each in others for fixture in each.provides):
            return False
        if any(ONE_AT_A_TIME & {*check.labels} & {*each.labels} for each in self.running):
            return False
        return "quiet" not in check.labels or not any(map(is_hog, others))
