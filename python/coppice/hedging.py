"""Sends calls that stand in for one another to different hosts.

A host that hangs, or is cut off from etcd, holds a call for seconds before it fails. To give up on
that call sooner would be no cure, since every host may be slow. So it waits on, and another call
goes elsewhere.
"""

import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar


class Hedge:
    """Counts the calls that are under way at each host, of the blocks that have joined it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._calls: Counter[str] = Counter()  # By address.

    @contextmanager
    def joined(self) -> Iterator[None]:
        """The calls that this thread makes in the block prefer hosts that hold none of the rest."""
        token = _current.set(self)
        try:
            yield
        finally:
            _current.reset(token)

    def calls_at(self, address: str) -> int:
        with self._lock:
            return self._calls[address]

    @contextmanager
    def calling(self, address: str) -> Iterator[None]:
        with self._lock:
            self._calls[address] += 1
        try:
            yield
        finally:
            with self._lock:
                self._calls[address] -= 1


_current: ContextVar[Hedge | None] = ContextVar("hedge", default=None)


def current() -> Hedge:
    """An ordinary call has one of its own."""
    return _current.get() or Hedge()
