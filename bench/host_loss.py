"""Notices when a host dies during a benchmark, and times how soon each of its clusters answers.

Every host's health is checked several times a second, and a death is dated by the last answer. All
of a silent host's clusters are then given a command at once, by a client that was connected to it.
"""

import asyncio
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Event

import grpc
from figures import MISS, note

import coppice
from coppice.v1 import coppice_pb2 as api

CHECK_EVERY_S = 0.2
SILENT_AFTER_S = 1.0


@dataclass
class Loss:
    died: float
    """The Unix time of the host's last answer."""
    answers: list[float]
    """Seconds from then, for each cluster that answered on another host, or that failed to."""


class Watcher:
    """It borrows the client's channels, so that the client has a connection to lose."""

    def __init__(self, fleet: coppice.aio.Fleet, hosts: list[coppice.Host], stop: Event) -> None:
        self._connection = fleet._connection
        self._answering = list(hosts)
        self._stop = stop
        self.losses: list[Loss] = []

    async def watch(self, host: coppice.Host) -> None:
        check = self._connection._channel(host.address).grpc.unary_unary(
            "/grpc.health.v1.Health/Check"
        )
        heard = time.time()
        while not self._stop.is_set():
            with suppress(grpc.RpcError):
                await check(b"", timeout=SILENT_AFTER_S)
                heard = time.time()
                if host not in self._answering:
                    self._answering.append(host)
            if host in self._answering and time.time() - heard > SILENT_AFTER_S:
                self._answering.remove(host)
                await self._ask_orphans(host, heard)
            await asyncio.sleep(CHECK_EVERY_S)

    async def _ask_orphans(self, host: coppice.Host, died: float) -> None:
        if not self._answering:
            return
        witness = self._connection._channel(random.choice(self._answering).address)
        records = (await witness.methods["List"](api.ListRequest())).clusters
        orphans = [coppice.aio.Cluster(self._connection, r) for r in records if r.host == host.name]
        note(f"{host.name} is silent, with {len(orphans)} clusters")
        answers = await asyncio.gather(*(self._ask(each, died) for each in orphans))
        if moved := sorted(took for took in answers if took is not None):
            note(f"they answered after {' '.join(f'{took:.1f}' for took in moved)} s")
            self.losses.append(Loss(died, moved))

    async def _ask(self, orphan: coppice.aio.Cluster, died: float) -> float | None:
        """None if the cluster is paused, was pruned first, or has not moved."""
        lost = orphan.host
        try:
            result = await orphan.machines[0].exec(["/bin/echo", orphan.id])
        except (coppice.NotFound, coppice.Paused):
            return None
        except coppice.Error as error:
            note(f"missed: {error}")
            return MISS
        if result.stdout != orphan.id + "\n":
            return MISS
        return time.time() - died if orphan.host != lost else None


@contextmanager
def watching(folder: Path) -> Iterator[list[Loss]]:
    """Gives a list, which has the losses once the block has ended."""
    losses: list[Loss] = []
    stop = Event()

    async def watch_all() -> None:
        async with coppice.aio.connect(folder) as fleet:
            hosts = [host for host in await fleet.hosts() if host.serving]
            watcher = Watcher(fleet, hosts, stop)
            if len(hosts) > 1:
                await asyncio.gather(*map(watcher.watch, hosts))
            losses.extend(watcher.losses)

    with ThreadPoolExecutor(1) as pool:
        watched = pool.submit(lambda: asyncio.run(watch_all()))
        try:
            yield losses
        finally:
            stop.set()
        try:
            watched.result()
        except (coppice.Error, grpc.RpcError) as error:
            note(f"cannot watch for lost hosts: {error}")
