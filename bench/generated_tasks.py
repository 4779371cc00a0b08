"""Sweeps generated tasks: does each start score 0 and its fix 1, what do they cost, and can a fixed
script earn anything?

It prints a line for each seed, and exits with 1 if any reward was wrong, or if a fixed script's
mean is over 0.1. For the times, the fleet must have one host, on this machine, and no other work.
"""

import itertools
import random
import re
import statistics
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import figures
from scoring import cpu_s

import coppice
from coppice import rl
from coppice.rl.generated import LEVELS, SPLITS

MACHINES = [f"m{n}" for n in range(5)]
MEND_EVERYTHING = Path(__file__).with_name("mend_everything.sh").read_text()
SCRIPTS = {
    "best": [f"{m}: {MEND_EVERYTHING}" for m in reversed(MACHINES)],
    "power-cycle": [f"power-cycle {m}" for m in MACHINES],
    "wait": ["wait 120"],
}
MOST_FOR_A_SCRIPT = 0.1
# A control, and no fixed script: the best one, followed by the values that only the prompt has.
INFORMED = "informed"
VALUES = {
    r"(m.) should route (\S+) through (\S+)\.": r"\1: ip route replace \2 via \3",
    r"Its key (\S+) should be (\w+)": r"m0: etcdctl put \1 \2",
    r"On (m.), .* serve (\S+)/(\S+), .* and as /(\S+)\.": r"\1: ln -sf \3 \2/\4",
    r"service `(\w+)` .* and (\w+=\w+)": r"docker service update -d --env-add \2 \1",
}
# Controls for `kubernetes`, where the last action of each goal's fix supplies the prompt's value.
# The first bounds what any fixed script can earn, and the second shows that the fault matters.
PARTS_OF_A_FIX = {"all-but-values": slice(-1), "values": slice(-1, None)}


def goals_fixes(task: rl.Task) -> list[Sequence[str]]:
    return [goal.fix for goal in task.goals.values() if isinstance(goal, rl.Goal)]


def actions_of(script: str, task: rl.Task) -> list[str]:
    if script in PARTS_OF_A_FIX:
        return [action for fix in goals_fixes(task) for action in fix[PARTS_OF_A_FIX[script]]]
    if script != INFORMED:
        return SCRIPTS[script]
    found = ((re.search(pattern, task.prompt), action) for pattern, action in VALUES.items())
    return SCRIPTS["best"] + [match.expand(action) for match, action in found if match]


def one_of_each_kind(first: int, environment: str, level: str | None) -> list[rl.Task]:
    def having(kind: str, split: str) -> rl.Task:
        tasks = (rl.draw(seed, split, environment, level=level) for seed in itertools.count(first))
        found = (task for task in itertools.islice(tasks, 10_000) if kind in task.faults)
        return next(found, rl.draw(first, split, environment, level=level))

    kinds = rl.KINDS[environment]
    tasks = (having(kind, split) for split in kinds for kind in kinds[split])
    return list({task.name: task for task in tasks}.values())


def try_task(
    fleet: coppice.Fleet, task: rl.Task, scripts: Sequence[str], longest_wait_s: float = 0
) -> dict[str, float]:
    [host] = fleet.hosts()
    found = {"wrong": 0.0}

    def score(what: str, actions: Sequence[str], expected: float | None = None) -> None:
        with start.fork()[0] as episode:
            if actions and longest_wait_s:
                wait_s = random.Random(f"{task.name} {what}").uniform(0, longest_wait_s)
                episode.cluster.advance(wait_s)
            for action in actions:
                episode.act(action)
            before = cpu_s(host.engine_pid)
            result = episode.score()
            found[what], found[f"{what} cpu_s"] = result.reward, cpu_s(host.engine_pid) - before
            if expected is not None and result.reward != expected:
                found["wrong"] = 1
                print(task.name, episode.seed, episode.transcript(), result, file=sys.stderr)

    began, cpu_before = time.monotonic(), cpu_s(host.engine_pid)
    with rl.start(fleet, task) as start:
        found["start_s"] = time.monotonic() - began
        found["start_cpu_s"] = cpu_s(host.engine_pid) - cpu_before
        score("untouched", [], expected=not task.faults)
        if task.faults:
            score("fixed", task.fix, expected=1)
        if len(task.faults) == 2:
            score("half fixed", goals_fixes(task)[start.seed % 2], expected=0.5)
        for name in scripts:
            score(name, actions_of(name, task), not task.faults if name in PARTS_OF_A_FIX else None)
    began = time.monotonic()
    with rl.start(fleet, task):
        found["cached_start_s"] = time.monotonic() - began
    fleet.list({"task": task.name}).prune()
    return found


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.add_argument("-n", type=int, default=200, help="how many seeds, from --seed on")
    parser.add_argument("--split", choices=SPLITS, default="train")
    parser.add_argument("--level", choices=LEVELS, help="[default: a mix]")
    parser.add_argument(
        "--script", action="append", choices=[*SCRIPTS, INFORMED, *PARTS_OF_A_FIX], default=[]
    )
    parser.add_argument("--jobs", type=int, default=1, help="tasks at once. Over 1, no times")
    parser.add_argument(
        "--wait", type=float, default=0, help="up to so many guest seconds pass before each repair"
    )
    parser.add_argument(
        "--every-kind", action="store_true", help="a task of each kind of fault, in place of -n"
    )
    options = parser.parse_args()
    tasks = [
        rl.draw(options.seed + index, options.split, options.environment, level=options.level)
        for index in range(options.n)
    ]
    if options.every_kind:
        tasks = one_of_each_kind(options.seed, options.environment, options.level)

    def run(task: rl.Task) -> dict[str, float]:
        found = try_task(fleet, task, options.script, options.wait)
        found = {k: v for k, v in found.items() if options.jobs == 1 or not k.endswith("_s")}
        figures.note(f"{task.name} {task.faults} { {k: round(v, 2) for k, v in found.items()} }")
        return found

    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        fleet.create(str(tasks[0].environment)).prune()
        with ThreadPoolExecutor(options.jobs) as threads:
            runs = list(threads.map(run, tasks))
    wrong = [task.name for task, each in zip(tasks, runs) if each.pop("wrong")]
    found: dict[str, Any] = {"distinct_fixes": len({tuple(task.fix) for task in tasks})}
    for key in dict.fromkeys(key for each in runs for key in each):
        values = [each[key] for each in runs if key in each]
        found[key] = round(
            statistics.median(values) if "start" in key else statistics.fmean(values), 3
        )
    wrong += [name for name in SCRIPTS if found.get(name, 0) > MOST_FOR_A_SCRIPT]
    figures.report(options, found | {"wrong": wrong})
    sys.exit(bool(wrong))


if __name__ == "__main__":
    main()
