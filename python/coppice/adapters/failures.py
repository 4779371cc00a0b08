"""Keeps the fleet's failures apart from the policy's, for frameworks that drive a sandbox."""

import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from ..blocking import Cluster
from ..blocking.lapses import Lapses
from ..rl import endings
from ..rl.aio import in_thread

Value = TypeVar("Value")

_NO_TIME = endings.LostTime(0, 0)


async def call(function: Callable[[], Value]) -> Value:
    """Makes a blocking call. A `coppice.Error` that it still raises is the policy's doing."""
    with endings.marking_fleet_failures():
        return await in_thread(function)


class _Reading(NamedTuple):
    wall_s: float
    guest_s: float
    cpu_s: float


class Attempt:
    """What has gone wrong for an agent on one cluster, through no fault of its own.

    An agent or its framework may swallow an error, so a failure is kept, and raised at each later
    call and by `check`. Until `close`, it also measures the wall time that the fleet loses.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.failure: Exception | None = None
        self._cluster = cluster
        self._calls_under_way = 0
        self._reading: _Reading | None = None  # The last, if the cluster was meant to be running.
        self._starved_s = 0.0
        self._lapses = Lapses(self._take_reading)

    async def call(self, function: Callable[[], Value]) -> Value:
        self.check()
        self._calls_under_way += 1
        try:
            return await call(function)
        except endings.FleetFailure as failure:
            self.failure = failure
            raise
        finally:
            self._calls_under_way -= 1

    def check(self) -> None:
        if self.failure:
            raise self.failure

    def check_timeout(self, allowed_s: float, lost_before: endings.LostTime = _NO_TIME) -> None:
        """For when a limit on wall time has passed. It is a failure if the fleet used it up."""
        try:
            endings.require_time_was_policys(allowed_s, self.lost_time().since(lost_before))
        except endings.FleetFailure as failure:
            self.failure = failure
            raise

    def lost_time(self) -> endings.LostTime:
        return endings.LostTime(self._lapses.total_s(), self._starved_s)

    def served_s(self) -> float:
        """A wall clock that stands still while the cluster waits for a core."""
        return time.monotonic() - self._starved_s

    def close(self) -> None:
        self._lapses.stop()

    def _take_reading(self) -> None:
        """An idle guest keeps up with the wall, and a busy one has a core. The rest is lost."""
        status, last = self._cluster.status(), self._reading
        now = _Reading(time.monotonic(), status.moment.seconds, status.activity.account.cpu_seconds)
        self._reading = now if self._cluster.clock == "live" or self._calls_under_way else None
        if last and self._reading:
            served_s = max(now.guest_s - last.guest_s, now.cpu_s - last.cpu_s)
            self._starved_s += max(now.wall_s - last.wall_s - served_s, 0)
