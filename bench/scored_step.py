"""Training steps as a trainer makes them: start, fork, play, score, keep two and prune the rest.

A step plays `--groups` groups at once, on generated tasks that are drawn unevenly from `--tasks`.
Each sibling follows a script of its own (sibling_scripts.py). Every observation is checked against
a pattern, and every reward against the script's. The fleet must be on this machine, with no other
work. The environment's boot and the base that its tasks share are made before the clock starts.

Afterwards the episode that ended last is played again alone. That must give the same observations
and reward, and shows how much of its time it had spent waiting for the others.
"""

import argparse
import os
import random
import re
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any

import figures
from process_meter import ProcessMeter
from sibling_scripts import MOST_TURNS, Script, ScriptWriter, Turn, unevenly

import coppice
from coppice import rl

GROUP_SIZES = (8, 16, 32, 48)
KEPT = 2


@dataclass
class Sibling:
    """A script, and what came of playing it."""

    script: Script
    steps: list[rl.Step] = field(default_factory=list)
    requests_s: list[tuple[str, float]] = field(default_factory=list)
    """How long each turn and the score took, by kind."""
    ended: dict[str, float] = field(default_factory=dict)
    """When each phase ended."""
    thought_s: float = 0
    score: rl.Score | None = None

    @property
    def busy_s(self) -> float:
        return sum(seconds for _, seconds in self.requests_s)

    def take_a_turn(self, episode: rl.Episode, think: float, looks: bool) -> rl.Step:
        turn = self.script.turns[len(self.steps)]
        time.sleep(think * turn.think_s)
        self.thought_s += think * turn.think_s
        began = time.monotonic()
        if looks and turn.only_looks:
            step = episode.call("look", {"machine": turn.machine, "command": turn.text})
        else:
            step = episode.act(turn.action)
        self.ended["play"] = time.monotonic()
        self.requests_s.append((turn.kind, self.ended["play"] - began))
        self.steps.append(step)
        return step

    def time_score(self, score: Callable[[], rl.Score]) -> rl.Score:
        self.score = score()
        self.ended["score"] = time.monotonic()
        self.requests_s.append(("score", self.ended["score"] - self.ended["play"]))
        return self.score

    def wrong_answers(self) -> list[str]:
        wrong = [
            f"{turn.action!r} gave {step.observation[:300]!r}"
            for turn, step in zip(self.script.turns, self.steps, strict=True)
            if step.format_error or not re.search(turn.answer, step.observation, re.MULTILINE)
        ]
        if not self.score or self.score.reward != self.script.reward:
            repairs = [turn.action for turn in self.script.turns if turn.kind == "repair"]
            wrong.append(f"{repairs} should earn {self.script.reward}, and got {self.score!r}")
        return wrong


@dataclass
class Group:
    task: rl.Task
    siblings: list[Sibling]


class Trainer:
    def __init__(self, fleet: coppice.Fleet, options: argparse.Namespace) -> None:
        self._fleet, self._options = fleet, options
        self._draws = random.Random(options.seed)
        self._tasks = [self._draw_task() for _ in range(options.tasks)]
        self.wrong: list[str] = []

    def _draw_task(self) -> rl.Task:
        return rl.draw(self._draws.getrandbits(32), environment=self._options.environment)

    def _start(self, task: rl.Task) -> Any:
        looks: dict[str, Any] = {"looks": True} if self._options.looks else {}
        return rl.start(self._fleet, task, seed=self._options.seed, **looks)

    def warm_up(self) -> None:
        with self._start(self._draw_task()):
            pass

    def draw_step(self) -> list[Group]:
        groups = []
        for _ in range(self._options.groups):
            task = unevenly(self._draws, self._tasks)
            size = self._options.group or unevenly(self._draws, GROUP_SIZES)
            writer = ScriptWriter(self._draws, task, self._options.own_repairs)
            groups.append(Group(task, [Sibling(writer.draw()) for _ in range(size)]))
        return groups

    def play_step(self, groups: Sequence[Group]) -> None:
        with ThreadPoolExecutor(len(groups)) as threads:
            list(threads.map(self._play_group, groups))

    def _play_group(self, group: Group) -> None:
        unassigned = iter(group.siblings)
        assigned: dict[rl.Episode, Sibling] = {}

        def policy(episode: rl.Episode) -> rl.Step:
            if not episode.steps:
                sibling = assigned[episode] = next(unassigned)
                sibling.ended |= {"start": started, "fork": time.monotonic()}
                score = episode.score
                episode.score = lambda: sibling.time_score(score)  # type: ignore
            return assigned[episode].take_a_turn(episode, self._options.think, self._options.looks)

        with self._start(group.task) as start:
            started = time.monotonic()
            size = len(group.siblings)
            played = rl.rollout(start, policy, size, MOST_TURNS, keep=KEPT, max_failures=0)
            kept = [assigned[episode].script.reward for episode in played.keep(KEPT)]
        for sibling in group.siblings:
            sibling.ended["prune"] = time.monotonic()
            self.wrong += [f"{group.task.name}: {each}" for each in sibling.wrong_answers()]
        if kept != sorted((each.script.reward for each in group.siblings), reverse=True)[:KEPT]:
            self.wrong.append(f"{group.task.name}: the episodes that were kept earn {kept}")

    def play_alone(self, task: rl.Task, first: Sibling) -> Sibling:
        """A last command gives it a state of its own, or else its score would be remembered."""
        *turns, done = first.script.turns
        own = Turn("script", "m0", "true", "")
        again = Sibling(first.script._replace(turns=[*turns, own, done]))
        with self._start(task) as start, start.fork()[0] as episode:
            for _ in again.script.turns:
                again.take_a_turn(episode, 0, self._options.looks)
            again.time_score(episode.score)
        self.wrong += [f"{task.name}, alone: {each}" for each in again.wrong_answers()]
        if again.steps[: len(turns)] != first.steps[: len(turns)]:
            self.wrong.append(f"{task.name}: an episode saw something else when played again")
        return again


def _rounded(values: dict[str, float], digits: int = 2) -> dict[str, float]:
    return {name: round(value, digits) for name, value in values.items()}


def _per_cent(values: dict[str, float]) -> dict[str, float]:
    total = sum(values.values())
    return _rounded({name: 100 * value / total for name, value in values.items()}, 1)


def _seconds_by_kind(siblings: Iterable[Sibling]) -> dict[str, float]:
    seconds: dict[str, float] = {"think": 0}
    for sibling in siblings:
        seconds["think"] += sibling.thought_s
        for kind, took in sibling.requests_s:
            seconds[kind] = seconds.get(kind, 0) + took
    return seconds


def _ranks(samples: Sequence[float], *percents: int) -> str:
    return "/".join(f"{figures.percentile(samples, each):.3g}" for each in percents)


def _repeated_share(groups: Iterable[Group]) -> float:
    """Of the commands, those that an earlier one in the same group spelt alike."""
    counts = [
        Counter(
            turn.action for each in group.siblings for turn in each.script.turns if turn.machine
        )
        for group in groups
    ]
    return 1 - sum(map(len, counts)) / sum(each.total() for each in counts)


def _describe_step(
    trainer: Trainer, groups: Sequence[Group], meter: ProcessMeter
) -> dict[str, object]:
    """Phases count from the step's beginning, and give when half, 90% and all had ended."""
    siblings = [sibling for group in groups for sibling in group.siblings]
    first, last = meter.samples[0], meter.samples[-1]
    at_90 = meter.at(figures.percentile([each.ended["score"] for each in siblings], 90))
    task, slowest = max(
        ((group.task, sibling) for group in groups for sibling in group.siblings),
        key=lambda pair: pair[1].ended["score"],
    )
    alone = trainer.play_alone(task, slowest)
    start_s = slowest.ended["start"] - first.time_s
    engine_s = last.cpu_s["engine"] - first.cpu_s["engine"]
    return {
        "tasks": [f"{len(g.siblings)} {'+'.join(g.task.faults) or 'healthy'}" for g in groups],
        "phases_s": {
            phase: _ranks([each.ended[phase] - first.time_s for each in siblings], 50, 90, 100)
            for phase in ("start", "fork", "play", "score", "prune")
        },
        "cores_to_90_pct": _per_cent({k: v - first.cores_s[k] for k, v in at_90.cores_s.items()}),
        "last_episode_s": {
            "ending": slowest.script.ending,
            "turns": len(slowest.steps),
            "think": round(slowest.thought_s, 1),
            "requests": round(slowest.busy_s, 1),
            "alone": round(alone.busy_s, 1),
            "score_alone": round(alone.requests_s[-1][1], 1),
        },
        # The step can end neither before the cores have run the guests, nor before that episode.
        "limit_s": _rounded(
            {
                "cores": engine_s / len(os.sched_getaffinity(0)),
                "chain": start_s + slowest.thought_s + alone.busy_s,
            },
            1,
        ),
    }


def _describe_all(groups: Sequence[Group], meters: Sequence[ProcessMeter]) -> dict[str, object]:
    siblings = [sibling for group in groups for sibling in group.siblings]
    spans = [(meter.samples[0], meter.samples[-1]) for meter in meters]
    cpu_s = {
        kind: sum(last.cpu_s[kind] - first.cpu_s[kind] for first, last in spans) / len(siblings)
        for kind in spans[0][0].cpu_s
    }
    requests = [request for sibling in siblings for request in sibling.requests_s]
    seconds = _seconds_by_kind(siblings)
    return {
        "p50/p99_s": {
            kind: _ranks([took for each, took in requests if each == kind], 50, 99)
            for kind in sorted(seconds.keys() - {"think", "done"})
        },
        "episodes_time_pct": _per_cent({k: v for k, v in seconds.items() if k != "done"}),
        "load": {
            "episodes": len(siblings),
            "turns": sum(len(each.steps) for each in siblings),
            "mean_reward": round(sum(each.script.reward for each in siblings) / len(siblings), 2),
            "repeated_commands": round(_repeated_share(groups), 2),
        },
        "mib": {
            "peak": max(each.resident_bytes for m in meters for each in m.samples) >> 20,
            "written": sum(last.written_bytes - first.written_bytes for first, last in spans) >> 20,
            "sent": sum(last.sent_bytes - first.sent_bytes for first, last in spans) >> 20,
        },
        "steps_s": [round(last.time_s - first.time_s, 1) for first, last in spans],
        "cpu_s_an_episode": _rounded({**cpu_s, "all": sum(cpu_s.values())}),
    }


def _options() -> argparse.Namespace:
    parser = figures.command_line(__doc__)
    parser.set_defaults(memory="64GiB")
    parser.add_argument("--steps", type=int, default=1)
    parser.add_argument("--groups", type=int, default=1, help="in each step")
    parser.add_argument("--tasks", type=int, default=16, help="how many there are to draw from")
    parser.add_argument("--mixed", action="store_true", help="draw each group's size, from 8 to 48")
    parser.add_argument("--think", type=float, default=0, help="1 is a real model's think times")
    parser.add_argument("--looks", action="store_true", help="read with the action `look`")
    parser.add_argument("--own-repairs", action="store_true", help="no repair repeats another")
    options = parser.parse_args()
    if options.mixed:
        options.group = None
    return options


def main() -> None:
    options = _options()
    report: dict[str, object] = {}
    groups: list[Group] = []
    meters: list[ProcessMeter] = []
    with ExitStack() as stack:
        folder = stack.enter_context(figures.fleet_folder(options))
        fleet = stack.enter_context(coppice.connect(folder))
        trainer = Trainer(fleet, options)
        trainer.warm_up()
        for number in range(1, options.steps + 1):
            step = trainer.draw_step()
            with ProcessMeter(folder, fleet.hosts()) as meter:
                trainer.play_step(step)
            groups += step
            meters.append(meter)
            described = _describe_step(trainer, step, meter)
            report |= {f"{number}.{name}": figure for name, figure in described.items()}
    for wrong in trainer.wrong:
        figures.note(f"wrong: {wrong}")
    figures.report(options, report | _describe_all(groups, meters) | {"wrong": len(trainer.wrong)})
    if trainer.wrong:
        raise SystemExit(1)


if __name__ == "__main__":
    main()
