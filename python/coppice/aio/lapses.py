"""Measures the wall time in which this process could get no answer about a cluster."""

import math
import time
from collections.abc import Callable
from typing import Any

from .. import deadlines
from ..receipts import errors_ignored
from . import runtime

_ASK_EVERY_S = 1.0
_SHORTEST_LAPSE_S = 5.0


class Lapses:
    """Calls `ask` until it is stopped. A gap of five seconds between two answers is a lapse.

    An outage, a failover, a stalled host and a suspended client each make one. `ask` must need
    nothing of a guest, so that no guest can.
    """

    def __init__(self, ask: Callable[[], Any]) -> None:
        self._stopped_at = math.inf
        # When the last answer came, and the seconds of all lapses before it. They change together.
        self._latest = time.monotonic(), 0.0
        self._job = runtime.Job(self._keep_asking, ask)

    def stop(self) -> None:
        self._stopped_at = min(self._stopped_at, time.monotonic())

    def total_s(self) -> float:
        """Includes a lapse that is still going on."""
        answered_at, earlier_s = self._latest
        return earlier_s + self._lapse_s(answered_at)

    async def _keep_asking(self, ask: Callable[[], Any]) -> None:
        await runtime.sleep(_ASK_EVERY_S)
        while self._stopped_at == math.inf:
            with deadlines.replaced(None), errors_ignored():
                await ask()
                self._latest = time.monotonic(), self.total_s()
            await runtime.sleep(_ASK_EVERY_S)

    def _lapse_s(self, answered_at: float) -> float:
        gap_s = min(time.monotonic(), self._stopped_at) - answered_at
        return gap_s if gap_s >= _SHORTEST_LAPSE_S else 0.0
