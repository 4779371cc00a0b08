"""Gives an episode as plain data, and plays that again exactly."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from .. import errors
from ..blocking import Fleet
from ..lease import Lease
from . import starts
from .actions import Step
from .catalog import as_named, find_task
from .copies import ThrowawayCopies
from .episode import Episode, _Family
from .task import Score, Task
from .trajectory_format import FORMAT, Trajectory, scored


class ReplayDiffers(errors.Error):
    """A trajectory did not lead to what it recorded. The message says where they part."""


def trajectory(episode: Episode, score: Score | None = None) -> Trajectory:
    """What `json.dumps` takes, and `replay` plays again. Without a `score`, it asks for one."""
    return scored(episode, score or episode.score(), episode.cluster.digest())


def replay(fleet: Fleet, recorded: Mapping[str, Any], task: Task | str | None = None) -> Score:
    """Takes a trajectory's steps from a new start, and gives its score.

    Raises ReplayDiffers unless each observation, the digest and the score are as recorded. `task`
    is needed unless it was started by its name. If that is MODULE:NAME, this imports the module.
    """
    if recorded.get("format", FORMAT) != FORMAT:
        raise errors.InvalidRequest(f"this release reads trajectories of format {FORMAT} only")
    try:
        name, seed = recorded["task"], int(recorded["seed"])
        machines = {key: recorded[key] for key in ("arch", "machine_version")}
        steps = [Step(**step) for step in recorded["steps"]]
        # jq and JavaScript write 60.0 as 60, and a step's record is a part of the digest.
        steps = [replace(step, timeout=float(step.timeout)) for step in steps]
        expected = {key: recorded[key] for key in ("digest", "reward", "goals", "damage")}
    except (KeyError, TypeError, ValueError) as error:
        raise errors.InvalidRequest(f"that is not a scored trajectory: {error!r}") from error
    task = as_named(find_task(task or name), str(name))
    if recorded.get("task_version", task.version) != task.version:
        raise ReplayDiffers(
            f"{name} was played at version {recorded['task_version']}, and is now {task.version!r}"
        )
    with Lease(fleet) as lease:
        cluster, begun = starts.make(lease, task, seed, None, **machines)
        episode = Episode(_Family.of(lease, task, begun, name), cluster)
        for number, step in enumerate(steps, 1):
            if step.format_error:  # It did nothing, but its record is part of the state.
                episode._take(lambda: step, None)
            elif (taken := episode.act(step.action, timeout=step.timeout)) != step:
                raise ReplayDiffers(f"step {number} of {name} gave {taken}, and not {step}")
        # Not from the cache of scores, which may have this very one.
        with ThrowawayCopies(lease, cluster) as copies:
            score = task.judge(
                copies.fresh(), begun.baseline, seed, answer=episode.answer, fresh_copy=copies.fresh
            )
        found = trajectory(episode, score)
    for key, value in expected.items():
        if found[key] != value:
            raise ReplayDiffers(f"{name} ended with the {key} {found[key]}, and not {value}")
    return score
