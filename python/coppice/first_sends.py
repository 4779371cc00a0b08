"""When each request was first sent, as a revision of the fleet's journal.

Hosts remember a request for ten minutes. Every attempt carries this revision, so that a host can
tell a new request from one that it may have forgotten, however long the client stood still.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from . import errors

# An older revision is as safe, but would shorten the time in which a request can be repeated.
_FRESH_S = 10.0
_MOST_UNSETTLED = 10_000


@dataclass
class FirstSend:
    revision: int | None = None  # None until the first attempt is about to leave.
    fleet_id: str = ""  # Whose revision that is, and after which restore.
    calls: int = 0
    is_astray: bool = False  # An earlier call may have run it, or may still be on its way.
    has_lost_result: bool = False  # A reply had ResultLost for some machine, and raised nothing.


class FirstSends:
    """One connection's requests that are under way, or whose outcome was left unknown."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._open: dict[str, FirstSend] = {}
        self._unsettled: dict[str, FirstSend] = {}
        self._latest: tuple[int, float, str] | None = None

    def note_revision(self, revision: int, asked_at: float, fleet_id: str) -> None:
        """A reply may have waited long in its socket, so its age counts from its call's start.

        That is a `time.time()`, since the monotonic clock stops while a machine sleeps.
        """
        with self._lock:
            if not self._latest or not asked_at < self._latest[1] <= time.time():
                self._latest = revision, asked_at, fleet_id

    def has_fresh_revision(self) -> bool:
        latest = self._latest
        return latest is not None and abs(time.time() - latest[1]) < _FRESH_S

    def date(self, first: FirstSend) -> None:
        """Gives it the latest revision, unless it has one."""
        with self._lock:
            if first.revision is None and self._latest:
                first.revision, _, first.fleet_id = self._latest

    @contextmanager
    def of(self, request_id: str) -> Iterator[FirstSend]:
        """Calls with one id share it if they overlap, or if the earlier left the outcome open."""
        with self._lock:
            first = self._open.setdefault(request_id, self._unsettled.pop(request_id, FirstSend()))
            first.calls += 1
        is_settled = True
        try:
            yield first
        except BaseException as error:
            is_settled = isinstance(error, errors.Error) and not isinstance(
                error, errors.Unavailable | errors.DeadlineExceeded | errors.ResultLost
            )
            raise
        finally:
            with self._lock:
                first.calls -= 1
                if not first.calls:
                    del self._open[request_id]
                    if not is_settled or first.has_lost_result:
                        first.is_astray = first.revision is not None
                        self._unsettled[request_id] = first
                    if len(self._unsettled) > _MOST_UNSETTLED:
                        del self._unsettled[next(iter(self._unsettled))]
