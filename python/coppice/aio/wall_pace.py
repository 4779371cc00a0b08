"""Keeps a cluster's clock in step with this machine's, for tools that wait by this machine's.

A tool asks for a rollout, sleeps for 30 s, and asks whether it is done. A stepped cluster would
stand still during that sleep, so a job here advances it. A busy cluster may then have run only 20
of those seconds. So the second request is held until it has run all 30. Its lag then stays, and
only a further lag holds up the next request.

A tool that polls until a deadline of its own cannot be helped like that, since the deadline passes
while its request is held. It gives the cluster less time, by the lag. So the lag has a limit.
"""

from __future__ import annotations

import time
from typing import TYPE_CHECKING

from .. import errors
from . import runtime

if TYPE_CHECKING:
    from .cluster import Cluster

_LOOK_EVERY_S = 0.25
_SLACK_S = 2 * _LOOK_EVERY_S  # A smaller lag holds up no request.
_LEAST_ADVANCE_S = 0.1  # A clock that runs by itself is a little behind.
_LONGEST_ADVANCE_S = 0.5
_POLL_S = 0.02
_TLS_HANDSHAKE = b"\x16\x03"


class WallPace:
    """Within its block, guest time passes as wall time does."""

    def __init__(self, cluster: Cluster, max_lag_s: float) -> None:
        self._cluster = cluster
        self._max_lag_s = max_lag_s
        self._origin_s = 0.0  # The wall time at which the guests' clock would have been 0.
        self._reached_s = 0.0  # The wall time that the guests have caught up with.
        self._accepted_lag_s = 0.0
        self._worst_lag_s = 0.0  # That a request has met.
        self._failure: errors.Error | None = None

    async def __aenter__(self) -> WallPace:
        guest_s = (await self._cluster.status()).moment.seconds
        self._reached_s = self._looked_s = time.monotonic()
        self._origin_s = self._reached_s - guest_s
        self._is_open = True
        self._job = runtime.Job(self._keep_up)
        return self

    @runtime.shielded()
    async def __aexit__(self, kind: object, *_: object) -> None:
        self._is_open = False
        await self._job.join()
        if isinstance(kind, type) and not issubclass(kind, Exception):
            return
        # A tool's own error may be only the result of these, so they take its place.
        if self._failure:
            raise self._failure
        if self._worst_lag_s > self._max_lag_s:
            raise errors.Overloaded(
                f"cluster {self._cluster.id} fell {self._worst_lag_s:.0f} s behind this machine's "
                "clock, so a tool with a deadline may have given up on it too soon. Let it settle "
                "with `advance` first, give its host more cores, or allow a larger `max_lag`."
            )

    def note_failure(self, error: errors.Error) -> None:
        """A tool takes a connection that the fleet has lost for a fault of the guests'."""
        if not errors.is_guests_doing(error) and not isinstance(error, errors.Paused):
            self._failure = self._failure or error

    async def catch_up(self, request: bytes) -> None:
        """Waits until the guests have had the time that has passed here since the last request."""
        if request.startswith(_TLS_HANDSHAKE):  # Go gives it only 10 s, and it asks for nothing.
            return
        asked_s = time.monotonic()
        self._worst_lag_s = max(self._worst_lag_s, asked_s - self._reached_s - _SLACK_S)
        due_s = asked_s - self._accepted_lag_s - _SLACK_S
        if self._reached_s < due_s:
            while self._reached_s < due_s and not self._job.done():
                await runtime.sleep(_POLL_S)
            self._accepted_lag_s = time.monotonic() - self._reached_s
            self._worst_lag_s = max(self._worst_lag_s, self._accepted_lag_s - _SLACK_S)

    async def _keep_up(self) -> None:
        try:
            while self._is_open:
                lag_s = await self._measure_lag_s()
                if lag_s >= _LEAST_ADVANCE_S:
                    await self._advance(min(lag_s, _LONGEST_ADVANCE_S))
                if lag_s < _LONGEST_ADVANCE_S:
                    await runtime.sleep(_LOOK_EVERY_S)
        except errors.Error as error:
            self._failure = self._failure or error

    async def _measure_lag_s(self) -> float:
        last_look_s, self._looked_s = self._looked_s, time.monotonic()
        guest_s = (await self._cluster.status()).moment.seconds
        now_s = time.monotonic()
        if self._cluster.paused:
            self._origin_s = now_s - guest_s
        elif self._origin_s + guest_s > now_s + _LEAST_ADVANCE_S:
            # A command has run it flat out, and a tool may have been sleeping ever since.
            self._origin_s = last_look_s - guest_s
        self._reached_s = self._origin_s + guest_s
        self._accepted_lag_s = min(self._accepted_lag_s, max(0, now_s - self._reached_s))
        return now_s - self._reached_s

    async def _advance(self, seconds: float) -> None:
        try:
            await self._cluster.advance(seconds)
        except errors.Paused:
            return
        self._reached_s += seconds
