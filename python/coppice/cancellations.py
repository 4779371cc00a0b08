"""What a client keeps so that it can cancel its requests."""

import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from . import errors
from .v1 import coppice_pb2 as api

# By then a host has killed the work as abandoned, or has been down for so long that it soon will.
_KEPT_S = 600.0


class PendingCancellations:
    """One that cannot be delivered at once goes ahead of the next call about its cluster."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._by_request: dict[str, tuple[set[str], int, float]] = {}

    def add(self, request_id: str, clusters: Iterable[api.Cluster], allowed_us: int) -> None:
        now = time.monotonic()
        with self._lock:
            self._by_request = {
                id: entry for id, entry in self._by_request.items() if now - entry[2] < _KEPT_S
            }
            ids, _, _ = self._by_request.setdefault(request_id, (set(), allowed_us, now))
            ids.update(each.id for each in clusters)

    def about(self, clusters: Iterable[api.Cluster]) -> list[api.CancelRequest]:
        """The requests that deliver those of these clusters."""
        if not self._by_request:
            return []
        wanted = {each.id for each in clusters}
        with self._lock:
            return [
                api.CancelRequest(cancelled_request_id=id, clusters=ids & wanted, allowed_us=us)
                for id, (ids, us, _) in self._by_request.items()
                if ids & wanted
            ]

    def remove(self, delivered: api.CancelRequest) -> None:
        with self._lock:
            if entry := self._by_request.get(delivered.cancelled_request_id):
                entry[0].difference_update(delivered.clusters)
                if not entry[0]:
                    del self._by_request[delivered.cancelled_request_id]


class Interrupted(errors.Cancelled):
    """A scope's cancellation ended a call that was under way. It is undone, as after Ctrl-C."""


def calls_for_undo(error: BaseException) -> bool:
    """Whether a `fork` or `create` that it ends must prune what it may have made."""
    return isinstance(error, Interrupted) or errors.is_interruption(error)


class CancelScope:
    """Lets another thread end the work of the blocking calls that are made within `applied`."""

    def __init__(self) -> None:
        self.cancelled = False
        self._lock = threading.Lock()
        self._ways_to_cancel: set[Callable[[], object]] = set()

    @contextmanager
    def applied(self) -> Iterator[None]:
        token = _scope.set(self)
        try:
            yield
        finally:
            _scope.reset(token)

    def cancel(self) -> None:
        with self._lock:
            self.cancelled = True
            ways = list(self._ways_to_cancel)
        for cancel in ways:
            cancel()


_scope: ContextVar[CancelScope | None] = ContextVar("scope", default=None)


def has_scope() -> bool:
    return _scope.get() is not None


def is_cancelled() -> bool:
    """Whether there is a current scope, and it has been cancelled."""
    scope = _scope.get()
    return scope is not None and scope.cancelled


@contextmanager
def in_scope(cancel: Callable[[], object]) -> Iterator[None]:
    """Has the current scope, if there is one, call `cancel` if it is cancelled during the block."""
    scope = _scope.get() or CancelScope()
    with scope._lock:
        if scope.cancelled:
            raise errors.Error("the call was cancelled")
        scope._ways_to_cancel.add(cancel)
    try:
        yield
    finally:
        with scope._lock:
            scope._ways_to_cancel.remove(cancel)
