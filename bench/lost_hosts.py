"""What busy Swarms wait for when their host is lost, on one machine, with every answer checked.

Each host runs two Swarms for each of its threads. After --seconds, one host after another has the
next of the --faults:

  freeze   it is paused: how soon each of its Swarms answers from another host
  destroy  the same, but it is killed and its disk is deleted
  stop     it gets SIGTERM: the longest wait of an `echo` at each of its Swarms until that has left

Its Swarms are then pruned, so the other hosts have their first load again. All the while a stopped
parent is forked with a stepped clock, and each group is pruned at once.
To measure another commit, run this file with that build's bin/python.
"""

import argparse
import asyncio
import os
import random
import shutil
import signal
import sys
import time
from collections import defaultdict
from contextlib import suppress

import figures
import pinned_fleet
from figures import MISS, milliseconds, note
from pinned_fleet import PinnedFleet
from rollout import Command, Operator, SwarmState
from tails import Figures, check, metered

import coppice

SIGNALS = {"freeze": signal.SIGSTOP, "destroy": signal.SIGKILL, "stop": signal.SIGTERM}
FORK_SIZE = 24
PROBE_EVERY_S = 0.1


class Load:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.phase = "before"
        self.victim = ""
        self.struck_at = 0.0
        self.times: defaultdict[str, list[float]] = defaultdict(list)

    async def run(self, cluster: coppice.aio.Cluster, command: Command) -> float:
        began = time.monotonic()
        check(command, await cluster[command.machine].exec(command.script, timeout=600))
        return time.monotonic() - began

    async def roll_out(self, cluster: coppice.aio.Cluster, rng: random.Random) -> None:
        """Ends once the cluster has left a victim. A command that was under way then is timed."""
        host = cluster.host
        for command in Operator(SwarmState(), rng).commands(100_000):
            until = time.monotonic() + rng.lognormvariate(-0.5, 1)
            while time.monotonic() < until and host != self.victim:
                await asyncio.sleep(0.02)
            if host == self.victim:
                break
            took = await self.run(cluster, command)
            if host == self.victim:
                break
            self.times[f"{self.phase}: other commands"].append(took)
            host = cluster.host
        probe, waits = Command("m0", f"echo {cluster.id}", cluster.id), [0.0]
        while cluster.host == host:
            await asyncio.sleep(PROBE_EVERY_S if self.phase == "stop" else 0)
            waits.append(await self.run(cluster, probe))
        self.times[f"{self.phase}: answered elsewhere"].append(time.monotonic() - self.struck_at)
        if self.phase == "stop":
            self.times["stop: longest wait"].append(max(waits))

    async def fork(self, parent: coppice.aio.Cluster) -> None:
        times, began = self.times[f"{self.phase}: ready"], time.monotonic()
        try:
            group = await parent.fork(FORK_SIZE, clock="stepped")
        except coppice.Error as error:
            note(f"missed: {error}")
            return times.append(MISS)
        times.append(time.monotonic() - began)
        await group.prune()

    async def keep_forking(self, parent: coppice.aio.Cluster, tasks: asyncio.TaskGroup) -> None:
        rng = random.Random(self.options.seed)
        while self.options.forks_a_second:
            await asyncio.sleep(rng.expovariate(self.options.forks_a_second))
            tasks.create_task(self.fork(parent))

    def strike(self, victim: coppice.Host, fault: str) -> None:
        self.phase, self.victim, self.struck_at = fault, victim.name, time.monotonic()
        for pid in [victim.pid] if fault == "stop" else [victim.pid, victim.engine_pid]:
            with suppress(ProcessLookupError):  # An engine ends with its daemon.
                os.kill(pid, SIGNALS[fault])


async def measure(options: argparse.Namespace, fleet: PinnedFleet, measured: Figures) -> None:
    load = Load(options)
    async with coppice.aio.connect(fleet.dir) as client, asyncio.TaskGroup() as tasks:
        base = await client.create(options.environment, host=fleet.names[0], idle=2)
        count = options.group or 2 * options.threads * len(fleet.names)
        group = await base.fork(count, hosts=fleet.names, reseed=True, idle=100)
        rollouts = {
            each.id: tasks.create_task(load.roll_out(each, random.Random(options.seed + i)))
            for i, each in enumerate(group)
        }
        forking = tasks.create_task(load.keep_forking(base, tasks))
        hosts = {host.name: host for host in await client.hosts()}
        with metered(fleet, measured):
            await asyncio.sleep(options.seconds)
        for number, fault in enumerate(options.faults, 1):
            await asyncio.sleep(options.between if number > 1 else 0)
            victim = hosts[fleet.names[-number]]
            orphans = [each for each in group if each.id in rollouts and each.host == victim.name]
            load.strike(victim, fault)
            if fault == "destroy":
                await asyncio.to_thread(shutil.rmtree, victim.dir, ignore_errors=True)
            await asyncio.gather(*(rollouts.pop(each.id) for each in orphans))
            if fault == "freeze":
                load.strike(victim, "destroy")
            load.phase = "between"
            await client.group(orphans).prune()
        for task in forking, *rollouts.values():
            task.cancel()
    for name, seconds in sorted(load.times.items()):
        if not name.startswith("between"):
            measured[f"{name}, ms"] = milliseconds(seconds)


def main() -> None:
    parser = figures.command_line(__doc__)
    pinned_fleet.add_options(parser)
    parser.add_argument("--faults", nargs="+", choices=SIGNALS, default=list(SIGNALS))
    parser.add_argument("--seconds", type=float, default=50, help="until the first fault")
    parser.add_argument("--between", type=float, default=10, help="seconds of rest after each")
    parser.add_argument("--forks-a-second", type=float, default=1)
    parser.set_defaults(group=None, threads=4, memory="12GiB", overcommit=1)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the hosts are stopped.
    measured: Figures = {}
    with pinned_fleet.start(options) as fleet:
        fleet.warm_up(options.environment)
        asyncio.run(measure(options, fleet, measured))
    figures.report(options, measured)


if __name__ == "__main__":
    main()
