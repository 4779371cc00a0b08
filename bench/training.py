"""The load of a training run, through the Python client, with every answer checked.

Steps arrive at random, some in bursts, whether or not earlier ones have finished. Each forks a
running parent, runs a different rollout in every copy, keeps two and prunes the rest. Winners
become parents, and the newest are chosen most. Times count from when a step was due, and a refusal
or an error counts as slower than any answer.
"""

import argparse
import asyncio
import copy
import math
import random
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import figures
from figures import MISS, milliseconds, note, percentile
from rollout import Operator, SwarmState

import coppice

BURST_CHANCE, BURST_STEPS = 0.1, 3
STRAGGLER_CHANCE, STRAGGLER_SLOWNESS = 0.05, 3
WINNERS = 2


@dataclass
class Node:
    cluster: coppice.aio.Cluster
    state: SwarmState


class Training:
    def __init__(self, options: argparse.Namespace, base: coppice.aio.Cluster) -> None:
        self._options = options
        self._parents = [Node(base, SwarmState())]  # Newest first.
        self._forking: list[Node] = []
        self._times: dict[str, list[float]] = {
            name: [] for name in ("command", "keep", "pause", "usable", "ready")
        }
        self._paces: list[float] = []
        self._finished = self._failed = self._refused = self.wrong_answers = 0
        self._clusters = self._most_clusters = 1

    async def run(self) -> dict[str, Any]:
        rng = random.Random(self._options.seed)
        steps_per_burst = 1 + BURST_CHANCE * (BURST_STEPS - 1)
        mean_gap = 3600 * self._options.group * steps_per_burst / self._options.rate
        began = due = time.perf_counter()
        async with asyncio.TaskGroup() as steps:
            while due < began + self._options.seconds:
                await asyncio.sleep(due - time.perf_counter())
                for _ in range(BURST_STEPS if rng.random() < BURST_CHANCE else 1):
                    steps.create_task(self._step(due, random.Random(rng.getrandbits(64))))
                due += rng.expovariate(1 / mean_gap)
        seconds = max(time.perf_counter() - began, self._options.seconds)

        paces = {f"p{rank}": round(percentile(self._paces, rank), 3) for rank in (1, 50)}
        return {
            "seconds": round(seconds, 1),
            "most_clusters": self._most_clusters,
            "rollouts": {
                "finished": self._finished,
                "failed": self._failed,
                "refused": self._refused,
                "wrong_answers": self.wrong_answers,
            },
            "rollouts_an_hour": round(3600 * self._finished / seconds),
            "guest_pace": paces,
        } | {f"{name}_ms": milliseconds(times) for name, times in self._times.items()}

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
        await group.keep(node.cluster for node in winners)
        self._times["keep"].append(time.perf_counter() - began)
        self._clusters -= len(group) - len(winners)
        await self._adopt(winners)
        note(f"{self._finished} rollouts finished, {self._clusters} clusters")

    async def _fork(self, parent: Node, due: float) -> coppice.aio.Group | None:
        self._forking.append(parent)
        try:
            group = await parent.cluster.fork(self._options.group, clock=self._options.clock)
        except coppice.Error as error:
            note(f"missed: {error}")
            self._refused += self._options.group
            self._times["ready"].append(MISS)
            self._times["usable"].append(MISS)
            return None
        finally:
            self._forking.remove(parent)
        self._times["ready"].append(time.perf_counter() - due)
        self._times["pause"].append(group.cut.parent_pause)
        self._clusters += len(group)
        self._most_clusters = max(self._most_clusters, self._clusters)

        try:
            usable = all(result.ok for result in await group.exec(["/bin/true"]))
        except coppice.Error as error:
            note(f"missed: {error}")
            usable = False
        self._times["usable"].append(time.perf_counter() - due if usable else MISS)
        return group

    async def _rollout(self, node: Node, rng: random.Random) -> float:
        """Returns a reward, which is 0 if anything went wrong."""
        think = self._options.think * (STRAGGLER_SLOWNESS if rng.random() < STRAGGLER_CHANCE else 1)
        stamps = []
        for command in Operator(node.state, rng).commands(rng.randint(*self._options.commands)):
            await asyncio.sleep(think * rng.lognormvariate(-0.5, 1))  # Its mean is 1.
            began = time.perf_counter()
            try:
                result = await node.cluster[command.machine].exec(command.script, timeout=120)
            except coppice.Error as error:
                note(f"missed: {error}")
                self._times["command"].append(MISS)
                self._failed += 1
                return 0
            self._times["command"].append(time.perf_counter() - began)
            if not (result.ok and command.accepts(result.stdout)):
                note(f"wrong answer to {command}: {result}")
                self.wrong_answers += 1
                self._failed += 1
                return 0
            stamps.append((time.perf_counter(), (result.ended_ns or math.nan) / 1e9))

        if len(stamps) > 1:
            (first_wall, first_guest), *_, (last_wall, last_guest) = stamps
            self._paces.append((last_guest - first_guest) / (last_wall - first_wall))
        self._finished += 1
        return 1 + rng.random()

    async def _adopt(self, winners: list[Node]) -> None:
        self._parents[:0] = winners
        surplus = self._parents[self._options.parents :]
        retired = [node for node in surplus if node not in self._forking]
        self._parents = [node for node in self._parents if node not in retired]
        for node in retired:
            await node.cluster.prune(force=True)
            self._clusters -= 1

    async def prune_all(self) -> None:
        for node in self._parents:
            await node.cluster.prune(force=True)


async def measure(options: argparse.Namespace, folder: Path) -> dict[str, Any]:
    async with coppice.aio.connect(folder) as fleet:
        training = Training(options, await fleet.create(options.environment, progress=note))
        summary = await training.run()
        await training.prune_all()
        return {"peak_resident_mib": figures.peak_resident_mib(await fleet.hosts()), **summary}


def main() -> int:
    parser = figures.command_line(__doc__)
    parser.add_argument("--seconds", type=float, default=600, help="for which steps arrive")
    parser.add_argument("--rate", type=float, default=1500, help="rollouts offered an hour")
    parser.add_argument("--think", type=float, default=1, help="mean seconds between commands")
    parser.add_argument("--commands", type=int, nargs=2, default=[20, 50], metavar=("MIN", "MAX"))
    parser.add_argument("--parents", type=int, default=8, help="winners kept running")
    parser.add_argument("--clock", choices=["live", "stepped"], default="live")
    options = parser.parse_args()
    with figures.fleet_folder(options) as folder:
        summary = asyncio.run(measure(options, folder))
    figures.report(options, summary)
    return 1 if summary["rollouts"]["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(main())
