"""The load of a training run, through the Python client, with every answer checked.

Steps arrive at random, some in bursts, whether or not earlier ones have finished. Each forks a
running parent, runs a different rollout in every copy, keeps two and prunes the rest. Winners
become parents, and the newest are chosen most. Times count from when a step was due, and a refusal
or an error counts as slower than any answer.

With --processes, each process offers its share of the rate, from a tree of its own. Use more if
`generator_lag_ms`, which is how late its own timers fire, comes near the times that it reports.
To use several machines, give each a share of --rate and a --tally, and add those up with tally.py.
With --json the report has a time series, which plots.py draws.
"""

import argparse
import asyncio
import copy
import itertools
import math
import multiprocessing
import random
import sys
import time
from concurrent.futures import Future, ProcessPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import figures
from figures import MISS, Traffic, note
from rollout import Operator, SwarmState
from tally import LIVE_PACE, Tally

import coppice

BURST_CHANCE, BURST_STEPS = 0.1, 3
STRAGGLER_CHANCE, STRAGGLER_SLOWNESS = 0.05, 3
WINNERS = 2
LOOK_EVERY_S = 2
LOOKS_A_CENSUS = 4
PACE_OVER_S = 10
SHORT = {"commands": [3, 6], "think": 0.5}


@dataclass
class Node:
    cluster: coppice.aio.Cluster
    state: SwarmState


@dataclass
class Stamp:
    """When a command ended, in seconds."""

    wall: float
    guest: float

    def pace_since(self, earlier: "Stamp") -> float:
        return (self.guest - earlier.guest) / (self.wall - earlier.wall)


class Training:
    def __init__(self, options: argparse.Namespace, base: coppice.aio.Cluster) -> None:
        self._options = options
        self._parents = [Node(base, SwarmState())]  # Newest first.
        self._forking: list[Node] = []
        self._tally = Tally()

    async def run(self, index: int) -> Tally:
        rng = random.Random(self._options.seed + index)
        steps_per_burst = 1 + BURST_CHANCE * (BURST_STEPS - 1)
        rate = self._options.rate / self._options.processes
        mean_gap = 3600 * self._options.group * steps_per_burst / rate
        self._tally.note("began", self._options.seconds)
        with suppress(TimeoutError):
            limit = self._options.seconds + self._options.linger
            await asyncio.wait_for(self._offer(rng, mean_gap, at_once=index == 0), limit)
        self._tally.note("ended")
        return self._tally

    async def _offer(self, rng: random.Random, mean_gap: float, at_once: bool) -> None:
        began = time.perf_counter()
        due = began + (0 if at_once else rng.expovariate(1 / mean_gap))
        async with asyncio.TaskGroup() as steps:
            while due < began + self._options.seconds:
                await asyncio.sleep(due - time.perf_counter())
                for _ in range(BURST_STEPS if rng.random() < BURST_CHANCE else 1):
                    steps.create_task(self._step(due, random.Random(rng.getrandbits(64))))
                due += rng.expovariate(1 / mean_gap)

    async def _step(self, due: float, rng: random.Random) -> None:
        zipf = [1 / rank for rank in range(1, len(self._parents) + 1)]
        [parent] = rng.choices(self._parents, zipf)
        group = await self._fork(parent, due)
        if group is None:
            return
        nodes = [Node(each, copy.deepcopy(parent.state)) for each in group]
        rewards = await asyncio.gather(
            *(self._rollout(node, random.Random(rng.getrandbits(64))) for node in nodes)
        )
        ranked = sorted(zip(rewards, nodes), key=lambda pair: -pair[0])
        winners = [node for reward, node in ranked[:WINNERS] if reward > 0]

        began = time.perf_counter()
        try:
            await group.keep(node.cluster for node in winners)
            self._tally.note("keep", time.perf_counter() - began)
            await self._adopt(winners)
        except coppice.Error as error:
            note(f"missed: {error}")
            self._tally.note("keep", MISS)

    async def _fork(self, parent: Node, due: float) -> coppice.aio.Group | None:
        self._forking.append(parent)
        try:
            group = await parent.cluster.fork(self._options.group, clock=self._options.clock)
        except coppice.Error as error:
            note(f"missed: {error}")
            self._tally.note("refused", self._options.group)
            self._tally.note("ready", MISS)
            self._tally.note("usable", MISS)
            return None
        finally:
            self._forking.remove(parent)
        self._tally.note("ready", time.perf_counter() - due)
        self._tally.note("started", len(group))
        self._tally.note("pause", group.cut.parent_pause)
        self._tally.note("hosts", len({cluster.host for cluster in group}))

        try:
            usable = all(result.ok for result in await group.exec(["/bin/true"]))
        except coppice.Error as error:
            note(f"missed: {error}")
            usable = False
        self._tally.note("usable", time.perf_counter() - due if usable else MISS)
        return group

    async def _rollout(self, node: Node, rng: random.Random) -> float:
        """Returns a reward, which is 0 if anything went wrong."""
        think = self._options.think * (STRAGGLER_SLOWNESS if rng.random() < STRAGGLER_CHANCE else 1)
        stamps: list[Stamp] = []
        recent = 0  # Where the stretch begins whose pace has yet to be noted.
        for command in Operator(node.state, rng).commands(rng.randint(*self._options.commands)):
            due = time.perf_counter() + think * rng.lognormvariate(-0.5, 1)  # Its mean is 1.
            await asyncio.sleep(due - time.perf_counter())
            began = time.perf_counter()
            self._tally.note("generator_lag", began - due)
            try:
                result = await node.cluster[command.machine].exec(command.script, timeout=120)
            except coppice.Error as error:
                note(f"missed: {error}")
                self._tally.note("command", MISS)
                self._tally.note("failed")
                return 0
            self._tally.note("command", time.perf_counter() - began)
            if not (result.ok and command.accepts(result.stdout)):
                note(f"wrong answer to {command}: {result}")
                self._tally.note("wrong_answers")
                self._tally.note("failed")
                return 0
            stamps.append(Stamp(time.perf_counter(), (result.ended_ns or math.nan) / 1e9))
            if stamps[-1].wall - stamps[recent].wall >= PACE_OVER_S:
                self._tally.note("recent_pace", stamps[-1].pace_since(stamps[recent]))
                recent = len(stamps) - 1

        if len(stamps) > 1:
            self._tally.note("pace", stamps[-1].pace_since(stamps[0]))
            if recent == 0:
                self._tally.note("recent_pace", stamps[-1].pace_since(stamps[0]))
        self._tally.note("finished")
        return 1 + rng.random()

    async def _adopt(self, winners: list[Node]) -> None:
        self._parents[:0] = winners
        surplus = self._parents[self._options.parents :]
        retired = [node for node in surplus if node not in self._forking]
        self._parents = [node for node in self._parents if node not in retired]
        for node in retired:
            await node.cluster.prune(force=True)

    async def prune_all(self) -> None:
        for node in self._parents:
            await node.cluster.prune(force=True)


async def train(options: argparse.Namespace, folder: Path, base_id: str, index: int) -> Tally:
    async with coppice.aio.connect(folder) as fleet:
        training = Training(options, await fleet.get(base_id))
        tally = await training.run(index)
        await training.prune_all()
        return tally


def train_in_process(options: argparse.Namespace, folder: Path, base_id: str, index: int) -> Tally:
    return asyncio.run(train(options, folder, base_id, index))


def watch(fleet: coppice.Fleet, runs: list[Future[Tally]], tally: Tally) -> None:
    traffic = Traffic(fleet)
    for look in itertools.count():
        running = wait(runs, LOOK_EVERY_S).not_done
        try:
            hosts = [host for host in fleet.hosts() if host.serving]
            tally.note("sent_mib", traffic.mib_since_last())
            if look % LOOKS_A_CENSUS == 0:
                paces = [each.pace for each in fleet.activity()]
                tally.note("live_clusters", sum(pace >= LIVE_PACE for pace in paces))
        except coppice.Error as error:
            note(f"cannot see the hosts: {error}")
            hosts = []
        if counts := [host.cluster_count for host in hosts]:
            tally.note("serving_hosts", len(hosts))
            tally.note("clusters", sum(counts))
            tally.note("pressure", max(host.pressure for host in hosts))
            if look % 10 == 0:
                note(f"{sum(counts)} clusters, from {min(counts)} to {max(counts)} a host")
        if not running:
            return


def measure(options: argparse.Namespace, folder: Path, tally: Tally) -> dict[str, Any]:
    """Starts the processes, and watches the fleet until they are done."""
    spawn = multiprocessing.get_context("spawn")  # gRPC does not survive a fork.
    with coppice.connect(folder) as fleet, ProcessPoolExecutor(options.processes, spawn) as pool:
        bases = [fleet.create(options.environment, progress=note) for _ in range(options.processes)]
        runs = [
            pool.submit(train_in_process, options, folder, base.id, index)
            for index, base in enumerate(bases)
        ]
        watch(fleet, runs, tally)
        for run in runs:
            tally.add(dict(run.result().samples))
        if options.tally:
            tally.save(Path(options.tally), options)
        return {"peak_resident_mib": figures.peak_resident_mib(fleet.hosts())} | tally.figures()


def parse_command_line(description: str | None) -> argparse.Namespace:
    parser = figures.command_line(description)
    parser.add_argument("--seconds", type=float, default=600, help="for which steps arrive")
    parser.add_argument("--linger", type=float, default=3600, help="then, for the last rollouts")
    parser.add_argument("--rate", type=float, default=1500, help="rollouts offered an hour")
    parser.add_argument("--think", type=float, default=1, help="mean seconds between commands")
    parser.add_argument("--commands", type=int, nargs=2, default=[20, 50], metavar=("MIN", "MAX"))
    parser.add_argument("--parents", type=int, default=8, help="winners kept, by each process")
    parser.add_argument("--processes", type=int, default=1, help="that generate the load")
    parser.add_argument("--clock", choices=["live", "stepped"], default="live")
    parser.add_argument("--short", action="store_true", help=f"change the defaults to {SHORT}")
    parser.add_argument("--tally", metavar="FILE", help="also save every sample, for tally.py")
    if parser.parse_args().short:
        parser.set_defaults(**SHORT)
    return parser.parse_args()


def main() -> int:
    options = parse_command_line(__doc__)
    with figures.fleet_folder(options) as folder:
        measured = measure(options, folder, Tally())
    figures.report(options, measured)
    return 1 if measured["rollouts"]["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(main())
