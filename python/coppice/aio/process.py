"""A task that is running inside a machine."""

from __future__ import annotations

import signal
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any
from weakref import WeakValueDictionary

from .. import arguments, errors
from ..file_chunks import CHUNK_BYTES
from ..ping_timeout import Traffic
from ..receipts import errors_ignored
from ..v1 import coppice_pb2 as api
from ..values import Output, Result
from . import runtime, tasks
from .connection import Connection

if TYPE_CHECKING:
    from .cluster import Cluster

_END_OF_FILE = b"\x04"  # On a terminal.
_KEEP_ALIVE_EVERY_S = 8.0
_CLOSE_AGAIN_S = 0.02
_LINE_ENDS = (b"\n", b"\r", _END_OF_FILE)


@dataclass
class _Stdin:
    """What has been written to a process in one cluster. All its handles there share this."""

    lock: runtime.Lock = field(default_factory=runtime.Lock)
    offset: int = 0
    is_guessed: bool = (
        False  # It was copied from another cluster's, which may have had other input.
    )
    unfinished_write: tuple[bytes, int] | None = None  # Its data, and where that begins.
    writes: set[object] = field(default_factory=set)  # A token for each that is under way.
    is_closing: bool = False  # `wait` has begun, so no further write may.
    is_closed: bool = False
    in_mid_line: bool = False

    def correct(self, offset: int) -> None:
        if self.unfinished_write:
            data, base = self.unfinished_write
            if not base <= offset <= base + len(data):
                self.unfinished_write = None
        if offset != self.offset:
            self.offset, self.in_mid_line = offset, offset > 0  # A spare end of file does no harm.


class Process:
    """A running command. Iterating over it gives its output as it comes, until it ends.

    Input and output are counted in bytes, so none is lost or doubled when a host restarts, or when
    a call is interrupted. As a context manager, it kills the command on the way out.
    """

    def __init__(
        self, connection: Connection, cluster: api.Cluster, target: api.Target, id: int
    ) -> None:
        self._connection = connection
        self._cluster = cluster
        self._target = target
        self._id = id
        self._stdin = _Stdin()
        self._stdin_by_cluster = WeakValueDictionary({cluster.id: self._stdin})  # Twins share it.
        self._on_terminal = False
        self._receiving = runtime.Lock()
        self._stdout_offset = 0
        self._stderr_offset = 0
        self._unread_stdout = bytearray()  # Received, and not yet given to the caller.
        self._unread_stderr = bytearray()
        self._may_skip_output = False
        self._stdout_closed = False
        self._in_bulk = False  # It is a transfer, so both directions go in large pieces.
        self._end: api.TaskEnd | None = None
        self._kept_alive_at = time.monotonic()

    def twin(self, fork: Cluster) -> Process:
        """The same process in a fork that was cut while it ran, with its output from the cut on."""
        target = api.Target(cluster=fork.id, machine=self._target.machine)
        twin = Process(self._connection, fork._record, target, self._id)
        guess = replace(self._stdin, lock=runtime.Lock(), writes=set(), is_guessed=True)
        guess.is_closing = guess.is_closed = False
        twin._stdin = self._stdin_by_cluster.setdefault(fork.id, guess)
        twin._stdin_by_cluster, twin._on_terminal = self._stdin_by_cluster, self._on_terminal
        twin._may_skip_output = True
        return twin

    @property
    def stdout_closed(self) -> bool:
        """Whether all that the guest will send on a connection has been read."""
        return self._stdout_closed and not self._unread_stdout

    async def write(self, data: arguments.Data) -> None:
        """Sends to its standard input, and waits if it is far behind in reading.

        If this raises, any part of the data may have arrived. Repeating the call sends the rest.
        Until then, other data is refused, since it would follow an unknown part.
        """
        if not (data := arguments.to_bytes(data)):
            return
        token = object()
        try:
            self._stdin.writes.add(token)
            self._refuse_input_if(self._stdin.is_closing)
            async with self._stdin.lock:
                await self._find_end_of_input()
                await self._write(data)
        finally:
            self._stdin.writes.discard(token)

    async def close_stdin(self) -> None:
        """Has it see the end of its input."""
        async with self._stdin.lock:
            await self._find_end_of_input()
            # In the middle of a line, a terminal's first end of file only ends the line.
            last = _END_OF_FILE if self._on_terminal and self._stdin.in_mid_line else b""
            self._stdin.is_closed = True
            await self._send(stdin_offset=self._stdin.offset, stdin=last, close_stdin=True)

    async def kill(self, signal: int = signal.SIGKILL) -> None:
        """Sends it a signal, unless it has ended."""
        if self._end is None:
            await self._send(signal=arguments.whole("a signal", signal, 0, 64))

    async def resize(self, rows: int, columns: int) -> None:
        """Changes the size of its terminal."""
        rows, columns = arguments.terminal_size(rows, columns)
        await self._send(rows=rows, columns=columns)

    async def read(self) -> Output | None:
        """Waits for more output. None means that it has ended, and all has been read."""
        async with self._receiving:
            if not (self._unread_stdout or self._unread_stderr or await self._receive()):
                return None
            return self._take_unread()

    async def __aiter__(self) -> AsyncIterator[Output]:
        while output := await self.read():
            yield output

    async def lines(self) -> AsyncIterator[str]:
        """Its standard output, line by line and without the line ends. Its stderr is dropped."""
        while (line := await self._read_line()) is not None:
            yield line

    async def wait(self) -> Result:
        """Closes its input and waits for its end. The result has the output not yet read."""
        async with self._closing_input():
            while True:
                async with self._receiving:
                    if not await self._receive():
                        assert self._end is not None
                        return tasks.to_result(self._target, self._end, *self._take_unread())

    async def __aenter__(self) -> Process:
        return self

    @runtime.shielded()
    async def __aexit__(self, *_: object) -> None:
        with suppress(errors.NotFound, errors.Paused):
            await self.kill()

    @asynccontextmanager
    async def _closing_input(self) -> AsyncIterator[None]:
        """Closes it before the block, or else behind writes that may need the block to read."""
        is_wanted = True

        async def close_behind_writes() -> None:
            while is_wanted:
                with errors_ignored():  # The calls for output tell of a failure that lasts.
                    if not self._stdin.writes:
                        return await self.close_stdin()
                await runtime.sleep(_CLOSE_AGAIN_S)

        self._stdin.is_closing = True
        try:
            if self._stdin.writes:
                runtime.Job(close_behind_writes)
            elif self._end is None:
                await self.close_stdin()
            yield
        finally:
            is_wanted = False

    def _refuse_input_if(self, is_closed: bool) -> None:
        if is_closed and self._end is None:
            raise errors.InvalidRequest("its input has been closed, by `close_stdin` or `wait`")

    async def _find_end_of_input(self) -> None:
        """A host takes bytes before that end for a retry, and drops them."""
        if self._stdin.is_guessed:
            if (reply := await self._send()).HasField("stdin_bytes"):
                self._stdin.correct(reply.stdin_bytes)
            self._stdin.is_guessed = False

    async def _write(self, data: bytes) -> None:
        self._refuse_input_if(self._stdin.is_closed)
        begun, base = self._stdin.unfinished_write or (data, self._stdin.offset)
        if begun != data:
            raise errors.InvalidRequest(
                "an earlier write raised, and only a part of it may have arrived. Repeat that "
                "write first, which sends the rest, or close the input."
            )
        self._stdin.unfinished_write = data, base
        size = 4 * CHUNK_BYTES if self._in_bulk else CHUNK_BYTES
        for start in range(self._stdin.offset - base, len(data), size):
            chunk = data[start : start + size]
            await self._send(stdin_offset=self._stdin.offset, stdin=chunk)
            self._stdin.offset += len(chunk)
        self._stdin.in_mid_line = not data.endswith(_LINE_ENDS)
        self._stdin.unfinished_write = None

    async def _renew_port(self, every_us: int) -> None:
        """For an exposed port's listener. See api.SendRequest.renew_port."""
        request = api.SendRequest(
            target=self._target, task_id=self._id, renew_port=True, renew_every_us=every_us
        )
        await self._connection.call("Send", request, api.SendReply, [self._cluster])

    async def _keep_alive(self) -> None:
        """A host kills an attached task whose client has made no call for a while."""
        if self._end is None and time.monotonic() - self._kept_alive_at >= _KEEP_ALIVE_EVERY_S:
            with suppress(errors.NotFound):  # The next call for output will tell.
                await self._send("keep-alive")
            self._kept_alive_at = time.monotonic()

    @contextmanager
    def _kept_alive(self) -> Iterator[None]:
        """A piece may be on its way for so long that the host would take this client for dead."""
        is_sending = True

        async def keep_calling() -> None:
            with errors_ignored():  # The transfer's own calls will tell.
                while is_sending:
                    await self._keep_alive()
                    await runtime.sleep(0.1)

        runtime.Job(keep_calling)
        try:
            yield
        finally:
            is_sending = False

    async def _receive(self) -> bool:
        """Waits for news, and adds any output to what is unread. False means that it has ended."""
        while self._end is None:
            request = api.ReceiveRequest(
                target=self._target,
                task_id=self._id,
                stdout_offset=self._stdout_offset,
                stderr_offset=self._stderr_offset,
                stdout_closed=self._stdout_closed,
                in_bulk=self._in_bulk,
            )
            reply = await self._connection.call(
                "Receive", request, api.ReceiveReply, [self._cluster]
            )
            if (lost := reply.stdout_skipped + reply.stderr_skipped) and not self._may_skip_output:
                raise errors.ResultLost(f"the host no longer has {lost} bytes of the output")
            self._unread_stdout += reply.stdout
            self._unread_stderr += reply.stderr
            self._stdout_offset += reply.stdout_skipped + len(reply.stdout)
            self._stderr_offset += reply.stderr_skipped + len(reply.stderr)
            if reply.HasField("end"):
                self._end = reply.end
            self._stdout_closed = reply.stdout_closed
            if reply.stdout or reply.stderr or reply.stdout_closed != request.stdout_closed:
                self._may_skip_output = False
                return True
        if self._end.HasField("error"):
            raise errors.from_message(self._end.error)
        return False

    async def _count_output(self) -> int | None:
        """The bytes of its stdout so far, or None if it has ended. It reads and awaits none."""
        if self._end is not None:
            return None
        request = api.ReceiveRequest(
            target=self._target,
            task_id=self._id,
            stdout_offset=self._stdout_offset,
            stderr_offset=self._stderr_offset,
            stdout_closed=not self._stdout_closed,  # A host answers at once, to correct this.
        )
        reply = await self._connection.call("Receive", request, api.ReceiveReply, [self._cluster])
        count = request.stdout_offset + reply.stdout_skipped + len(reply.stdout)
        return None if reply.HasField("end") else count

    def _take_unread(self) -> Output:
        output = Output(bytes(self._unread_stdout), bytes(self._unread_stderr))
        self._unread_stdout, self._unread_stderr = bytearray(), bytearray()
        return output

    async def _read_line(self) -> str | None:
        async with self._receiving:
            searched = 0
            while (end := self._unread_stdout.find(b"\n", searched)) < 0:
                searched = len(self._unread_stdout)
                self._unread_stderr.clear()
                if not await self._receive():
                    return self._take_unread().stdout.decode(errors="replace") or None
            line = self._unread_stdout[:end]
            del self._unread_stdout[: end + 1]
            if self._on_terminal:
                line = line.removesuffix(b"\r")
            return line.decode(errors="replace")

    async def _send(self, traffic: Traffic = "usual", **fields: Any) -> api.SendReply:
        request = api.SendRequest(
            request_id=arguments.request_id(), target=self._target, task_id=self._id, **fields
        )
        return await self._connection.call("Send", request, api.SendReply, [self._cluster], traffic)
