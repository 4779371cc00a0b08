"""Measures the wall time in which this process could get no answer about a cluster."""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

from .. import deadlines
from ..receipts import errors_ignored
from . import runtime

_LONGEST_BACKLOG_S = 10.0


class Lapses:
    """Calls `ask` until it is stopped. A gap of `shortest_s` between two answers is a lapse.

    An outage, a failover, a stalled host and a suspended client each make one. `ask` must need
    nothing of a guest, so that no guest can.
    """

    def __init__(self, ask: Callable[[], Any], every_s: float = 1, shortest_s: float = 5) -> None:
        self._every_s = every_s
        self._shortest_s = shortest_s
        self._stopped_at = math.inf
        # When the last answer came, and the seconds of all lapses before it. They change together.
        self._latest = time.monotonic(), 0.0
        self._backlog_until = -math.inf
        self._awaited_since: dict[object, float] = {}
        self._job = runtime.Job(self._keep_asking, ask)

    def stop(self) -> None:
        self._stopped_at = min(self._stopped_at, time.monotonic())

    def total_s(self) -> float:
        """Includes a lapse that is still going on."""
        answered_at, earlier_s = self._latest
        return earlier_s + self._lapse_s(answered_at)

    def backlog_s(self) -> float:
        """For how much longer what arrives may have been held up by a lapse, or 0."""
        since = min([self._latest[0], *self._awaited_since.copy().values()])
        lapse_s = min(self._lapse_s(since), _LONGEST_BACKLOG_S)
        return max(lapse_s, self._backlog_until - time.monotonic())

    @contextmanager
    def awaiting(self) -> Iterator[None]:
        """For another call that needs nothing of a guest. If it is slow, that leaves a backlog."""
        token = object()
        self._awaited_since[token] = time.monotonic()
        try:
            yield
        finally:
            self._backlog_until = time.monotonic() + self.backlog_s()
            del self._awaited_since[token]

    async def _keep_asking(self, ask: Callable[[], Any]) -> None:
        await runtime.sleep(self._every_s)
        while self._stopped_at == math.inf:
            with deadlines.replaced(None), errors_ignored():
                await ask()
                self._backlog_until = time.monotonic() + self.backlog_s()
                self._latest = time.monotonic(), self.total_s()
            await runtime.sleep(self._every_s)

    def _lapse_s(self, answered_at: float) -> float:
        gap_s = min(time.monotonic(), self._stopped_at) - answered_at
        return gap_s if gap_s >= self._shortest_s else 0.0
