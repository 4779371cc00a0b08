"""Kills a full host, and times how soon its clusters answer, and what other forks pay meanwhile.

Every host is filled with live copies, each of which has written data of its own. The last host is
killed, and all of its clusters are asked for that data at once. Throughout, a parent on the first
host is forked again and again. With --dir the fleet may be on other machines: kill the host
yourself when told to. With --clusters 0 it adds no copies, and asks whichever clusters the host has
from another program, such as training.py.
"""

import argparse
import asyncio
import os
import random
import signal
import socket
import time
from collections import Counter
from pathlib import Path
from typing import Any

from figures import MISS, command_line, fleet_folder, milliseconds, note, report

import coppice

WRITE = "head -c 1M /dev/urandom | tee /root/data | md5sum"
READ = "md5sum < /root/data"


async def keep_forking(
    options: argparse.Namespace, parent: coppice.aio.Cluster, times: list[tuple[float, float]]
) -> None:
    while True:
        began = time.perf_counter()
        try:
            group = await parent.fork(options.group, paused=True, hosts=[parent.host])
            times.append((began, time.perf_counter() - began))
            await group.prune()
        except coppice.Error as error:
            note(f"missed: {error}")
            times.append((began, MISS))
        await asyncio.sleep(random.expovariate(options.forks_a_second))


def await_death(host: coppice.Host) -> float:
    name, _, port = host.address.rpartition(":")
    while True:
        last_heard = time.perf_counter()
        try:
            socket.create_connection((name, int(port)), timeout=0.5).close()
        except OSError:
            return last_heard
        time.sleep(0.05)


async def measure(options: argparse.Namespace, folder: Path) -> dict[str, Any]:
    async with coppice.aio.connect(folder) as fleet:
        first, *_, victim = hosts = [host for host in await fleet.hosts() if host.serving]
        base = await fleet.create(options.environment, host=first.name, progress=note)
        names = [host.name for host in hosts]
        sums: dict[str, str] = {}
        if options.clusters:
            group = await base.fork(options.clusters * len(hosts), reseed=True, hosts=names)
            sums = {r.cluster_id: r.check().stdout for r in await group.exec(WRITE, machine="m0")}

        forks: list[tuple[float, float]] = []
        forking = asyncio.create_task(keep_forking(options, base, forks))
        await asyncio.sleep(options.age)
        if sums:  # So that all of their past must be replayed.
            await fleet.group(c for c in group if c.host == victim.name).exec("true", machine="m0")
        if options.dir:
            note(f"kill {victim.name} now")
        else:
            os.kill(victim.pid, signal.SIGKILL)
        killed = await asyncio.to_thread(await_death, victim)
        orphans = [cluster for cluster in await fleet.list() if cluster.host == victim.name]
        heirs: Counter[str] = Counter()

        async def adopted() -> float:
            while any(cluster.host == victim.name for cluster in await fleet.list()):
                await asyncio.sleep(0.1)
            return time.perf_counter() - killed

        async def answers(cluster: coppice.aio.Cluster) -> float | None:
            script = READ if sums else f"echo {cluster.id}"
            try:
                result = await cluster["m0"].exec(script)
                took = time.perf_counter() - killed
                heirs[(await fleet.get(cluster.id)).host] += 1
            except coppice.NotFound:
                assert not sums
                return None  # The other program has pruned it.
            assert result.stdout == sums.get(cluster.id, cluster.id + "\n")
            return took

        adoption, *answered = await asyncio.gather(adopted(), *map(answers, orphans))
        forking.cancel()
        await base.prune(recursive=True, force=True)
    return {
        "heirs": dict(sorted(heirs.items())),
        "adopted_s": round(adoption, 2),
        "answered_ms": milliseconds([took for took in answered if took is not None]),
        "forks_before_ms": milliseconds([took for began, took in forks if began < killed]),
        "forks_during_ms": milliseconds([took for began, took in forks if began >= killed]),
    }


def main() -> None:
    parser = command_line(__doc__)
    parser.set_defaults(hosts=4, memory="16GiB")
    parser.add_argument("--clusters", type=int, default=15, help="on each host")
    parser.add_argument("--age", type=float, default=30, help="seconds that they run before it")
    parser.add_argument("--forks-a-second", type=float, default=20)
    options = parser.parse_args()
    random.seed(options.seed)
    with fleet_folder(options) as folder:
        figures = asyncio.run(measure(options, folder))
    report(options, figures)


if __name__ == "__main__":
    main()
