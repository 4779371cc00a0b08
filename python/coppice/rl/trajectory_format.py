"""An episode as plain data, which outlives its cluster (docs/evaluation.md)."""

from __future__ import annotations

from dataclasses import asdict
from typing import TYPE_CHECKING, Any

from . import origins
from .task import Score

if TYPE_CHECKING:
    from .episode import Episode

Trajectory = dict[str, Any]

FORMAT = 1


def scored(episode: Episode, score: Score, digest: str) -> Trajectory:
    return {
        **unscored(episode),
        "digest": digest,
        "reward": score.reward,
        "goals": dict(score.goals),
        "damage": list(score.damage),
    }


def failed(episode: Episode, error: BaseException) -> Trajectory:
    return {**unscored(episode), "error": f"{type(error).__name__}: {error}"}


def unscored(episode: Episode) -> Trajectory:
    """The part of a trajectory that asks nothing of the fleet."""
    made_from = episode.cluster.labels.get(origins.DIGEST)  # An export loses its labels.
    return {
        "format": FORMAT,
        "task": episode._family.name,
        **({"task_version": episode.task.version} if episode.task.version else {}),
        **({"looks": True} if episode.looks else {}),
        "environment": origins.name_of(episode.task),
        **({"environment_digest": made_from} if made_from else {}),
        "level": episode.task.level,
        "faults": list(episode.task.faults),
        # As text, since JavaScript and jq would round it.
        "seed": str(episode.seed),
        "arch": episode.cluster.arch,
        "machine_version": episode.cluster.machine_version,
        "prompt": episode.prompt,
        "steps": [asdict(step) for step in episode.steps],
        **({"cut_short": episode._unfinished_action} if episode._unfinished_action else {}),
    }
