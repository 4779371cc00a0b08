"""What a record says of the order of things.

A call took effect at some one moment between its two lines. So "a ended before b began" is all
that is known about order, and whatever overlaps may have happened either way round.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from typing import Any

from .record import Call


class History:
    """The calls, and what follows from them about the tree."""

    def __init__(self, calls: list[Call]) -> None:
        self.calls = calls
        self.by_request = group_by(self.having("request"), lambda call: call["request"])
        # A request's attempts as one call, from the first's start to the first answer.
        self.merged = [merge(attempts) for attempts in self.by_request.values()]
        self.merged += [call for call in calls if "request" not in call.arguments]
        self.origin = {id: call for call in self.answered("create", "fork") for id in call["made"]}
        self.first_tries = {call["id"]: call for call in calls[::-1] if call.kind == "race"}

        self.maybe_pruned: dict[str, float] = defaultdict(lambda: math.inf)
        self.surely_pruned: dict[str, float] = defaultdict(lambda: math.inf)
        for call in self.merged:
            if call.kind == "prune" and not call.error:
                for id in call["clusters"]:
                    self.maybe_pruned[id] = min(self.maybe_pruned[id], call.began)
                    self.surely_pruned[id] = min(self.surely_pruned[id], call.ended)

    def having(self, name: str) -> list[Call]:
        return [call for call in self.calls if name in call.arguments]

    def answered(self, *kinds: str) -> list[Call]:
        return [call for call in self.merged if call.ok and call.kind in kinds]

    def lineage(self, cluster: str) -> Iterator[tuple[str, Call | None]]:
        """The cluster and its ancestors, each with the fork that leads from it to the cluster."""
        yield cluster, None
        while (fork := self.origin.get(cluster)) and fork.kind == "fork":
            cluster = fork["cluster"]
            yield cluster, fork


def group_by(calls: Iterable[Call], key: Callable[[Call], Any]) -> dict[Any, list[Call]]:
    groups = defaultdict(list)
    for call in calls:
        groups[key(call)].append(call)
    return groups


def merge(attempts: list[Call]) -> Call:
    first = min(attempts, key=lambda call: (not call.ok, call.ended))
    if not first.ok and any(call.ended == math.inf for call in attempts):
        # A later refusal says nothing of an attempt that got no answer.
        return Call(first.kind, first.arguments, attempts[0].began)
    return replace(first, began=attempts[0].began)


def subjects(call: Call) -> list[str]:
    return [call["cluster"]] if "cluster" in call.arguments else call.arguments.get("clusters", [])
