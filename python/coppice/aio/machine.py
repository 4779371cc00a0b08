"""Commands and files inside one machine."""

from __future__ import annotations

import dataclasses
import io
import os
import stat
import tempfile
from collections.abc import AsyncIterator, Generator, Iterable, Sequence
from contextlib import asynccontextmanager, closing
from pathlib import Path
from typing import IO, SupportsIndex

from .. import archives, arguments, deadlines, errors, local_files
from ..arguments import Command, Data, GuestPath, Strings, User
from ..disk_reserve import DiskReserve
from ..v1 import coppice_pb2 as api
from ..values import Result
from . import pipes, runtime, tasks
from .connection import Connection
from .disk import Disk
from .expose import Exposure
from .forward import Forward
from .process import Process

# A file up to this size travels in one call, and a larger one in pieces.
_ONE_CALL_BYTES = 16 << 20
# An archive that proves too large for one call is made again, so a live cluster tries less.
_TRIAL_BYTES = 2 << 20


def _writing(path: GuestPath, mode: int, keep_mode: bool) -> api.Task:
    target = api.Task.WriteFile(path=arguments.utf8(path), mode=mode, keep_mode=keep_mode)
    return api.Task(write_file=target)


async def _work_through(steps: Generator[None, None, None]) -> None:
    with closing(steps):
        while await runtime.off_loop(lambda: archives.work_briefly(steps)):
            deadlines.check()


_TO_PART = 'To part machines, write cluster.partition(["m3"], ["m0"])'


class Machine(str):
    """One computer of a cluster. It is also its name, and will do wherever a name is wanted."""

    name: str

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
        user: User | None = None,
        max_output: int | None = None,
        deadline: float | None = None,
        request_id: str | None = None,
    ) -> Result:
        """Runs a command, and waits for it. What it leaves in the background lives on.

        A non-zero exit is a result, not an exception, and so is a timeout. If the call is
        interrupted, by Ctrl-C or by cancelling its task, the command is killed. To kill it is to
        kill every process that it has started.

        Args:
            cmd: A string goes to `sh -c`. A list is a program and its arguments.
            timeout: Guest seconds after which it is killed.
            user: Who runs it, if not root: a name, a number or "user:group". It starts in that
                user's home. A name that the machine doesn't know gives exit code 126.
            max_output: Bytes (16 MiB by default, and 192 MiB at most) beyond which it is killed,
                and this raises OutputLimit. `start` has no such limit.
            deadline: Wall seconds after which it is killed, and this raises DeadlineExceeded.
            request_id: A command with an id that was used before doesn't run again.
        """
        task = arguments.command(cmd, timeout, env, cwd, user)
        with deadlines.limit(deadline):
            return await self._run(task, stdin, max_output, request_id)

    async def start(
        self,
        cmd: Command,
        timeout: float | None = None,
        env: Strings | None = None,
        cwd: GuestPath | None = None,
        *,
        user: User | None = None,
        terminal: tuple[int, int] | None = None,
    ) -> Process:
        """Starts a command to talk to as it runs, perhaps on a terminal of (rows, columns)."""
        task = arguments.command(cmd, timeout, env, cwd, user)
        if terminal:
            task.command.terminal = True
            task.command.rows, task.command.columns = arguments.terminal_size(*terminal)
        request = api.StartRequest(request_id=arguments.request_id(), task=task)
        async with self._connection.cancelling(request.request_id, [self._cluster]):
            return await self._start(request)

    async def write(
        self,
        path: GuestPath,
        data: Data,
        mode: int | str | None = None,
        *,
        deadline: float | None = None,
    ) -> None:
        """Replaces a file, whole or not at all, and makes its folders.

        A file that exists keeps its owner, and its mode unless one is given. A new one has 0o644.
        Like every transfer, it raises DeadlineExceeded after `deadline` wall seconds.
        """
        permissions = 0o644 if mode is None else arguments.file_mode(mode)
        task = _writing(path, permissions, keep_mode=mode is None)
        with deadlines.limit(deadline):
            await self._send(task, io.BytesIO(arguments.to_bytes(data)))

    async def read(
        self,
        path: GuestPath,
        timeout: float | None = None,
        max_bytes: int | None = None,
        *,
        deadline: float | None = None,
    ) -> bytes:
        """Raises FileNotFound if there is no such file.

        A file may be a pipe or a device that never ends. This raises TaskFailed after `timeout`
        guest seconds, and OutputLimit beyond `max_bytes`.
        """
        task = arguments.reading(path, timeout)
        file = io.BytesIO()
        with deadlines.limit(deadline):
            if max_bytes is not None:
                result = await self._run(task, max_output=max_bytes)
                file.write(result.stdout_bytes)
            else:
                result = await self._stream(task, file)
        if result.timed_out:
            raise errors.TaskFailed(f"reading {path} on {self.name} took over {timeout} s")
        return file.getvalue()

    async def upload(
        self, local: str | os.PathLike[str], remote: GuestPath, *, deadline: float | None = None
    ) -> None:
        """Copies a file to this path in the machine, or all that is in a folder into this one.

        As with cp, a file that exists keeps its mode and owner. A new one has its source's mode.
        """
        with deadlines.limit(deadline):
            await self._upload(Path(local), remote)

    async def download(
        self, remote: GuestPath, local: str | os.PathLike[str], *, deadline: float | None = None
    ) -> None:
        """The reverse of `upload`. A guest is not trusted: it can write nothing outside `local`.

        Devices, pipes and links that lead out of the folder are left out, with a warning. Each file
        is replaced whole, and all are on the disk when this returns. It raises OutputLimit rather
        than leave under 1 GiB free here, or under half of what was free if that is less.
        """
        with deadlines.limit(deadline):
            await self._download(remote, Path(local))

    def forward(self, port: int | GuestPath, local_port: int = 0) -> Forward:
        """A context manager whose `.port`, on 127.0.0.1, leads to this TCP port in the machine.

        `port` may also be the path of a Unix socket there, such as "/run/docker.sock". A connection
        stays with this cluster when it is forked, and the forks see it reset. While one is open, a
        stepped cluster runs at wall pace.
        """
        task = arguments.connecting(port)
        return Forward(lambda: self._start(api.StartRequest(task=task)), local_port)

    def expose(self, port: int, to: str) -> Exposure:
        """A context manager, within which the machine's TCP `port` leads to "host:port" outside.

        This process makes each connection to `to`. What comes back is a recorded input, so neither
        a recovery nor `fork(at=)` calls out again. The machine's containers and its cluster's other
        machines reach the port too. A fork finds it closed, and its connections reset. While one is
        open, a stepped cluster runs at wall pace, and any cluster's clock stops during an outage.
        """
        port = arguments.whole("a port", port, 1, 65535)
        return Exposure(self._start, port, arguments.address(to))

    async def exchange(
        self,
        port: int | GuestPath,
        request: Data,
        timeout: float | None = None,
        *,
        max_output: int | None = None,
        deadline: float | None = None,
    ) -> Result:
        """Sends `request` to a TCP port or a Unix socket in the machine, and awaits the answer.

        The result's output is all that the server sent before it closed the connection. Unlike
        `forward`, this is a single input, so stepped siblings stay identical. The rest is as for
        `exec`.
        """
        with deadlines.limit(deadline):
            return await self._run(arguments.connecting(port, timeout), request, max_output)

    async def console(self) -> str:
        """The latest output on its serial console, where the kernel reports trouble."""
        request = api.ConsoleRequest(target=self._target())
        reply = await self._connection.call("Console", request, api.ConsoleReply, [self._cluster])
        return reply.data.decode(errors="replace")

    async def digest_disk(self, ranges: Iterable[Sequence[int]]) -> str:
        """A hash of these (offset, size) ranges of its disk, in bytes, taken from outside.

        The guest has no say in it, but what it has yet to sync is not on the disk.
        """
        request = api.DigestDiskRequest(target=self._target())
        for offset, size in ranges:
            request.ranges.add(offset_bytes=offset, size_bytes=size)
        reply = await self._connection.call(
            "DigestDisk", request, api.DigestDiskReply, [self._cluster]
        )
        return reply.digest

    async def _upload(self, source: Path, remote: GuestPath) -> None:
        mode = stat.S_IMODE(source.stat().st_mode)
        if not source.is_dir():
            with pipes.open_to_read(source) as file:
                await self._send(_writing(remote, mode, keep_mode=True), file)
            return
        folder = api.Task.WriteFolder(path=arguments.utf8(remote), mode=mode)
        with tempfile.TemporaryFile() as archive:
            await _work_through(archives.pack(source, archive))
            archive.seek(0)
            await self._send(api.Task(write_folder=folder), archive)

    async def _download(self, remote: GuestPath, target: Path) -> None:
        path = arguments.utf8(remote)
        found = await self._run(api.Task(describe_path=path))
        if not found.check().stdout:
            raise errors.FileNotFound(f"cannot download {remote}: No such file or directory")
        if found.stdout == "folder":
            with tempfile.TemporaryFile() as archive:
                scratch = DiskReserve(Path(tempfile.gettempdir()))
                packed = await self._fetch(api.Task(read_folder=path), archive, scratch)
                if len(packed.check().stderr_bytes) >= _TRIAL_BYTES:  # Some may have been dropped.
                    raise errors.TaskFailed(f"too many files changed as {remote} was downloaded")
                archive.seek(0)
                await _work_through(archives.unpack(archive, target, packed.stderr_bytes))
            return
        if target.is_dir():
            raise errors.InvalidRequest(f"{target} is a folder. Give the name for the file in it.")
        local_files.make_folders(target.parent)
        is_program = found.stdout == "program"
        stream = await pipes.open_to_write(target) if local_files.is_stream(target) else None
        with local_files.OutputFile(target, 0o700 if is_program else 0o600, stream) as output:
            reserve = None if stream else DiskReserve(target.parent)
            mode = (await self._stream(api.Task(read_file=path), output.file, reserve)).exit_code
            output.set_mode_if_new(local_files.mode_of_copy(mode, is_program))
            await runtime.off_loop(output.finish)

    @asynccontextmanager
    async def _transfer(self, task: api.Task) -> AsyncIterator[Process]:
        """Its pieces go in one direction at a time, and so enter stepped siblings alike."""
        request = api.StartRequest(request_id=arguments.request_id(), task=task, attached=True)
        async with self._connection.cancelling(request.request_id, [self._cluster]):
            process = await self._start(request)
            process._in_bulk = True
            yield process

    async def _send(self, task: api.Task, file: IO[bytes]) -> None:
        data = await pipes.read(file, _ONE_CALL_BYTES)
        if len(data) < _ONE_CALL_BYTES:
            (await self._run(task, data)).check()
            return
        async with self._transfer(task) as process:
            with process._kept_alive():
                while data:
                    await process.write(data)
                    data = await pipes.read(file, _ONE_CALL_BYTES)
            (await process.wait()).check()

    async def _fetch(self, task: api.Task, file: IO[bytes], reserve: DiskReserve) -> Result:
        """It may run the task twice, and so is not for a file, which could be a pipe."""
        stepped = self._cluster.clock == api.CLOCK_STEPPED
        try:
            result = await self._run(task, max_output=_ONE_CALL_BYTES if stepped else _TRIAL_BYTES)
        except errors.OutputLimit:
            return await self._stream(task, file, reserve)
        reserve.check(len(result.stdout_bytes))
        file.write(result.stdout_bytes)
        return result

    async def _stream(
        self, task: api.Task, file: IO[bytes], reserve: DiskReserve | None = None
    ) -> Result:
        async with self._transfer(task) as process:
            complaints = b""
            async for output in process:
                try:
                    if reserve:
                        reserve.check(len(output.stdout))
                except errors.OutputLimit:
                    await process.kill()
                    raise
                await pipes.write(file, output.stdout, process._keep_alive)
                complaints = (complaints + output.stderr)[-_TRIAL_BYTES:]
            return dataclasses.replace(await process.wait(), stderr_bytes=complaints)

    async def crash(self) -> None:
        """Cuts its power, until `reboot`. What it had not written to its disk is lost."""
        await self._inject(api.Fault(crash=self.name))

    async def reboot(self, rescue: bool = False) -> None:
        """Cuts its power if it is on, and starts it booting. The next command waits for that.

        With `rescue`, or if the boot fails, the agent starts alone: no program from the disk is
        run, `sh` is BusyBox, and `$COPPICE_RESCUE` says why.
        """
        await self._inject(api.Fault(rescue=self.name) if rescue else api.Fault(reboot=self.name))

    async def reimage(self) -> None:
        """Cuts its power, and boots it from the disk that it had when the cluster was powered on.

        That disk has the environment's packages, and nothing from its set-up. The machine keeps
        its name and address, and its data disks become as new. The next command waits for the boot.
        """
        await self._inject(api.Fault(reimage=self.name))

    async def destroy(self) -> None:
        """Cuts its power for good, and discards its disk. `reboot` and `reimage` then fail."""
        await self._inject(api.Fault(destroy=self.name))

    async def skew(self, *, days: float = 0, hours: float = 0, seconds: float = 0) -> None:
        """Moves its wall clock ahead, or back if the sum is negative. That outlasts a reboot.

        Skews add up, so the opposite skew undoes one. Monotonic clocks do not move.
        """
        by_ns = arguments.clock_shift_ns(days, hours, seconds)
        await self._inject(api.Fault(skew=api.Fault.Skew(machine=self.name, by_ns=by_ns)))

    def disk(self, name: str) -> Disk:
        """One of its `disks` in the environment, to give it a fault."""
        return Disk(self._connection, self._cluster, self.name, name)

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

    async def _start(self, request: api.StartRequest) -> Process:
        target = self._target()
        request.target.CopyFrom(target)
        request.request_id = request.request_id or arguments.request_id()
        reply = await self._connection.call("Start", request, api.StartReply, [self._cluster])
        process = Process(self._connection, self._cluster, target, reply.task_id)
        process._on_terminal = request.task.command.terminal
        return process

    def partition(self, sep: str, /) -> tuple[str, str, str]:
        """As for any text. To part machines, use `Cluster.partition`."""
        self._refuse_machines(sep, _TO_PART)
        return super().partition(sep)

    def split(self, sep: str | None = None, maxsplit: SupportsIndex = -1) -> list[str]:
        """As for any text. To part machines, use `Cluster.partition`."""
        self._refuse_machines(sep, _TO_PART)
        return super().split(sep, maxsplit)

    def join(self, texts: Iterable[str], /) -> str:
        """As for any text. To end a partition, use `Cluster.heal`."""
        self._refuse_machines(texts, "To end a partition, write cluster.heal()")
        return super().join(texts)

    def _refuse_machines(self, given: object, advice: str) -> None:
        """Some methods of a text sound like things to do to a machine, and would do nothing."""
        names = given if isinstance(given, list | tuple | set) else [given]
        if any(str(each) in self._cluster.machines for each in names):
            raise TypeError(f"a Machine is also its name, and this is a method of texts. {advice}.")

    def __deepcopy__(self, _: object) -> Machine:
        """It is a handle, so that a record which holds one can be copied."""
        return self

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
