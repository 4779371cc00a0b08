"""Sends the forks and commands that an asyncio program makes at once in one stream to each host.

Most of a small call's CPU time is gRPC's, and a stream pays that once for many. This lies below the
retries: each call has its own headers, timeout and answer, and fails as it would have alone.
"""

import asyncio
import functools
from collections.abc import AsyncIterator, Callable, Sequence
from dataclasses import dataclass
from typing import Any

import grpc

from .ping_timeout import TRANSFER_BYTES
from .v1 import coppice_pb2 as api

Headers = Sequence[tuple[str, str]]

# Each kind of request, with its field in an envelope and its reply.
_KINDS: dict[type, tuple[str, Any]] = {
    api.ForkRequest: ("fork", api.ForkReply),
    api.ExecRequest: ("exec", api.ExecReply),
    # After a pause, each of the others asks this first, to learn the latest revision.
    api.EnvironmentsRequest: ("environments", api.EnvironmentsReply),
}
_FEWEST = 4  # A stream costs about as much as three calls.
_MOST = 256
_MOST_BYTES = 4 * TRANSFER_BYTES  # More could hold up a ping for too long.

# The loop holds its tasks only weakly.
_deliveries: set[asyncio.Task[None]] = set()


class Failed(grpc.RpcError):
    """The end of one enclosed call, in the form of gRPC's own errors."""

    def __init__(self, code: grpc.StatusCode, details: str, trailers: Any = ()) -> None:
        super().__init__(details)
        self._code, self._details, self._trailers = code, details, trailers

    def code(self) -> grpc.StatusCode:
        return self._code

    def details(self) -> str:
        return self._details

    def trailing_metadata(self) -> Any:
        return self._trailers


@dataclass(eq=False)
class _Call:
    request: Any
    size_bytes: int
    headers: Headers
    answer: "asyncio.Future[Any]"
    """Its reply and trailers, or None if it is to go alone."""
    abandon: Callable[[], None] = lambda: None


class Envelopes:
    """Of one channel. Calls go together if they are made in one turn of the loop."""

    def __init__(self, enclose: Any) -> None:
        self._enclose = enclose
        self._unsent: list[_Call] = []

    async def send(self, request: Any, headers: Headers, timeout_s: float | None) -> Any:
        """Gives the reply and its trailers, or None if the caller is to send the request itself."""
        if type(request) not in _KINDS or (size_bytes := request.ByteSize()) >= TRANSFER_BYTES:
            return None
        loop = asyncio.get_running_loop()
        call = _Call(request, size_bytes, headers, loop.create_future())
        if not self._unsent:
            loop.call_soon(self._seal)
        self._unsent.append(call)
        timer = None if timeout_s is None else loop.call_later(timeout_s, _time_out, call)
        try:
            return await call.answer
        finally:
            if timer:
                timer.cancel()
            call.abandon()

    def _seal(self) -> None:
        calls = [each for each in self._unsent if not each.answer.done()]
        self._unsent = []
        while calls:
            count = size_bytes = 0
            while count < min(len(calls), _MOST) and size_bytes < _MOST_BYTES:
                size_bytes += calls[count].size_bytes
                count += 1
            together, calls = calls[:count], calls[count:]
            if count < _FEWEST:
                for call in together:
                    call.answer.set_result(None)
            else:
                task = asyncio.ensure_future(_Envelope(together).deliver(self._enclose))
                _deliveries.add(task)
                task.add_done_callback(_deliveries.discard)


def _time_out(call: _Call) -> None:
    if not call.answer.done():
        call.answer.set_exception(Failed(grpc.StatusCode.DEADLINE_EXCEEDED, "Deadline Exceeded"))


class _Envelope:
    def __init__(self, calls: list[_Call]) -> None:
        self._awaited = dict(enumerate(calls))
        self._held: dict[int, api.EncloseReply.Answer] = {}
        self._stream: Any = None
        first = api.EncloseRequest()
        for number, call in self._awaited.items():
            field, _ = _KINDS[type(call.request)]
            first.calls.add(headers=dict(call.headers), **{field: call.request})
            call.abandon = functools.partial(self._abandon, number)
        self._unsent: asyncio.Queue[api.EncloseRequest | None] = asyncio.Queue()
        self._unsent.put_nowait(first)

    async def deliver(self, enclose: Any) -> None:
        try:
            if self._awaited:
                self._stream = enclose(self._messages())
                async for message in self._stream:
                    for answer in message.answers:
                        if self._asks_for_a_revision(answer.call):
                            self._held[answer.call] = answer
                        else:
                            self._hand_over(answer)
                    self._release_held()
        except grpc.RpcError as error:
            # Some versions of gRPC say INTERNAL if the connection breaks during a write.
            if error.code() != grpc.StatusCode.INTERNAL:
                self._fail(Failed(error.code(), error.details(), error.trailing_metadata()))
        except Exception as error:
            self._fail(error)
        finally:
            self._fail(Failed(grpc.StatusCode.UNAVAILABLE, "its stream ended before the answer"))
            self._unsent.put_nowait(None)
            if self._stream:
                self._stream.cancel()

    async def _messages(self) -> AsyncIterator[api.EncloseRequest]:
        while (message := await self._unsent.get()) is not None:
            yield message

    def _asks_for_a_revision(self, number: int) -> bool:
        call = self._awaited.get(number)
        return call is not None and isinstance(call.request, api.EnvironmentsRequest)

    def _release_held(self) -> None:
        """Revisions are handed over together, so that the calls which follow stay together."""
        if all(each in self._held for each in self._awaited if self._asks_for_a_revision(each)):
            held, self._held = self._held, {}
            for answer in held.values():
                self._hand_over(answer)
        if not self._awaited:
            self._unsent.put_nowait(None)

    def _hand_over(self, answer: api.EncloseReply.Answer) -> None:
        call = self._awaited.get(answer.call)
        if call is None or call.answer.done():
            return
        trailers = [
            (name, value if name.endswith("-bin") else value.decode())
            for name, value in answer.trailers.items()
        ]
        if answer.code:
            [code] = [each for each in grpc.StatusCode if each.value[0] == answer.code]
            call.answer.set_exception(Failed(code, answer.message, trailers))
        else:
            _, reply_type = _KINDS[type(call.request)]
            call.answer.set_result((reply_type.FromString(answer.reply), trailers))
        del self._awaited[answer.call]

    def _fail(self, error: Exception) -> None:
        for call in self._awaited.values():
            if not call.answer.done():
                call.answer.set_exception(error)

    def _abandon(self, number: int) -> None:
        """Does nothing for a call that has had its answer."""
        if self._awaited.pop(number, None) is None:
            return
        if self._awaited:
            self._unsent.put_nowait(api.EncloseRequest(abandoned=[number]))
            self._release_held()
        elif self._stream:
            self._stream.cancel()
