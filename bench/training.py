"""The load of a training run, through the Python client, with every answer checked.

Steps arrive at random, some in bursts, whether or not earlier ones have finished. Each forks a
running parent, runs a different rollout in every copy, keeps two and prunes the rest. Winners
become parents, and the newest are chosen most. loads.py describes the two loads.

A rollout is **good** if every answer was right and, on a live clock, its guest time kept 0.95 of
wall pace from its first command to its last. Time for which its clock was stopped counts against
it. A group is **usable** once every machine has echoed a token that is different in each copy.
Times count from when a step was due, less its `wait` for room, which is reported beside them. A
refusal or an error counts as slower than any answer.

With --idle, an agent that thinks for longer stops its own clock, and its rollout may not be good
on any fleet. `slow_only_for_idle` counts those that kept pace otherwise. They are not good.

With --then, the rate changes once, and `seconds_after_the_change` says when the last step was
refused, the last stopped waiting, and the last live rollout ended behind its pace.

With --processes, each process offers its share of the rate, from a tree of its own. Use more if
`generator_lag_ms`, which is how late its own timers fire, comes near the times that it reports.
To use several machines, give each a share of --rate and a --tally, and add those up with tally.py.
With --json the report has a time series, which plots.py draws. If a host dies meanwhile, the report
says how soon its clusters answered, and what forks and commands took in that minute.

It runs with the client of any commit since `round-1`. One that has no `wait=` ignores --wait.
"""

import argparse
import asyncio
import copy
import inspect
import itertools
import math
import multiprocessing
import random
import sys
import time
from collections.abc import Iterable
from concurrent.futures import Future, ProcessPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import figures
import host_loss
import loads
from figures import MISS, Traffic, note
from loads import Family
from rollout import Command, Operator, SwarmState
from tally import LIVE_PACE, Tally

import coppice

BURST_CHANCE, BURST_STEPS = 0.1, 3
STRAGGLER_CHANCE, STRAGGLER_SLOWNESS = 0.05, 3
CRASH_LOOP_EVERY, CRASH_LOOP_LEAD_S = 20, 15
WINNERS = 2
SETTLE_BEFORE_SCORE_S = 0.5
LOOK_EVERY_S = 2
LOOKS_A_CENSUS = 4
PACE_OVER_S = 10
SHORT = {"commands": [3, 6], "think": 0.5}
CLIENT_CAN_WAIT = "wait" in inspect.signature(coppice.aio.Cluster.fork).parameters


@dataclass
class Stamp:
    """When a command ended, in seconds."""

    wall: float
    guest: float

    @classmethod
    def of(cls, result: coppice.Result) -> "Stamp":
        return cls(time.perf_counter(), (result.ended_ns or math.nan) / 1e9)

    def pace_since(self, earlier: "Stamp") -> float:
        return (self.guest - earlier.guest) / (self.wall - earlier.wall)


@dataclass(eq=False)
class Node:
    cluster: coppice.aio.Cluster
    state: SwarmState
    stamps: list[Stamp] = field(default_factory=list)
    reward: float = 0
    """It stays 0 if anything goes wrong in the rollout."""
    idled_s: float = 0
    """For how long its agent thought beyond --idle, in all. Its clock was stopped meanwhile."""

    @property
    def pace(self) -> float:
        return min(self.stamps[-1].pace_since(self.stamps[0]), 1)

    @property
    def pace_but_for_idle(self) -> float:
        first = self.stamps[0]
        return min(self.stamps[-1].pace_since(Stamp(first.wall + self.idled_s, first.guest)), 1)


class Step(NamedTuple):
    due: float
    """In seconds from the start."""
    family: Family
    crash_loop: bool
    seed: int

    @property
    def kind(self) -> str:
        return "crash_loop" if self.crash_loop else self.family.name


class Phase(NamedTuple):
    """A time for which steps arrive at one rate."""

    start: float
    rate: float
    seconds: float


def phases_of(options: argparse.Namespace) -> list[Phase]:
    first = Phase(0, options.rate, options.seconds)
    return [first, Phase(first.seconds, *options.then)] if options.then else [first]


def families_of(options: argparse.Namespace) -> list[Family]:
    if options.load == "mixed":
        return loads.MIXED_FAMILIES
    return [Family("idle", options.environment)]


def plan(options: argparse.Namespace, phase: Phase, rng: random.Random) -> list[Step]:
    """Draws when steps arrive and what they fork. So that a short run offers the rate and the mix
    that were asked for, their number is fixed, and each family gets its share of them."""
    count = round(phase.rate / options.processes * phase.seconds / 3600 / options.group) or 1
    times: list[float] = []
    while len(times) < count:
        burst = BURST_STEPS if rng.random() < BURST_CHANCE else 1
        times += [phase.start + rng.uniform(0, phase.seconds)] * burst

    families = families_of(options)
    limits = list(itertools.accumulate(family.popularity for family in families))
    offset = rng.random()
    points = [(i + offset) / count * limits[-1] for i in range(count)]
    chosen = [next(f for f, limit in zip(families, limits) if point < limit) for point in points]
    rng.shuffle(chosen)

    swarms = [i for i, family in enumerate(chosen) if family.is_swarm]
    looping = int(count / CRASH_LOOP_EVERY + rng.random()) if options.load == "mixed" else 0
    crash_loops = rng.sample(swarms, min(looping, len(swarms)))
    return [
        Step(due, chosen[i], i in crash_loops, rng.getrandbits(64))
        for i, due in enumerate(sorted(times[:count]))
    ]


class Training:
    def __init__(self, options: argparse.Namespace, roots: list[coppice.aio.Cluster]) -> None:
        self._options = options
        self._mixed = options.load == "mixed"
        # Each family's, newest first.
        self._parents = {
            family: [Node(root, SwarmState())] for family, root in zip(families_of(options), roots)
        }
        self._forking: list[Node] = []
        self._tally = Tally()
        self._fork_options: dict[str, Any] = {"clock": options.clock} | idle_option(options)
        if options.wait and CLIENT_CAN_WAIT:
            self._fork_options["wait"] = options.wait

    async def run(self, index: int) -> Tally:
        rng, phases = random.Random(self._options.seed + index), phases_of(self._options)
        steps = [step for phase in phases for step in plan(self._options, phase, rng)]
        seconds = sum(phase.seconds for phase in phases)
        self._tally.note("began", seconds)
        if self._options.then:
            self._tally.note("rate_changes_in", self._options.seconds)
        with suppress(TimeoutError):
            await asyncio.wait_for(self._offer(steps), seconds + self._options.linger)
        self._tally.note("ended")
        return self._tally

    async def _offer(self, steps: list[Step]) -> None:
        began = time.perf_counter()
        async with asyncio.TaskGroup() as running:
            for step in steps:
                await asyncio.sleep(began + step.due - time.perf_counter())
                running.create_task(self._step(step, began + step.due))

    async def _step(self, step: Step, due: float) -> None:
        self._tally.note("offered", self._options.group)
        self._tally.note(f"offered {step.kind}", self._options.group)
        rng = random.Random(step.seed)
        parents = self._parents[step.family]
        [parent] = rng.choices(parents, [1 / rank for rank in range(1, len(parents) + 1)])
        self._forking.append(parent)
        try:
            if step.crash_loop:
                group, due = await self._fork_with_crash_loop(parent.cluster)
            else:
                group = await parent.cluster.fork(self._options.group, **self._fork_options)
        except coppice.Error as error:
            note(f"missed: {error}")
            self._tally.note("refused", self._options.group)
            self._tally.note(f"refused {step.kind}", self._options.group)
            self._tally.note("ready", MISS)
            self._tally.note("usable", MISS)
            return
        finally:
            self._forking.remove(parent)

        waited = getattr(group.cut, "waited", 0)
        self._tally.note("wait", waited)
        self._tally.note("ready", time.perf_counter() - due - waited)
        self._tally.note("started", len(group))
        self._tally.note("pause", group.cut.parent_pause)
        self._tally.note("hosts", len({cluster.host for cluster in group}))
        nodes = [Node(each, copy.deepcopy(parent.state)) for each in group]
        await self._time_first_commands(step.family, nodes, due + waited, rng)
        try:
            winners = await self._compete(step, group, nodes, rng)
            await self._adopt(step, winners)
        except coppice.Error as error:
            note(f"missed: {error}")
            self._tally.note("keep", MISS)

    async def _fork_with_crash_loop(
        self, parent: coppice.aio.Cluster
    ) -> tuple[coppice.aio.Group, float]:
        """Breaks one copy and forks that, as a task's set-up does. Also returns when it asked."""
        async with await parent.fork(1, **self._fork_options) as [broken]:
            (await broken["m1"].exec(f"{loads.CRASH_LOOP} && sleep {CRASH_LOOP_LEAD_S}")).check()
            due = time.perf_counter()
            return await broken.fork(self._options.group, **self._fork_options), due

    async def _time_first_commands(
        self, family: Family, nodes: list[Node], since: float, rng: random.Random
    ) -> None:
        async def echo(node: Node, token: str) -> bool:
            try:
                results = await node.cluster.exec(["/bin/echo", token])
            except coppice.Error as error:
                note(f"missed: {error}")
                return False
            if all(result.stdout == token + "\n" for result in results):
                node.stamps.append(Stamp.of(max(results, key=lambda each: each.ended_ns or 0)))
            elif all(result.ok for result in results):
                self._tally.note("wrong_answers")
            return bool(node.stamps)

        echoed = await asyncio.gather(*(echo(node, f"{rng.getrandbits(64):x}") for node in nodes))
        self._tally.note("usable", time.perf_counter() - since if all(echoed) else MISS)
        if family.is_swarm:
            node = rng.choice(nodes)
            listed = await self._run(node, Operator(node.state, rng).list_nodes())
            self._tally.note("node_list", time.perf_counter() - since if listed else MISS)
            if not listed:
                node.stamps.clear()

    async def _compete(
        self, step: Step, group: coppice.aio.Group, nodes: list[Node], rng: random.Random
    ) -> list[Node]:
        """Runs every rollout, protects the winners and returns them, and prunes the rest."""
        best = group.best(WINNERS) if self._options.best else None

        async def compete(node: Node, seed: int) -> None:
            await self._rollout(step, node, random.Random(seed))
            if best:
                await best.offer(node.cluster, node.reward)

        await asyncio.gather(*(compete(node, rng.getrandbits(64)) for node in nodes))
        if self._options.clock == "live" and (finished := [n for n in nodes if n.reward]):
            self._tally.note("spread", spread(node.pace for node in finished))
            self._tally.note("spread_but_for_idle", spread(n.pace_but_for_idle for n in finished))

        began = time.perf_counter()
        ranked = sorted(nodes, key=lambda node: -node.reward)
        winners, losers = ranked[:WINNERS], ranked[WINNERS:]
        if best:
            await best.close()
        elif self._mixed:
            await asyncio.gather(*(node.cluster.protect() for node in winners))
            await asyncio.gather(*(node.cluster.prune() for node in losers))
        else:
            await group.keep(node.cluster for node in winners)
        self._tally.note("keep", time.perf_counter() - began)
        return winners

    async def _rollout(self, step: Step, node: Node, rng: random.Random) -> None:
        if not node.stamps:  # One of its first commands failed.
            return self._tally.note("failed")
        think = self._options.think * (STRAGGLER_SLOWNESS if rng.random() < STRAGGLER_CHANCE else 1)
        count = rng.randint(*self._options.commands)
        commands = step.family.operator(node.state, rng).commands(count)
        if self._mixed:
            commands = loads.with_large_files(commands, count, node.state, rng)

        recent = node.stamps[0]  # Where the stretch begins whose pace has yet to be noted.
        for command in commands:
            thought_s = think * rng.lognormvariate(-0.5, 1)  # The factor's mean is 1.
            node.idled_s += max(thought_s - (self._options.idle or math.inf), 0)
            due = time.perf_counter() + thought_s
            await asyncio.sleep(due - time.perf_counter())
            self._tally.note("generator_lag", time.perf_counter() - due)
            if not await self._run(node, command):
                return self._tally.note("failed")
            if node.stamps[-1].wall - recent.wall >= PACE_OVER_S:
                self._tally.note("recent_pace", node.stamps[-1].pace_since(recent))
                recent = node.stamps[-1]

        if self._options.score and not await self._score(step.family, node, rng):
            return self._tally.note("failed")
        self._tally.note("pace", node.pace)
        if recent is node.stamps[0]:
            self._tally.note("recent_pace", node.pace)
        self._tally.note("finished")
        if self._options.clock == "stepped" or node.pace >= LIVE_PACE:
            self._tally.note("good")
            self._tally.note(f"good {step.kind}")
        elif node.pace_but_for_idle >= LIVE_PACE:
            self._tally.note("slow_only_for_idle")
        node.reward = 1 + rng.random()

    async def _score(self, family: Family, node: Node, rng: random.Random) -> bool:
        """Probes a throwaway fork, as `coppice.rl` does. Returns whether every answer was right."""
        began = time.perf_counter()
        try:
            options: dict[str, Any] = self._fork_options | {"clock": "stepped"}
            async with await node.cluster.fork(1, **options) as [judged]:
                await judged.advance(SETTLE_BEFORE_SCORE_S)
                for probe in family.operator(node.state, rng).probes():
                    result = await judged[probe.machine].exec(probe.script, timeout=600)
                    if not self._check(probe, result):
                        return False
        except coppice.Error as error:
            note(f"missed: {error}")
            self._tally.note("score", MISS)
            return False
        self._tally.note("score", time.perf_counter() - began)
        return True

    async def _run(self, node: Node, command: Command) -> bool:
        """Whether the command gave the right answer."""
        began = time.perf_counter()
        try:
            result = await node.cluster[command.machine].exec(command.script, timeout=600)
            self._tally.note("command", time.perf_counter() - began)
            node.stamps.append(Stamp.of(result))
            if self._options.settle:
                await node.cluster.advance(self._options.settle)
        except coppice.Error as error:
            note(f"missed: {error}")
            self._tally.note("command", MISS)
            return False
        return self._check(command, result)

    def _check(self, command: Command, result: coppice.Result) -> bool:
        if not (result.ok and command.accepts(result.stdout)):
            note(f"wrong answer to {command}: {result}")
            self._tally.note("wrong_answers")
            return False
        command.remember(result.stdout.strip())
        return True

    async def _adopt(self, step: Step, winners: list[Node]) -> None:
        """Makes winners parents, unless they have a crash loop to pass on, and retires old ones."""
        fit = [node for node in winners if node.reward and not step.crash_loop]
        parents = fit + self._parents[step.family]
        surplus = parents[math.ceil(self._options.parents / len(self._parents)) :]
        retired = [node for node in surplus if node not in self._forking]
        self._parents[step.family] = [node for node in parents if node not in retired]
        for node in retired + [node for node in winners if node not in fit]:
            await node.cluster.prune(force=True)

    async def prune_all(self) -> None:
        for node in itertools.chain(*self._parents.values()):
            await node.cluster.prune(force=True)


def spread(paces: Iterable[float]) -> float:
    ordered = sorted(paces)
    return ordered[-1] - ordered[0]


def idle_option(options: argparse.Namespace) -> dict[str, Any]:
    return {"idle": options.idle} if options.idle else {}


def create_roots(options: argparse.Namespace, fleet: coppice.Fleet) -> list[str]:
    """One for each family, with its work under way."""
    roots = []
    for family in families_of(options):
        root = fleet.create(family.environment, progress=note, **idle_option(options))
        root["m1"].exec(family.work).check()
        roots.append(root)
    fleet.group(roots).advance(20)
    return [root.id for root in roots]


async def train(options: argparse.Namespace, folder: Path, roots: list[str], index: int) -> Tally:
    async with coppice.aio.connect(folder) as fleet:
        training = Training(options, [await fleet.get(root) for root in roots])
        tally = await training.run(index)
        await training.prune_all()
        return tally


def train_in_process(
    options: argparse.Namespace, folder: Path, roots: list[str], index: int
) -> Tally:
    return asyncio.run(train(options, folder, roots, index))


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
        trees = [create_roots(options, fleet) for _ in range(options.processes)]
        cpu_before = figures.cpu_seconds(fleet.hosts())
        runs = [
            pool.submit(train_in_process, options, folder, roots, index)
            for index, roots in enumerate(trees)
        ]
        with host_loss.watching(folder) as losses:
            watch(fleet, runs, tally)
        for loss in losses:
            tally.samples["orphan"] += [(loss.died, took) for took in loss.answers]
        for run in runs:
            tally.add(dict(run.result().samples))
        if options.tally:
            tally.save(Path(options.tally), options)
        cpu = figures.cpu_seconds(fleet.hosts()) - cpu_before
        return {
            "peak_resident_mib": figures.peak_resident_mib(fleet.hosts()),
            "cpu_seconds_a_rollout": round(cpu / max(sum(tally.values("finished")), 1), 2),
            **tally.figures(),
        }


def parse_command_line(parser: argparse.ArgumentParser) -> argparse.Namespace:
    parser.add_argument("--load", choices=["light", "mixed"], default="light")
    parser.add_argument("--seconds", type=float, default=600, help="for which steps arrive")
    parser.add_argument("--linger", type=float, default=3600, help="then, for the last rollouts")
    parser.add_argument("--rate", type=float, default=1500, help="rollouts offered an hour")
    parser.add_argument("--then", type=float, nargs=2, metavar=("RATE", "SECONDS"), help="next")
    parser.add_argument("--think", type=float, default=1, help="mean seconds between commands")
    parser.add_argument("--commands", type=int, nargs=2, default=[20, 50], metavar=("MIN", "MAX"))
    parser.add_argument("--parents", type=int, default=8, help="winners kept, by each process")
    parser.add_argument("--processes", type=int, default=1, help="that generate the load")
    parser.add_argument("--clock", choices=["live", "stepped"], default="live")
    parser.add_argument("--settle", type=float, default=0, help="guest seconds after each command")
    parser.add_argument("--score", action="store_true", help="probe a fork of each at its end")
    parser.add_argument("--wait", type=float, default=0, help="seconds that a fork waits for room")
    parser.add_argument("--idle", type=float, default=0, help="stop clocks unused for this long")
    parser.add_argument("--best", action="store_true", help="prune each rollout once it is beaten")
    parser.add_argument("--short", action="store_true", help=f"change the defaults to {SHORT}")
    parser.add_argument("--tally", metavar="FILE", help="also save every sample, for tally.py")
    parser.set_defaults(overcommit=1)
    if parser.parse_args().short:
        parser.set_defaults(**SHORT)
    return parser.parse_args()


def main() -> int:
    options = parse_command_line(figures.command_line(__doc__))
    with figures.fleet_folder(options) as folder:
        measured = measure(options, folder, Tally())
    figures.report(options, measured)
    return 1 if measured["rollouts"]["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(main())
