"""The latest write that the fleet has confirmed to one connection.

If all of a fleet's folders go back in time, only its clients know of the writes that are gone. A
host that is shown the receipt for such a write refuses the call as DataLoss.
"""

import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any

import grpc

from . import errors

_RECEIPT = "coppice-receipt"
_PROCESS = "coppice-process"

Headers = tuple[tuple[str, str], ...]

is_heard = ContextVar("is_heard", default=True)


@contextmanager
def unheard() -> Iterator[None]:
    """For calls whose errors may never reach the program. They show no receipt."""
    token = is_heard.set(False)
    try:
        yield
    finally:
        with suppress(ValueError):  # An abandoned coroutine is closed in another context.
            is_heard.reset(token)


@contextmanager
def errors_ignored() -> Iterator[None]:
    with unheard(), suppress(errors.Error):
        yield


def _revision_of(receipt: str) -> int:
    return int(receipt.rpartition(" ")[2] or 0)


class Receipts:
    """The journal is one sequence, so a fleet that has the latest write has all before it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._latest = ""
        self._accepted_by: dict[str, str] = {}  # By address: a process, which need not check again.

    def to_show(self, address: str) -> Headers:
        with self._lock:
            if not self._latest:
                return ()
            process = self._accepted_by.get(address)
            return (_RECEIPT, self._latest), *(((_PROCESS, process),) if process else ())

    def note(self, address: str, trailers: Any, replaces: bool = False) -> None:
        """For a call that showed the last one, and that succeeded."""
        values = {key: value for key, value in trailers or ()}
        if (receipt := values.get(_RECEIPT)) is None:
            return
        with self._lock:
            self._accepted_by[address] = values.get(_PROCESS, "")
            if replaces or _revision_of(receipt) > _revision_of(self._latest):
                self._latest = receipt

    def note_failure(self, address: str, call: grpc.RpcError) -> None:
        """A loss is told once. Any other refusal may have come before the receipt was read."""
        if call.code() == grpc.StatusCode.DATA_LOSS and errors.is_told_once(errors.from_call(call)):
            self.note(address, call.trailing_metadata(), replaces=True)
