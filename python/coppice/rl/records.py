"""An episode's own record, from which another process can take it up.

It is kept on the judge's machine. So it is as durable as the cluster, forks inherit it, it goes
when they are pruned, and the agent can neither read nor change it.
"""

import ast
import json
from collections.abc import Mapping, Set
from dataclasses import dataclass
from typing import NamedTuple

from .. import errors
from ..blocking import Cluster
from ..values import History, Moment
from .actions import Step
from .judge_machine import JUDGE
from .shell_state import Shell, Shells

_FOLDER = "/run/episode"
_BEGUN = "/run/action-begun"
_MOST_BYTES = 128 << 20


@dataclass(frozen=True)
class Start:
    """What all episodes of one start share."""

    task: str
    is_bundled: bool
    """False also for a task that is derived from a bundled one, and has kept its name."""
    seed: int
    baseline: Mapping[str, object]
    version: str = ""
    member: str = ""
    """The name that it had in its family, whose tasks may all have one name of their own."""
    base_digest: str = ""
    """The cluster's before `set_up`. A bundled task's start has neither this nor the next."""
    broken_digest: str = ""
    """The cluster's after `inject`."""


def write_start(cluster: Cluster, start: Start) -> None:
    given = {name: value for name, value in vars(start).items() if value != ""}
    _write(cluster, 0, {**given, "task": start.task, "baseline": _literal(start.baseline)})


def _literal(value: object) -> str:
    """Like `repr`, but the same in every process, since the digest covers the record.

    A set's order depends on the process's hash seed, and an object's `repr` may hold its address.
    """
    if isinstance(value, Mapping):
        pairs = (f"{_literal(key)}: {_literal(each)}" for key, each in value.items())
        return "{" + ", ".join(sorted(pairs)) + "}"
    if isinstance(value, Set):
        return "{" + ", ".join(sorted(map(_literal, value))) + "}" if value else "set()"
    if isinstance(value, list):
        return "[" + ", ".join(map(_literal, value)) + "]"
    if isinstance(value, tuple):
        return "(" + "".join(f"{_literal(each)}," for each in value) + ")"
    if value is None:
        return "None"
    for plain in bool, int, float, complex, str, bytes:
        if isinstance(value, plain):
            return repr(plain(value))
    return f"<{type(value).__name__}>"


def write_begun(cluster: Cluster, number: int) -> None:
    """A restored cluster has no history, so only this shows that a step was under way."""
    cluster[JUDGE].write(_BEGUN, str(number))


def last_begun(copy: Cluster) -> int:
    """The number of the last step that gave the cluster an input, or 0. Give it a fork."""
    try:
        return int(copy[JUDGE].read(_BEGUN))
    except errors.FileNotFound:
        return 0


def write_step(cluster: Cluster, number: int, step: Step, changed: Shells) -> None:
    """Steps are numbered from 1. `changed` has the shells that this one has changed."""
    shells = {machine: vars(shell) for machine, shell in changed.items()}
    _write(cluster, number, {**vars(step), **({"shells": shells} if shells else {})})


def _write(cluster: Cluster, number: int, fields: Mapping[str, object]) -> None:
    cluster[JUDGE].write(_path(number), json.dumps(fields) + "\n")


def _path(number: int) -> str:
    return f"{_FOLDER}/{number:09}"


class Record(NamedTuple):
    start: Start
    steps: list[Step]
    shells: Shells
    last_text: str
    """As it was written."""


def read(copy: Cluster) -> Record:
    """This is an input, which would part an episode from its siblings. So give it a fork."""
    listed = copy[JUDGE].exec(f"grep -H '' {_FOLDER}/{'[0-9]' * 9}", max_output=_MOST_BYTES)
    lines = [line.partition(":") for line in listed.check().stdout.splitlines()]
    for number, (path, _, _) in enumerate(lines):
        if path != _path(number):
            raise errors.DataLoss(
                f"the episode's record lacks step {number}, so its steps are not known. Its "
                "cluster is whole, and can be a task's `environment`."
            )
    start, *steps = (json.loads(text) for _, _, text in lines)
    try:
        baseline = ast.literal_eval(start["baseline"])
    except (ValueError, SyntaxError, TypeError) as error:
        raise errors.InvalidRequest(
            f"cannot attach to an episode of {start['task']}, or cache its start. Have its `keep` "
            "probes give only numbers, text, bytes and plain collections of those, not "
            f"{start['baseline'][:200]}"
        ) from error
    shells = {
        name: Shell(**each) for step in steps for name, each in step.pop("shells", {}).items()
    }
    begun = Start(**start | {"baseline": baseline})
    return Record(begun, [Step(**step) for step in steps], shells, lines[-1][2] + "\n")


class WayBack(NamedTuple):
    """How to make the state that an episode had just after its last step."""

    fork_at: Moment
    writes_record_again: bool


def way_back(id: str, history: History, steps: int) -> WayBack | None:
    """None if the episode is in that state. `steps` is how many records a fork of it has.

    A record's write may be unfinished, or cancelled, although a fork finds the record whole. The
    step then stands, but only a write that is left to end gives the state that its siblings have.
    """
    first: Moment | None = None
    is_torn = history._is_last_unfinished
    for each in reversed(history):
        if (each.machine, each.kind) == (JUDGE, "write") and _path(steps) in each.detail:
            if is_torn:
                return WayBack(each.moment, writes_record_again=True)
            return WayBack(first, writes_record_again=False) if first else None
        if each.kind != "reseed":
            first = each.moment
        # Nothing enters between a record's write and its cancellation.
        is_torn = each.kind == "cancel" and (is_torn or each.machine == JUDGE)
    if first:
        raise errors.NotFound(f"episode {id} has run on too far to go back to its last step")
    return None


def write_last_again(cluster: Cluster, record: Record) -> None:
    cluster[JUDGE].write(_path(len(record.steps)), record.last_text)
