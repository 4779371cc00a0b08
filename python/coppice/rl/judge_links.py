"""Rewrites an episode's faults so that they hold for the judge, and yet never connect it.

A partition always parts the judge from the agent's machines, until a fork is judged. So a task's
partition of one of those links is kept as a loss of every frame, which judging leaves in place.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from ..v1 import coppice_pb2 as api
from .judge_machine import JUDGE

Fault = Mapping[str, Any]
"""The one field of an `api.Fault` that is set."""


def rewritten(
    request_id: str | None, fault: Fault, machines: Sequence[str]
) -> Iterator[tuple[str | None, Fault]]:
    """The requests to make in place of this one. `machines` are the agent's."""
    if "heal" in fault:
        faults = _healing(fault["heal"], machines)
    else:
        faults = [fault, *(_losses(fault["partition"], machines) if "partition" in fault else [])]
    for number, each in enumerate(faults):
        yield f"{request_id}-{number}" if request_id and number else request_id, each


def _losses(partition: api.Fault.Partition, machines: Sequence[str]) -> Iterator[Fault]:
    sides = [list(side.names) for side in partition.sides]
    if sides == [[JUDGE]]:  # Which is how the judge is disconnected.
        return
    if len(sides) == 1:
        sides.append([each for each in (*machines, JUDGE) if each not in sides[0]])
    for index in (index for index, side in enumerate(sides) if JUDGE in side):
        earlier, later = (
            [n for side in s for n in side] for s in (sides[:index], sides[index + 1 :])
        )
        for sources, targets in (earlier, [JUDGE]), ([JUDGE], later):
            if sources and targets:
                ends = api.Fault.Ends(sources=sources, targets=targets, one_way=partition.one_way)
                yield {"drop": api.Fault.Drop(links=ends, rate=1)}


def _healing(asked: api.Fault.Ends, machines: Sequence[str]) -> list[Fault]:
    if JUDGE in (*asked.sources, *asked.targets) or (asked.sources and asked.targets):
        return [{"heal": asked}]

    def ends(sources: Sequence[str], targets: Sequence[str]) -> api.Fault.Ends:
        return api.Fault.Ends(sources=sources, targets=targets, one_way=one_way)

    one_way = asked.one_way and bool(asked.sources or asked.targets)
    others = asked.targets or [each for each in machines if each not in asked.sources]
    judges = ends(asked.sources, [JUDGE]) if asked.sources else ends([JUDGE], others)
    cleared: list[Fault] = [
        {"drop": api.Fault.Drop(links=judges)},
        {"delay": api.Fault.Delay(links=judges)},
    ]
    return [{"heal": ends(asked.sources or machines, others)}, *cleared] if others else cleared
