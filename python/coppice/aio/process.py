"""A task that is running inside a machine."""

from __future__ import annotations

import signal
from collections.abc import AsyncIterator
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from .. import arguments, errors
from ..file_chunks import CHUNK_BYTES
from ..v1 import coppice_pb2 as api
from ..values import Output, Result
from . import runtime, tasks
from .connection import Connection

if TYPE_CHECKING:
    from .cluster import Cluster


class Process:
    """A running command. Iterating over it gives its output as it comes, until it ends.

    Input and output are counted in bytes, so none is lost or doubled when a host restarts. As a
    context manager, it kills the command on the way out.
    """

    def __init__(
        self, connection: Connection, cluster: api.Cluster, target: api.Target, id: int
    ) -> None:
        self._connection = connection
        self._cluster = cluster
        self._target = target
        self._id = id
        self._sending = runtime.Lock()
        self._stdin_offset = 0
        self._receiving = runtime.Lock()
        self._stdout_offset = 0
        self._stderr_offset = 0
        self._stdout_closed = False
        self._in_bulk = False  # It is a transfer, so both directions go in large pieces.
        self._end: api.TaskEnd | None = None

    def twin(self, fork: Cluster) -> Process:
        """The same process in a fork that was cut while it ran, with its output from the cut on.

        To write to the twin, get it before writing any more to this one.
        """
        target = api.Target(cluster=fork.id, machine=self._target.machine)
        twin = Process(self._connection, fork._record, target, self._id)
        twin._stdin_offset = self._stdin_offset
        return twin

    @property
    def stdout_closed(self) -> bool:
        """Whether all that the guest will send on a connection has been read."""
        return self._stdout_closed

    async def write(self, data: arguments.Data) -> None:
        """Sends to its standard input, and waits if it is far behind in reading."""
        data = arguments.to_bytes(data)
        async with self._sending:
            size = 4 * CHUNK_BYTES if self._in_bulk else CHUNK_BYTES
            for start in range(0, len(data), size):
                chunk = data[start : start + size]
                await self._send(stdin_offset=self._stdin_offset, stdin=chunk)
                self._stdin_offset += len(chunk)

    async def close_stdin(self) -> None:
        """Has it see the end of its input."""
        async with self._sending:
            await self._send(stdin_offset=self._stdin_offset, close_stdin=True)

    async def kill(self, signal: int = signal.SIGKILL) -> None:
        """Sends it a signal, unless it has ended."""
        if self._end is None:
            await self._send(signal=int(signal))

    async def resize(self, rows: int, columns: int) -> None:
        """Changes the size of its terminal."""
        await self._send(rows=rows, columns=columns)

    async def read(self) -> Output | None:
        """Waits for more output. None means that it has ended, and all has been read."""
        async with self._receiving:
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
                self._stdout_offset += reply.stdout_skipped + len(reply.stdout)
                self._stderr_offset += reply.stderr_skipped + len(reply.stderr)
                if reply.HasField("end"):
                    self._end = reply.end
                self._stdout_closed = reply.stdout_closed
                if reply.stdout or reply.stderr or reply.stdout_closed != request.stdout_closed:
                    return Output(reply.stdout, reply.stderr)
            if self._end.HasField("error"):
                raise errors.from_message(self._end.error)
            return None

    async def __aiter__(self) -> AsyncIterator[Output]:
        while output := await self.read():
            yield output

    async def lines(self) -> AsyncIterator[str]:
        """Its standard output, line by line and without the line ends. Its stderr is dropped."""
        rest = b""
        async for output in self:
            *lines, rest = (rest + output.stdout).split(b"\n")
            for line in lines:
                yield line.decode(errors="replace")
        if rest:
            yield rest.decode(errors="replace")

    async def wait(self) -> Result:
        """Closes its input and waits for its end. The result has the output not yet read."""
        if self._end is None:
            await self.close_stdin()
        outputs = [output async for output in self]
        assert self._end is not None
        stdout = b"".join(output.stdout for output in outputs)
        stderr = b"".join(output.stderr for output in outputs)
        return tasks.to_result(self._target, self._end, stdout, stderr)

    async def __aenter__(self) -> Process:
        return self

    async def __aexit__(self, *_: object) -> None:
        with suppress(errors.NotFound, errors.Paused):
            await self.kill()

    async def _send(self, **fields: Any) -> None:
        request = api.SendRequest(
            request_id=arguments.request_id(), target=self._target, task_id=self._id, **fields
        )
        await self._connection.call("Send", request, api.SendReply, [self._cluster])
