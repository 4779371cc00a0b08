"""A training step's burst of forks: many groups at once, each from a parent of its own.

The parents are spread evenly over the hosts, and run a few commands before each burst, so that no
cut has been forked before. One process then asks for all the copies at once, and gives each a
command of its own on every machine. It asks in these ways, by turns:

  groups    fork(n) of each parent, and one call for its group's commands
  singles   fork(1) for each copy, and one call for each copy's command, as most trainers do

The times are from the start of the burst until half of the copies, nine tenths and all of them are
ready, and then usable. The figures of the median burst come last, and those of each before them.
To measure another commit, run this file with that build's bin/python.
"""

import argparse
import asyncio
import random
import signal
import sys
import time
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

import figures
import pinned_fleet
from figures import note, percentile
from pinned_fleet import PinnedFleet
from rollout import Operator, SwarmState

import coppice
from coppice.aio import Cluster

WAYS = "groups", "singles"


@dataclass
class Burst:
    rng: random.Random
    began: float = field(default_factory=time.perf_counter)
    ready_s: list[float] = field(default_factory=list)
    usable_s: list[float] = field(default_factory=list)
    copies: list[Cluster] = field(default_factory=list)
    far_copies: int = 0
    cuts: set[tuple[str, coppice.Moment]] = field(default_factory=set)

    async def fork(self, parent: Cluster, count: int) -> None:
        group = await parent.fork(count)
        self.ready_s += [time.perf_counter() - self.began] * count
        self.copies += group
        self.far_copies += sum(copy.host != parent.host for copy in group)
        self.cuts.add((parent.id, group.cut.moment))

        tokens = {copy.id: f"{self.rng.getrandbits(64):x}" for copy in group}
        commands = [["/bin/echo", token] for token in tokens.values()]
        results = await (group.exec_each(commands) if count > 1 else group[0].exec(commands[0]))
        self.usable_s += [time.perf_counter() - self.began] * count
        assert len(results) == count * len(parent.machines), "some machine did not answer"
        for result in results:
            assert result.stdout == tokens[result.cluster_id] + "\n", f"wrong answer: {result}"


async def move_on(parent: Cluster, operator: Operator, commands: int) -> None:
    for command in operator.commands(commands):
        result = await parent[command.machine].exec(command.script, timeout=600)
        assert result.ok and command.accepts(result.stdout), f"wrong answer to {command}: {result}"
        command.remember(result.stdout.strip())


def read_totals(fleet: PinnedFleet) -> Counter[str]:
    return sum(fleet.read_meters().values(), Counter[str]())


async def run_burst(
    options: argparse.Namespace, fleet: PinnedFleet, calls: Sequence[tuple[Cluster, int]]
) -> tuple[Burst, dict[str, float]]:
    before, client_before = read_totals(fleet), time.process_time()
    burst = Burst(random.Random())
    await asyncio.gather(*(burst.fork(parent, count) for parent, count in calls))
    client_s, by_usable = time.process_time() - client_before, read_totals(fleet) - before
    await asyncio.sleep(options.linger)
    in_all = read_totals(fleet) - before

    measured: dict[str, float] = {
        f"{phase}_{name}_ms": round(1000 * percentile(seconds, rank))
        for phase, seconds in (("ready", burst.ready_s), ("usable", burst.usable_s))
        for name, rank in (("p50", 50), ("p90", 90), ("last", 100))
    }
    return burst, measured | {
        "far_copies": burst.far_copies,
        "fullest_host": max(Counter(copy.host for copy in burst.copies).values()),
        "cuts": len(burst.cuts),
        "cuts_borrowed": in_all["cuts_borrowed"],
        "moved_mb": round(in_all["peer_call_bytes"] / 1e6, 1),
        "transactions": by_usable["transactions"],
        "etcd_cpu_ms": by_usable["etcd_cpu_ms"],
        "client_cpu_ms": round(1000 * client_s),
        "daemon_cpu_ms": by_usable["cpu daemon"],
        "engine_cpu_ms": by_usable["cpu engine"],
        "guest_threads_cpu_ms": by_usable["cpu engine/guests"],
    }


async def measure(options: argparse.Namespace, fleet: PinnedFleet) -> dict[str, dict[str, float]]:
    rng = random.Random(options.seed)
    bursts: dict[str, list[dict[str, float]]] = {way: [] for way in options.ways}
    async with coppice.aio.connect(fleet.dir) as client:
        root = await client.create(options.environment, clock="stepped")
        homes = fleet.names[: options.parents_hosts]
        forked = await root.fork(options.parents, hosts=homes, reseed=True, clock=options.clock)
        await root.prune()
        parents = [(each, Operator(SwarmState(), random.Random(rng.random()))) for each in forked]

        for way in options.ways * options.bursts:
            await asyncio.gather(*(move_on(*each, options.commands) for each in parents))
            await asyncio.sleep(options.linger)
            rng.shuffle(parents)
            sizes = [options.group] if way == "groups" else [1] * options.group
            calls = [(parent, size) for parent, _ in parents for size in sizes]
            if options.interleave:
                rng.shuffle(calls)
            burst, measured = await run_burst(options, fleet, calls)
            note(f"{way}: " + "  ".join(f"{name} {each}" for name, each in measured.items()))
            bursts[way].append(measured)
            await client.group(burst.copies).prune()
    return {
        way: {name: percentile((each[name] for each in runs), 50) for name in runs[0]}
        for way, runs in bursts.items()
    }


def main() -> None:
    parser = figures.command_line(__doc__)
    pinned_fleet.add_options(parser)
    parser.add_argument("--parents", type=int, default=32)
    parser.add_argument("--parents-hosts", type=int, help="put them on only so many of the hosts")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=list(WAYS))
    parser.add_argument("--bursts", type=int, default=3, help="of each way")
    parser.add_argument("--clock", choices=["stepped", "live"], default="stepped")
    parser.add_argument("--commands", type=int, default=3, help="a parent's, before each burst")
    parser.add_argument("--interleave", action="store_true", help="mix the parents' calls")
    parser.add_argument("--linger", type=float, default=2, help="seconds before and after a burst")
    parser.set_defaults(group=16, hosts=4, threads=8, memory="16GiB", overcommit=1)
    options = parser.parse_args()
    if options.dir:
        parser.error("this starts a fleet of its own")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the hosts are stopped.
    with pinned_fleet.start(options) as fleet:
        fleet.warm_up(options.environment)
        measured = asyncio.run(measure(options, fleet))
    figures.report(options, measured)


if __name__ == "__main__":
    main()
