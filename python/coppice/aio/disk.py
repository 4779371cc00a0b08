"""Faults of a machine's data disks."""

from __future__ import annotations

from typing import Any

from .. import arguments
from ..v1 import coppice_pb2 as api
from .connection import Connection


class Disk:
    """One of a machine's `disks`, from `Machine.disk`.

    Its guest can neither see nor undo its faults. They outlast a reboot, and forks inherit them.
    """

    def __init__(
        self, connection: Connection, cluster: api.Cluster, machine: str, name: str
    ) -> None:
        self._connection = connection
        self._cluster = cluster
        self._machine = machine
        self._name = name

    async def fail(self, *, reads: float | None = None, writes: float | None = None) -> None:
        """Answers these fractions of its requests with an error. With neither, all fail.

        This replaces any earlier fractions. Siblings fail the same requests, unless reseeded.
        """
        if reads is None and writes is None:
            reads = writes = 1
        await self._inject(failures=api.Fault.Disk.Failures(reads=reads or 0, writes=writes or 0))

    async def slow(self, *, seconds: float) -> None:
        """Has each request take from once to twice this long. This replaces any earlier delay."""
        await self._inject(delay_ns=arguments.ticks("the delay", seconds, 10**9, zero_ok=True))

    async def fill(self, *, leaving_bytes: int = 0) -> None:
        """Has it store only so much more, like a thin volume whose pool is running out.

        Writes to its empty blocks then fail with an I/O error, though `df` shows free space.
        Blocks that hold data can be rewritten, and `fstrim` gives back the room of deleted files.
        """
        await self._inject(
            room_bytes=arguments.whole("leaving_bytes", leaving_bytes, 0, 2**63 - 1)
        )

    async def heal(self) -> None:
        """Undoes `fail`, `slow` and `fill`. A file system that met errors may need a new mount."""
        await self._inject(heal=True)

    async def _inject(self, **change: Any) -> None:
        disk = api.Fault.Disk(machine=self._machine, name=self._name, **change)
        request = api.InjectRequest(
            request_id=arguments.request_id(),
            clusters=[self._cluster.id],
            fault=api.Fault(disk=disk),
        )
        await self._connection.call("Inject", request, api.InjectReply, [self._cluster])
