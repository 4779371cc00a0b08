"""Keeps the fleet's failures apart from the policy's, for frameworks that drive a sandbox."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from .. import errors
from ..blocking import Cluster
from ..blocking.lapses import Lapses
from ..rl import endings
from ..rl.aio import in_thread

Value = TypeVar("Value")

_NO_TIME = endings.LostTime(0, 0)
_SLOW_SHARE = 0.1


async def call(function: Callable[[], Value]) -> Value:
    """Makes a blocking call. A `coppice.Error` that it still raises is the policy's doing."""
    with endings.marking_fleet_failures():
        return await in_thread(function)


class _Reading(NamedTuple):
    cluster_id: str
    wall_s: float
    guest_s: float
    cpu_s: float


class Attempt:
    """What has gone wrong for an agent on one cluster, through no fault of its own.

    An agent or its framework may swallow an error, so a failure is kept, and raised at each later
    call and by `check`. Until `close`, it also measures the wall time that the fleet loses.
    `at_work` gives the cluster that is computing for the agent, if that can be another.
    """

    def __init__(
        self, cluster: Cluster, at_work: Callable[[], Cluster | None] | None = None
    ) -> None:
        self._at_work = at_work or (lambda: cluster)
        self.failure: Exception | None = None
        self._cluster = cluster
        self._is_closed = False
        self._calls_under_way = 0
        self._reading: _Reading | None = None  # The last, if the cluster was meant to be running.
        self._starved_s = 0.0
        self._was_slow = False  # A wait may turn out to be the agent's only once it has ended.
        self._own_waits_s: dict[int, float] = {}
        self._lapses = Lapses(self._take_reading)

    async def call(self, function: Callable[[], Value]) -> Value:
        self.check()
        self._calls_under_way += 1
        lost_before_s = self._lapses.total_s()
        try:
            return await call(lambda: self._then_check_outside(function))
        except endings.FleetFailure as failure:
            self.failure = failure
            raise
        except asyncio.CancelledError:
            # As by a limit of the agent's own, of which we know nothing.
            if (lost_s := self._lapses.total_s() - lost_before_s) > 0:
                self.failure = self.failure or endings.FleetFailure(
                    f"the agent gave up a call, for {lost_s:.0f} s of which the fleet was out of "
                    "reach"
                )
            raise
        finally:
            self._calls_under_way -= 1

    def _then_check_outside(self, function: Callable[[], Value]) -> Value:
        """Only a command is told of a server's failure, and only if its caller waits for it."""
        try:
            value = function()
        except errors.Error as error:
            if endings.is_policys_doing(error):
                self._cluster.status()._check_outside()
            raise
        self._cluster.status()._check_outside()
        return value

    def check(self) -> None:
        if self.failure:
            raise self.failure

    def check_timeout(self, allowed_s: float, lost_before: endings.LostTime = _NO_TIME) -> None:
        """For when a limit on wall time has passed. It is a failure if the fleet used it up."""
        try:
            endings.require_time_was_policys(allowed_s, self.lost_time().since(lost_before))
            if not self._is_closed:  # A timeout may still be on its way up when the cluster goes.
                with endings.marking_fleet_failures():
                    self._cluster.status()._check_outside()
        except endings.FleetFailure as failure:
            self.failure = failure
            raise

    def lost_time(self) -> endings.LostTime:
        return endings.LostTime(self._lapses.total_s(), self._starved_s)

    def served_s(self) -> float:
        """A wall clock that stands still while the cluster waits for a core."""
        return time.monotonic() - self._starved_s

    def close(self) -> None:
        self._is_closed = True
        self._lapses.stop()

    def _take_reading(self) -> None:
        """An idle guest keeps up with the wall, and a busy one has a core. The rest is lost."""
        at_work, last = self._at_work(), self._reading
        id = (cluster := at_work or self._cluster).id
        try:
            status = cluster.status()
        except errors.ClusterNotFound:
            if cluster is self._cluster and id == cluster.id:
                raise
            return  # A look has ended, or the episode has moved on.
        cpu_s = status.activity.account.cpu_seconds
        now = _Reading(id, time.monotonic(), status.moment.seconds, cpu_s)
        is_running = at_work and (cluster.clock == "live" or self._calls_under_way)
        self._reading = now if is_running else None
        if last and self._reading and last.cluster_id == id:
            served_s = max(now.guest_s - last.guest_s, now.cpu_s - last.cpu_s)
            lost_s = max(now.wall_s - last.wall_s - served_s, 0)
            self._starved_s += lost_s
            if self._was_slow or lost_s > _SLOW_SHARE * (now.wall_s - last.wall_s):
                self._starved_s -= min(self._take_own_waits_s(cluster), self._starved_s)
            self._was_slow = lost_s > _SLOW_SHARE * (now.wall_s - last.wall_s)

    def _take_own_waits_s(self, cluster: Cluster) -> float:
        """How much longer its clock has stood for the agent's model, or for a broken address.

        An agent chooses both, so it could otherwise make its timeout look like the fleet's doing.
        """
        waits: dict[int, float] = {}  # By instant, since those of one instant overlap.
        for each in cluster.requests():
            if each.outcome == "served" or each.status >= 400 or each.method == "POST":
                waits[each.instant_ns] = max(each.waited, waits.get(each.instant_ns, 0))
        before, self._own_waits_s = self._own_waits_s, waits
        return sum(max(wait_s - before.get(instant, 0), 0) for instant, wait_s in waits.items())
