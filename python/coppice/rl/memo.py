"""Values by key, each computed once however many threads ask for it."""

import threading
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

from .. import deadlines, errors
from ..cancellations import is_cancelled

Value = TypeVar("Value")

_CHECK_DEADLINE_EVERY_S = 0.1


class Memo(Generic[Value]):
    """It keeps the `most` values that were used last, and gives the others to `forget`."""

    def __init__(self, most: int, forget: Callable[[Value], object] = lambda value: None) -> None:
        self._most = most
        self._forget = forget
        self._changed = threading.Condition()
        self._values: dict[Hashable, Value] = {}  # The one that was used longest ago is first.
        self._being_computed: set[Hashable] = set()

    def get(self, key: Hashable, compute: Callable[[], Value]) -> tuple[Value, bool]:
        """Gives the value, and whether another call computed it. None is not kept.

        It waits for a call that is computing the value, and takes its place if that fails.
        """
        with self._changed:
            while key in self._being_computed:
                self._changed.wait(_CHECK_DEADLINE_EVERY_S)
                deadlines.check()
                if is_cancelled():
                    raise errors.Cancelled("the call was cancelled")
            if key in self._values:
                self._values[key] = known = self._values.pop(key)
                return known, True
            self._being_computed.add(key)
        try:
            value = compute()
            if value is not None:
                with self._changed:
                    self._values[key] = value
        finally:
            with self._changed:
                self._being_computed.remove(key)
                self._changed.notify_all()
        self.trim(self._most)
        return value, False

    def put(self, key: Hashable, value: Value) -> None:
        """Takes the place of any earlier value, which is not given to `forget`."""
        with self._changed:
            if key in self._values:
                del self._values[key]
            self._values[key] = value
        self.trim(self._most)

    def trim(self, most: int) -> None:
        """Forgets all but so many."""
        with self._changed:
            oldest = list(self._values)[: max(len(self._values) - most, 0)]
            dropped = [self._values.pop(key) for key in oldest]
        for value in dropped:
            self._forget(value)
