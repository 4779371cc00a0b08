"""Forks of parents that were kept and have since stopped, wherever placement puts the group.

Each lineage forks its parent, times the first commands as training.py does, and keeps one copy.
That runs an operator's commands, is left to stop, and is the next parent. So each is forked once.
"""

import argparse
import asyncio
import random
import time
from pathlib import Path

import figures
from rollout import Command, Operator, SwarmState
from tally import Tally

import coppice

STOPS_AFTER_S = 2


async def run(cluster: coppice.aio.Cluster, command: Command) -> None:
    result = await cluster[command.machine].exec(command.script, timeout=600)
    assert result.ok and command.accepts(result.stdout), f"wrong answer to {command}: {result}"
    command.remember(result.stdout.strip())


async def echo(cluster: coppice.aio.Cluster, token: str) -> None:
    assert {result.stdout for result in await cluster.exec(["/bin/echo", token])} == {token + "\n"}


async def lineage(
    options: argparse.Namespace, parent: coppice.aio.Cluster, rng: random.Random, tally: Tally
) -> None:
    operator = Operator(SwarmState(), rng)
    for _ in range(options.generations):
        for command in operator.commands(options.commands):
            await run(parent, command)
        await parent.protect()
        await asyncio.sleep(STOPS_AFTER_S + options.rest * rng.uniform(0.5, 1.5))

        began = time.perf_counter()
        group = await parent.fork(options.group, idle=STOPS_AFTER_S, wait=30)
        began += group.cut.waited
        tally.note("wait", group.cut.waited)
        tally.note("ready", time.perf_counter() - began)
        await asyncio.gather(*(echo(each, f"{rng.getrandbits(64):x}") for each in group))
        tally.note("usable", time.perf_counter() - began)
        winner = rng.choice(list(group))
        await run(winner, operator.list_nodes())
        tally.note("node_list", time.perf_counter() - began)
        tally.note("hosts", len({each.host for each in group}))

        await group.keep([winner])
        await parent.prune(force=True)
        parent = winner
    await parent.prune(force=True)


async def measure(options: argparse.Namespace, folder: Path, tally: Tally) -> None:
    async with coppice.aio.connect(folder) as fleet:
        hosts = [host.name for host in await fleet.hosts() if host.serving and not host.drained]
        root = await fleet.create(options.environment, idle=STOPS_AFTER_S)
        firsts = await root.fork(options.lineages, hosts=hosts, idle=STOPS_AFTER_S, reseed=True)
        await root.prune()
        seeds = map(random.Random, range(options.seed, options.seed + len(firsts)))
        await asyncio.gather(*(lineage(options, *each, tally) for each in zip(firsts, seeds)))


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--lineages", type=int, default=12)
    parser.add_argument("--generations", type=int, default=9)
    parser.add_argument("--commands", type=int, default=8, help="an operator's, in each parent")
    parser.add_argument("--rest", type=float, default=5, help="mean seconds from stop to fork")
    options = parser.parse_args()
    tally = Tally()
    with figures.fleet_folder(options) as folder:
        asyncio.run(measure(options, folder, tally))
    times = "wait", "ready", "usable", "node_list"
    measured = {f"{name}_ms": figures.milliseconds(tally.values(name)) for name in times}
    figures.report(options, measured | {"hosts_a_group": figures.summary(tally.values("hosts"))})


if __name__ == "__main__":
    main()
