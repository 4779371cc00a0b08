"""Limits in wall time. One applies to every call that its thread or task makes within a block."""

import copy
import time
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from . import arguments, errors
from .v1 import coppice_pb2 as api

# How long past a deadline a client waits to hear that the work has been ended.
GRACE_S = 2.0
# Three years. gRPC takes a timeout of some centuries for one that has passed.
_LONGEST_TIMEOUT_S = 1e8


class Deadline:
    """Runs from when it is made."""

    def __init__(self, seconds: float, grace_s: float = GRACE_S) -> None:
        self.allowed_us = arguments.ticks("deadline", seconds, 10**6)
        self._seconds = arguments.seconds("deadline", seconds)
        self._grace_s = grace_s
        self._at = time.monotonic() + self._seconds

    def left_s(self) -> float:
        return self._at - time.monotonic()

    def timeout_s(self) -> float:
        """How much longer to wait for any answer."""
        return min(self.left_s() + self._grace_s, _LONGEST_TIMEOUT_S)

    def through_grace(self) -> "Deadline":
        """The same, but passing only when its grace ends."""
        later = copy.copy(self)
        later._at, later._grace_s = self._at + self._grace_s, 0
        return later

    def to_message(self) -> api.Deadline:
        spent_us = self.allowed_us - int(self.left_s() * 10**6)
        return api.Deadline(allowed_us=self.allowed_us, spent_us=max(spent_us, 0))

    def error(self, cause: str = "") -> errors.DeadlineExceeded:
        """For when no host has said what became of the work."""
        return errors.DeadlineExceeded(
            f"the deadline of {self._seconds:g} s of wall time passed{cause}. What is left of the "
            "work is being cancelled. Allow it longer, or see whether the cluster is slow, stalled "
            "or out of reach with `coppice status`."
        )


_current: ContextVar[Deadline | None] = ContextVar("deadline", default=None)


def current() -> Deadline | None:
    return _current.get()


def timeout_s() -> float | None:
    """The gRPC timeout for a call that is made now."""
    deadline = current()
    return deadline.timeout_s() if deadline else None


def check() -> None:
    """For work that the client does itself. Raises DeadlineExceeded if the time is up."""
    deadline = current()
    if deadline and deadline.left_s() <= 0:
        raise deadline.error()


@contextmanager
def limit(seconds: float | None, grace_s: float = GRACE_S) -> Iterator[None]:
    """Adds a deadline, unless there is an earlier one already.

    A call that only reads has no work for a host to end, and so needs no grace.
    """
    deadline = current()
    if seconds is not None:
        added = Deadline(seconds, grace_s)
        deadline = deadline if deadline and deadline.left_s() < added.left_s() else added
    with replaced(deadline):
        yield


@contextmanager
def replaced(deadline: Deadline | None) -> Iterator[None]:
    token = _current.set(deadline)
    try:
        yield
    finally:
        _current.reset(token)


def for_clean_up() -> Deadline:
    """What is left of the current deadline's grace, and never more than that grace."""
    left_s = timeout_s()
    return Deadline(GRACE_S if left_s is None else min(max(left_s, 0.001), GRACE_S), grace_s=0)
