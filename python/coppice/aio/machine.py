"""Commands and files inside one machine."""

from __future__ import annotations

import io
import os
import stat
from pathlib import Path
from typing import BinaryIO

from .. import arguments, errors, file_chunks
from ..arguments import Command, Data, GuestPath, Strings
from ..v1 import coppice_pb2 as api
from ..values import Result
from . import tasks
from .connection import Connection
from .forward import Forward
from .process import Process

# A file up to this size travels in one call. It is then one input, so stepped siblings stay equal.
_ONE_CALL_BYTES = 16 << 20


class Machine(str):
    """One computer of a cluster. It is also its name, and will do wherever a name is wanted."""

    def __new__(cls, connection: Connection, cluster: api.Cluster, name: str) -> Machine:
        return super().__new__(cls, name)

    def __init__(self, connection: Connection, cluster: api.Cluster, name: str) -> None:
        self.name = name
        self._connection = connection
        self._cluster = cluster

    async def exec(
        self,
        cmd: Command,
        timeout: float | None = None,
        stdin: Data | None = None,
        env: Strings | None = None,
        cwd: GuestPath | None = None,
        *,
        max_output: int | None = None,
        request_id: str | None = None,
    ) -> Result:
        """Runs a command as root, and waits for it. What it leaves in the background lives on.

        A non-zero exit is a result, not an exception, and so is a timeout.

        Args:
            cmd: A string goes to `sh -c`. A list is a program and its arguments.
            timeout: Guest seconds after which it is killed.
            max_output: Bytes (16 MiB by default) beyond which it is killed, and this raises
                OutputLimit. `start` has no such limit.
            request_id: A command with an id that was used before doesn't run again.
        """
        task = arguments.command(cmd, timeout, env, cwd)
        return await self._run(task, stdin, max_output, request_id)

    async def start(
        self,
        cmd: Command,
        timeout: float | None = None,
        env: Strings | None = None,
        cwd: GuestPath | None = None,
        *,
        terminal: tuple[int, int] | None = None,
    ) -> Process:
        """Starts a command to talk to as it runs, perhaps on a terminal of (rows, columns)."""
        task = arguments.command(cmd, timeout, env, cwd)
        if terminal:
            task.command.terminal = True
            task.command.rows, task.command.columns = terminal
        return await self._start(task)

    async def write(self, path: GuestPath, data: Data, mode: int = 0o644) -> None:
        """Replaces a file, whole or not at all, and makes its folders."""
        await self._write(io.BytesIO(arguments.to_bytes(data)), os.fspath(path), mode)

    async def read(self, path: GuestPath, timeout: float | None = None) -> bytes:
        """Raises NotFound if there is no such file, or TaskFailed after `timeout` guest seconds."""
        file = io.BytesIO()
        await self._read(os.fspath(path), file, timeout)
        return file.getvalue()

    async def upload(self, local: str | os.PathLike[str], remote: GuestPath) -> None:
        """Copies a file, or all the files below a folder, into the machine."""
        root = Path(local)
        for path in sorted(filter(Path.is_file, root.rglob("*"))) if root.is_dir() else [root]:
            with open(path, "rb") as file:
                mode = stat.S_IMODE(path.stat().st_mode)
                await self._write(file, str(Path(remote, path.relative_to(root))), mode)

    async def download(self, remote: GuestPath, local: str | os.PathLike[str]) -> None:
        """Copies a file, or all the files below a folder, out of the machine."""
        remote = os.fspath(remote)
        found = await self.exec(["find", "-H", remote, "-type", "f", "-printf", r"%m %P\0"])
        if not found.ok:
            raise errors.NotFound(f"cannot download {remote}: {found.stderr.strip()}")
        for entry in found.stdout.split("\0")[:-1]:
            mode, name = entry.split(" ", 1)
            path = file_chunks.below(Path(local), name)
            path.parent.mkdir(parents=True, exist_ok=True)
            with open(path, "wb") as file:
                await self._read(str(Path(remote, name)), file)
            path.chmod(int(mode, 8) & 0o777)

    def forward(self, port: int, local_port: int = 0) -> Forward:
        """A context manager whose `.port`, on 127.0.0.1, leads to this TCP port in the machine."""
        if not 0 < port < 65536:
            raise errors.InvalidRequest(f"{port} is not a TCP port")
        return Forward(lambda: self._start(api.Task(connect_port=port)), local_port)

    async def console(self) -> str:
        """The latest output on its serial console, where the kernel reports trouble."""
        request = api.ConsoleRequest(target=self._target())
        reply = await self._connection.call("Console", request, api.ConsoleReply, [self._cluster])
        return reply.data.decode(errors="replace")

    async def _write(self, file: BinaryIO, path: str, mode: int) -> None:
        task = api.Task(write_file=api.Task.WriteFile(path=path, mode=mode))
        data = file.read(_ONE_CALL_BYTES)
        if len(data) < _ONE_CALL_BYTES:
            (await self._run(task, data)).check()
            return
        async with await self._start(task) as process:
            while data:
                await process.write(data)
                data = file.read(_ONE_CALL_BYTES)
            (await process.wait()).check()

    async def _read(self, path: str, file: BinaryIO, timeout: float | None = None) -> None:
        task = api.Task(read_file=path, timeout_ns=arguments.ticks("timeout", timeout, 10**9))
        try:
            result = await self._run(task, max_output=_ONE_CALL_BYTES)
            file.write(result.stdout_bytes)
        except errors.OutputLimit:
            async with await self._start(task) as process:
                async for output in process:
                    file.write(output.stdout)
                result = await process.wait()
        if result.timed_out:
            raise errors.TaskFailed(f"reading {path} on {self.name} took over {timeout} s")

    async def crash(self) -> None:
        """Cuts its power, until `reboot`. What it had not written to its disk is lost."""
        await self._inject(api.Fault(crash=self.name))

    async def reboot(self) -> None:
        """Cuts its power if it is on, and starts it booting. The next command waits for that."""
        await self._inject(api.Fault(reboot=self.name))

    async def _inject(self, fault: api.Fault) -> None:
        request = api.InjectRequest(
            request_id=arguments.request_id(), clusters=[self._cluster.id], fault=fault
        )
        await self._connection.call("Inject", request, api.InjectReply, [self._cluster])

    async def _run(
        self,
        task: api.Task,
        stdin: Data | None = None,
        max_output: int | None = None,
        request_id: str | None = None,
    ) -> Result:
        [result] = await tasks.run(
            self._connection, [self._cluster], self.name, task, stdin, max_output, request_id
        )
        if result.error:
            raise result.error
        return result

    async def _start(self, task: api.Task) -> Process:
        target = self._target()
        request = api.StartRequest(request_id=arguments.request_id(), target=target, task=task)
        reply = await self._connection.call("Start", request, api.StartReply, [self._cluster])
        return Process(self._connection, self._cluster, target, reply.task_id)

    def _target(self) -> api.Target:
        return api.Target(cluster=self._cluster.id, machine=self.name)

    def __eq__(self, other: object) -> bool:
        """Its twin in another cluster has the same name, but is another machine."""
        if isinstance(other, Machine) and self._cluster.id != other._cluster.id:
            return False
        return super().__eq__(other)

    def __ne__(self, other: object) -> bool:
        return not self == other

    __hash__ = str.__hash__

    def __repr__(self) -> str:
        return f"<Machine {self._cluster.id}/{self.name}>"
