"""The folder of an evaluation: its trajectories, their summary, and a page that shows them."""

import fcntl
import json
import os
import re
import statistics
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from importlib import resources
from pathlib import Path
from typing import Any

from .. import errors
from ..rl.trajectory_format import Trajectory

TRAJECTORIES = "trajectories.jsonl"


def read(path: Path) -> list[Trajectory]:
    """Of a file or a folder. A last line that a crash cut short is left out."""
    path = path / TRAJECTORIES if path.is_dir() else path
    lines = path.read_bytes().split(b"\n")
    found = []
    for number, line in enumerate(lines, 1):
        try:
            found += [json.loads(line)] if line.strip() else []
        except ValueError as error:
            if number < len(lines):
                raise errors.InvalidRequest(f"line {number} of {path} is not JSON") from error
    if not all(isinstance(each, dict) and "task" in each for each in found):
        raise errors.InvalidRequest(f"{path} does not hold trajectories")
    return found


class Results:
    """It only ever adds to the trajectories, so a run that is repeated goes on where it stopped."""

    def __init__(self, folder: Path, settings: Mapping[str, object]) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._folder = folder
        self._settings = settings
        self._writing = threading.Lock()
        self._file = open(folder / TRAJECTORIES, "a+b", buffering=0)
        try:
            fcntl.flock(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise errors.InvalidRequest(f"another evaluation is writing to {folder}") from error
        found = read(folder)
        if other := [each for each in found if each.get("settings") != settings]:
            raise errors.InvalidRequest(
                f"{folder} has trajectories of {other[0].get('settings')}, and this run is of "
                f"{settings}. Choose another --out."
            )
        self._end_the_last_line(len(found))
        self._latest = {(each["task"], each["rollout"]): each for each in found}

    def _end_the_last_line(self, count: int) -> None:
        content = (self._folder / TRAJECTORIES).read_bytes()
        if tail := content.rpartition(b"\n")[2]:
            if count == len([line for line in content.split(b"\n") if line.strip()]):
                self._file.write(b"\n")
            else:
                self._file.truncate(len(content) - len(tail))

    def scored(self, tasks: Iterable[str]) -> list[Trajectory]:
        asked = set(tasks)
        return [
            each for each in self._latest.values() if each["task"] in asked and "reward" in each
        ]

    def is_scored(self, task: str, rollout: int) -> bool:
        return "reward" in self._latest.get((task, rollout), {})

    def tasks_with_errors(self) -> set[str]:
        return {each["task"] for each in self._latest.values() if "reward" not in each}

    def judges_seed(self, task: str) -> int | None:
        """That of the task's earlier rollouts, which later ones must share to be their siblings."""
        seeds = (each.get("seed") for each in self._latest.values() if each["task"] == task)
        return next((int(seed) for seed in seeds if seed), None)

    def add(self, trajectory: Trajectory) -> None:
        trajectory = {**trajectory, "settings": self._settings}
        with self._writing:
            line = memoryview(json.dumps(trajectory).encode() + b"\n")
            while line:
                line = line[self._file.write(line) :]
            os.fsync(self._file.fileno())
            self._latest[trajectory["task"], trajectory["rollout"]] = trajectory

    def finish(self, tasks: Sequence[str], rollouts: int) -> dict[str, Any]:
        """Writes the summary and the page, of these tasks alone, and gives the summary."""
        asked = [(task, rollout) for task in dict.fromkeys(tasks) for rollout in range(rollouts)]
        with self._writing:
            trajectories = [self._latest[each] for each in asked if each in self._latest]
        summary: dict[str, Any] = {
            **self._settings,
            "not_played": len(asked) - len(trajectories),
            **summarize(trajectories),
        }
        (self._folder / "summary.json").write_text(json.dumps(summary, indent=2) + "\n")
        (self._folder / "report.html").write_text(page(trajectories, summary), encoding="utf-8")
        return summary


def summarize(trajectories: Sequence[Trajectory]) -> dict[str, Any]:
    """An episode that raised an error is counted as that, and is in no average."""
    scored = [each for each in trajectories if "reward" in each]
    groups = [[each["reward"] for each in group] for group in _by(scored, _task).values()]
    siblings = [rewards for rewards in groups if len(rewards) > 1]
    means = [statistics.fmean(rewards) for rewards in groups]
    steps = [step for each in scored for step in each["steps"]]
    return {
        "errors": len(trajectories) - len(scored),
        **_rates(scored),
        # Over tasks, since siblings are not independent.
        "standard_error": statistics.stdev(means) / len(means) ** 0.5 if means[1:] else None,
        "damaged": _mean(bool(each["damage"]) for each in scored),
        "mean_steps": _mean(len(each["steps"]) for each in scored),
        "format_errors": _mean(step["format_error"] for step in steps),
        "groups_with_equal_rewards": _mean(len(set(rewards)) == 1 for rewards in siblings),
        "by_level": {k: _rates(v) for k, v in _by(scored, lambda each: [each["level"]]).items()},
        "by_fault": {k: _rates(v) for k, v in _by(scored, lambda each: each["faults"]).items()},
    }


def page(trajectories: Sequence[Trajectory], summary: Mapping[str, object]) -> str:
    """One file, which needs no server and no fleet."""
    shown = [{**each, "messages": None} for each in trajectories]
    data = json.dumps({"summary": summary, "trajectories": shown}).replace("<", "\\u003c")
    modules = re.sub(r"(?m)^import .*", "", _resource("dom.js") + _resource("rewards.js"))
    template = _resource("report.html").replace("/* STYLE */", _resource("rewards.css"))
    return template.replace("/* MODULES */", modules).replace('"DATA"', data)


def _resource(name: str) -> str:
    return resources.files(__package__).joinpath(name).read_text(encoding="utf-8")


def _task(trajectory: Trajectory) -> list[str]:
    return [trajectory["task"]]


def _by(
    trajectories: Iterable[Trajectory], keys: Callable[[Trajectory], Iterable[str]]
) -> dict[str, list[Trajectory]]:
    groups = defaultdict(list)
    for each in trajectories:
        for key in filter(None, keys(each)):
            groups[key].append(each)
    return dict(sorted(groups.items()))


def _rates(scored: Sequence[Trajectory]) -> dict[str, float | None]:
    return {
        "episodes": len(scored),
        "mean_reward": _mean(each["reward"] for each in scored),
        "solved": _mean(each["reward"] == 1 for each in scored),
    }


def _mean(values: Iterable[float]) -> float | None:
    listed = list(values)
    return statistics.fmean(listed) if listed else None
