"""How many clusters a host can hold, each doing a different rollout, with every answer checked.

  live     all at once, for a fixed time: do their clocks keep up with the wall, and at what cost?
  stepped  a group at a time, all of them kept: how soon does each then answer a command?
           Half are asked with the store's files in the kernel's cache, and half without.
           Whole groups can be forked and pruned meanwhile, to see that making room delays no fork.
"""

import argparse
import asyncio
import os
import random
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import figures
from figures import MISS, milliseconds, note, percentile
from rollout import Command, Operator, SwarmState

import coppice

MEMORY_PARTS = "used", "pool", "compressed"


class Commands:
    """Runs commands, checks their answers, and keeps their times."""

    def __init__(self) -> None:
        self.seconds: list[float] = []
        self.wrong_answers = 0

    async def run(self, cluster: coppice.aio.Cluster, command: Command) -> None:
        began = time.perf_counter()
        try:
            result = await cluster[command.machine].exec(command.script, timeout=120)
        except coppice.Error as error:
            note(f"missed: {error}")
            self.seconds.append(MISS)
            return
        self.seconds.append(time.perf_counter() - began)
        if not (result.ok and command.accepts(result.stdout)):
            note(f"wrong answer to {command}: {result}")
            self.wrong_answers += 1


def cpu_seconds(task: Path) -> float:
    user, system = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def cpu_seconds_by_part(host: coppice.Host) -> dict[str, float]:
    """The engine's background threads make room and save. Their time is a part of the engine's."""
    engine = Path(f"/proc/{host.engine_pid}")
    background = 0.0
    for thread in (engine / "task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            if (thread / "comm").read_text() == "background\n":
                background += cpu_seconds(thread)
    daemon = cpu_seconds(Path(f"/proc/{host.pid}"))
    return {"engine": cpu_seconds(engine), "background": background, "daemon": daemon}


async def clocks(cluster: coppice.aio.Cluster) -> tuple[float, float]:
    """The guests' and the wall's, in seconds."""
    return (await cluster.status()).moment.instant_ns / 1e9, time.perf_counter()


async def operate(group: coppice.aio.Group, think: float, seconds: float) -> Commands:
    commands = Commands()

    async def operate_one(cluster: coppice.aio.Cluster, rng: random.Random) -> None:
        operator = Operator(SwarmState(), rng)
        # As if it had been thinking already, so that the first commands don't come all together.
        await asyncio.sleep(rng.expovariate(1 / think))
        while True:
            await commands.run(cluster, *operator.commands(1))
            await asyncio.sleep(think * rng.lognormvariate(-0.5, 1))  # Its mean is 1.

    operators = [operate_one(cluster, random.Random(random.getrandbits(64))) for cluster in group]
    with suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(*operators), seconds)
    return commands


async def live(options: argparse.Namespace, fleet: coppice.aio.Fleet) -> dict[str, Any]:
    base = await fleet.create(options.environment, progress=note)
    # A new host has yet to read the environment from its disk, and to translate its code.
    scouts = await base.fork(8, reseed=True)
    warm_up = await operate(scouts, 0.1, options.warm_up)
    await scouts.prune()
    group = await base.fork(options.clusters or 60, reseed=True)
    await base.prune()

    [host] = await fleet.hosts()
    cpu_before = cpu_seconds_by_part(host)
    first = await asyncio.gather(*map(clocks, group))
    commands = await operate(group, options.think, options.seconds)
    last = await asyncio.gather(*map(clocks, group))
    cpu = {name: used - cpu_before[name] for name, used in cpu_seconds_by_part(host).items()}

    paces = [(end[0] - start[0]) / (end[1] - start[1]) for start, end in zip(first, last)]
    guest_seconds = sum(end[0] - start[0] for start, end in zip(first, last))
    return {
        "wrong_answers": warm_up.wrong_answers + commands.wrong_answers,
        "command_ms": milliseconds(commands.seconds),
        "busy_cores": {name: round(used / options.seconds, 3) for name, used in cpu.items()},
        "cores_a_cluster": round((cpu["engine"] + cpu["daemon"]) / guest_seconds, 4),
        "guest_pace": {f"p{rank}": round(percentile(paces, rank), 3) for rank in (0, 50)},
    }


def forget_cached_files(folder: Path) -> None:
    """The kernel's cache is outside the budget, and a host with no more RAM than that has none."""
    for path in folder.iterdir():
        with suppress(FileNotFoundError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


async def time_forks(
    fleet: coppice.aio.Fleet, base: coppice.aio.Cluster, count: int, seconds: dict[str, list[float]]
) -> None:
    """Forks a group twice a second, and sorts the times by what the host was doing."""

    async def made_room() -> list[int]:
        [host] = await fleet.hosts()
        return [host.counters.get(name, 0) for name in ("evicted_pages", "compressed_pages")]

    while count:
        before = await made_room()
        await asyncio.sleep(0.25)
        began = time.perf_counter()
        group = await base.fork(count, clock="stepped")
        took = time.perf_counter() - began
        await asyncio.sleep(0.25)
        evicted, compressed = (now > then for now, then in zip(await made_room(), before))
        seconds["evicting" if evicted else "compressing" if compressed else "calm"].append(took)
        await group.prune()


async def stepped(options: argparse.Namespace, fleet: coppice.aio.Fleet) -> dict[str, Any]:
    base = await fleet.create(options.environment, progress=note)
    count = options.clusters or 600
    rollouts, answers, from_disk, again = Commands(), Commands(), Commands(), Commands()
    kept: list[tuple[coppice.aio.Cluster, Operator]] = []
    turns = asyncio.Semaphore(options.group)

    async def roll_out(rng: random.Random) -> None:
        async with turns:
            [cluster] = await base.fork(1, clock="stepped", reseed=True)
            operator = Operator(SwarmState(), rng)
            for command in operator.commands(rng.randint(*options.commands)):
                await cluster.advance(options.guest_think * rng.lognormvariate(-0.5, 1))
                await rollouts.run(cluster, command)
        kept.append((cluster, operator))
        if len(kept) % 50 == 0:
            [host] = await fleet.hosts()
            used = {name: host.counters.get(f"{name}_bytes", 0) >> 20 for name in MEMORY_PARTS}
            note(f"{len(kept)} rollouts after {time.perf_counter() - began:.0f} s, in MiB: {used}")

    fork_seconds: dict[str, list[float]] = {"calm": [], "compressing": [], "evicting": []}
    forking = asyncio.create_task(time_forks(fleet, base, options.timed_fork, fork_seconds))
    began = time.perf_counter()
    await asyncio.gather(*(roll_out(random.Random(random.getrandbits(64))) for _ in range(count)))
    seconds = time.perf_counter() - began
    forking.cancel()
    with suppress(asyncio.CancelledError):
        await forking

    # The same kind of command for all, since some of an operator's take over a second anywhere.
    paged_mib: dict[str, list[float]] = {"fetched": [], "decompressed": []}
    asked = options.asked or count
    for index, (cluster, operator) in enumerate(random.sample(kept, asked)):
        [before] = await fleet.hosts()
        if index == asked // 2:
            forget_cached_files(Path(before.dir) / "store")
        await (answers if index < asked // 2 else from_disk).run(cluster, operator.list_nodes())
        [after] = await fleet.hosts()
        for name, mib in paged_mib.items():
            first, last = (host.counters.get(f"{name}_pages", 0) for host in (before, after))
            mib.append((last - first) / 256)
        if index % 4 == 0:
            await again.run(cluster, operator.list_nodes())
    ids = {cluster.id for cluster, _ in kept}
    held_bytes = [
        each.account.resident_bytes for each in await fleet.activity() if each.cluster in ids
    ]
    return {
        "wrong_answers": sum(each.wrong_answers for each in (rollouts, answers, from_disk, again)),
        "rollout_seconds": round(seconds),
        "command_ms": milliseconds(rollouts.seconds),
        **{f"ready_{name}_ms": milliseconds(each) for name, each in fork_seconds.items()},
        **{f"{name}_mib": figures.summary(each) for name, each in paged_mib.items()},
        "held_mib_a_cluster": figures.summary([each / 2**20 for each in held_bytes]),
        "again_ms": milliseconds(again.seconds),
        "from_disk_ms": milliseconds(from_disk.seconds),
        "answer_ms": milliseconds(answers.seconds),
        "over_a_second": sum(each > 1 for each in answers.seconds + from_disk.seconds),
    }


async def measure(options: argparse.Namespace, folder: Path) -> dict[str, Any]:
    async with coppice.aio.connect(folder) as fleet:
        scenario = {"live": live, "stepped": stepped}[options.scenario]
        summary = await scenario(options, fleet)
        [host] = await fleet.hosts()
        moves = "merged", "saved", "evicted", "fetched", "compressed", "decompressed"
        names = ["checkpoints_taken", *(f"{move}_pages" for move in moves)]
        return {
            "peak_resident_mib": figures.peak_resident_mib([host]),
            "store_mib": host.store_bytes >> 20,
            "counters": {name: host.counters.get(name, 0) for name in names},
            "memory_mib": {
                name: host.counters.get(f"{name}_bytes", 0) >> 20 for name in MEMORY_PARTS
            },
            **summary,
        }


def main() -> int:
    parser = figures.command_line(__doc__)
    parser.add_argument("scenario", choices=["live", "stepped"])
    parser.add_argument("--clusters", type=int, help="by default, 60 live or 600 stepped")
    parser.add_argument("--seconds", type=float, default=300, help="live: for how long")
    parser.add_argument("--warm-up", type=float, default=10, help="live: of the host, by others")
    parser.add_argument("--think", type=float, default=9, help="live: mean s between commands")
    parser.add_argument("--guest-think", type=float, default=0.2, help="stepped: the same")
    parser.add_argument("--commands", type=int, nargs=2, default=[20, 50], metavar=("MIN", "MAX"))
    parser.add_argument("--asked", type=int, help="stepped: how many must answer [default: all]")
    parser.add_argument("--timed-fork", type=int, default=0, metavar="COPIES", help="stepped")
    options = parser.parse_args()
    random.seed(options.seed)
    with figures.fleet_folder(options) as folder:
        summary = asyncio.run(measure(options, folder))
    figures.report(options, summary)
    return 1 if summary["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(main())
