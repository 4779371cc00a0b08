"""What each host had confirmed when it last answered one connection.

If all of a fleet's folders go back in time, only its clients know of the writes that are gone. A
host that is shown the receipt for such a write refuses the call as DataLoss.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any

import grpc

from . import errors

_HEADER = "coppice-receipt"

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


class Receipts:
    def __init__(self) -> None:
        self._latest: dict[str, tuple[str, int]] = {}  # By address: a process, and its last write.

    def to_show(self, address: str) -> Headers:
        held = self._latest.get(address)
        return ((_HEADER, f"{held[0]} {held[1]}"),) if held else ()

    def note(self, address: str, trailers: Any) -> None:
        """For a call that showed the last one, and that succeeded."""
        receipt = next((value for key, value in trailers or () if key == _HEADER), None)
        if receipt is None:
            return
        process, _, revision = receipt.rpartition(" ")
        held = self._latest.get(address)
        if not held or held[0] != process or held[1] < int(revision):
            self._latest[address] = process, int(revision)

    def note_failure(self, address: str, call: grpc.RpcError) -> None:
        """A loss is told once. Any other refusal may have come before the receipt was read."""
        if call.code() == grpc.StatusCode.DATA_LOSS:
            self.note(address, call.trailing_metadata())
