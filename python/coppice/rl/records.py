"""An episode's own record, from which another process can take it up.

It is kept on the judge's machine. So it is as durable as the cluster, forks inherit it, it goes
when they are pruned, and the agent can neither read nor change it.
"""

import ast
import json
from collections.abc import Mapping
from dataclasses import dataclass

from .. import errors
from ..blocking import Cluster
from ..values import Moment
from .actions import LONGEST_ACTION, Step, shorten
from .judge_machine import JUDGE

_FOLDER = "/run/episode"
_MOST_BYTES = 128 << 20


@dataclass(frozen=True)
class Start:
    """What all episodes of one start share."""

    task: str
    is_bundled: bool
    """False also for a task that is derived from a bundled one, and has kept its name."""
    seed: int
    baseline: Mapping[str, object]


def write_start(cluster: Cluster, start: Start) -> None:
    _write(cluster, 0, {**vars(start), "baseline": repr(start.baseline)})


def write_step(cluster: Cluster, number: int, step: Step) -> None:
    """Steps are numbered from 1. Only an action that was refused can be too long to keep."""
    _write(cluster, number, {**vars(step), "action": shorten(step.action, 4 * LONGEST_ACTION)})


def _write(cluster: Cluster, number: int, fields: Mapping[str, object]) -> None:
    cluster[JUDGE].write(f"{_FOLDER}/{number:09}", json.dumps(fields) + "\n")


def read(copy: Cluster) -> tuple[Start, list[Step]]:
    """This is an input, which would part an episode from its siblings. So give it a fork."""
    lines = copy[JUDGE].exec(f"cat {_FOLDER}/*", max_output=_MOST_BYTES).check().stdout.splitlines()
    start, *steps = map(json.loads, lines)
    try:
        baseline = ast.literal_eval(start["baseline"])
    except (ValueError, SyntaxError) as error:
        raise errors.InvalidRequest(
            f"cannot attach to an episode of {start['task']}. Have its `keep` probes give only "
            f"numbers, text, bytes and plain collections of those, not {start['baseline'][:200]}"
        ) from error
    return Start(**start | {"baseline": baseline}), [Step(**step) for step in steps]


def first_unrecorded_input(cluster: Cluster) -> Moment | None:
    """The moment before the first input since the last step that was recorded, if there is one."""
    first = None
    for each in reversed(cluster.history()):
        if each.machine == JUDGE:
            return first
        if each.kind != "reseed":
            first = each.moment
    if first:
        raise errors.NotFound(
            f"episode {cluster.id} has run on too far to go back to its last step"
        )
    return None
