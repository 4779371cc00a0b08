"""Times whole steps of the main job, flat out: fork a group, run and score each copy, keep two.

Each copy gets its own random commands of an operator, with no time to think, and then the probes of
a judge. Every answer is checked. The next step forks a winner. A first step of four copies warms
the host up, and is not timed. It runs with the client of any commit since `baseline`.
"""

import argparse
import copy
import random
import time
from concurrent.futures import ThreadPoolExecutor

import figures
from rollout import Command, Operator, SwarmState

import coppice

WINNERS = 2
WARM_UP_COPIES = 4


def run(cluster: coppice.Cluster, command: Command) -> None:
    result = cluster[command.machine].exec(command.script, timeout=600)
    assert result.ok and command.accepts(result.stdout), (command, result)


def step(
    parent: coppice.Cluster, state: SwarmState, copies: int, commands: int
) -> tuple[coppice.Cluster, SwarmState]:
    """Returns a winner."""

    def roll_out(cluster: coppice.Cluster, seed: int) -> SwarmState:
        own = copy.deepcopy(state)
        operator = Operator(own, random.Random(seed))
        for command in operator.commands(commands):
            run(cluster, command)
        for probe in operator.probes():
            run(cluster, probe)
        return own

    group = parent.fork(copies)
    with ThreadPoolExecutor(copies) as callers:
        states = list(callers.map(roll_out, group, [random.getrandbits(64) for _ in group]))
    winners = random.sample(range(copies), WINNERS)
    group.keep(group[index] for index in winners)
    return group[winners[0]], states[winners[0]]


def measure(options: argparse.Namespace, fleet: coppice.Fleet) -> dict[str, object]:
    base = fleet.create(options.environment, progress=figures.note)
    winner = step(base, SwarmState(), WARM_UP_COPIES, options.commands)
    seconds, core_seconds = [], []
    for _ in range(options.steps):
        cpu_before, began = figures.cpu_seconds(fleet.hosts()), time.perf_counter()
        winner = step(*winner, options.group, options.commands)
        seconds.append(round(time.perf_counter() - began, 1))
        core_seconds.append(round(figures.cpu_seconds(fleet.hosts()) - cpu_before))
    peak = figures.peak_resident_mib(fleet.hosts())
    return {"peak_resident_mib": peak, "core_seconds": core_seconds, "step_seconds": seconds}


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("--steps", type=int, default=3)
    parser.add_argument("--commands", type=int, default=5, help="in each copy, before its probes")
    options = parser.parse_args()
    random.seed(options.seed)
    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        measured = measure(options, fleet)
    figures.report(options, measured)


if __name__ == "__main__":
    main()
