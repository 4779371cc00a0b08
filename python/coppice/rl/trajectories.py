"""Gives an episode as plain data, and plays that again exactly."""

from collections.abc import Mapping
from dataclasses import replace
from typing import Any

from .. import errors
from ..blocking import Cluster, Fleet
from ..lease import Lease
from . import origins, starts
from .actions import Step
from .catalog import as_named, find_task
from .episode import Episode, _Family
from .sharing import Siblings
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
    looks = bool(recorded.get("looks"))
    environment = origins.name_of(task)

    def check_origin(made: Cluster) -> None:
        now = made.labels[origins.DIGEST]
        if (then := recorded.get("environment_digest", now)) != now:
            raise ReplayDiffers(
                f"{name} was played on the environment {recorded.get('environment')}, whose digest "
                f"was {then}. That of {environment} is now {now}. Undo the edits to it, or use "
                "the build of it that was played on."
            )

    with Lease(fleet) as lease:
        cluster, begun = starts.make(lease, task, seed, None, check_origin, **machines)
        # With siblings of its own, so that nothing is taken from the episode that it checks.
        episode = Episode(_Family(lease, task, begun, Siblings(), name, looks), cluster)
        for number, step in enumerate(steps, 1):
            if step.format_error:  # It did nothing, but its record may be part of the state.
                episode._take(lambda: step, None)
            elif (taken := episode.act(step.action, timeout=step.timeout)) != step:
                raise ReplayDiffers(f"step {number} of {name} gave {taken}, and not {step}")
        score = episode._judge()
        found = trajectory(episode, score)
    for key, value in expected.items():
        if found[key] != value:
            raise ReplayDiffers(f"{name} ended with the {key} {found[key]}, and not {value}")
    return score
