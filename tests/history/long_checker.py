"""The promises that only the long load tries."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator
from typing import Any

from .record import Call
from .timeline import History, group_by


def a_packet_in_flight_arrives_once_in_each_copy(history: History) -> Iterator[str]:
    """The guests also count packets that came before they were sent, and clocks that went back."""
    for call in history.answered("tally"):
        counts = dict(call["packets"])
        sent, received = counts.pop("sent"), counts.pop("received")
        if not sent == received > 0 or any(counts.values()):
            yield f"{call} counted {call['packets']}"


def exports_of_one_cut_are_the_same_bytes(history: History) -> Iterator[str]:
    for calls in group_by(history.answered("export"), lambda call: call["after"]).values():
        for call in calls:
            imported = call.answer.get("imported", call["digest"])
            if call["files"] != calls[0]["files"] or imported != calls[0]["digest"]:
                yield f"{call} gave {call.answer}, but {calls[0]} gave {calls[0].answer}"


def what_was_written_stays_written(history: History) -> Iterator[str]:
    """In a protected fork too, long after its ancestors were pruned. Its Swarm never notices."""
    hoards = {call["request"]: call for call in history.answered("hoard")}
    counts = history.answered("count")
    for call in counts:
        expected, after = dict[str, str](), call["after"]
        while after:
            expected.setdefault(hoards[after]["file"], hoards[after]["md5"])
            after = hoards[after]["after"]
        if differing := expected.items() ^ call["files"].items():
            yield f"{call} differs from what was written in {sorted(differing)}"
        if call["swarm"] != counts[0]["swarm"]:
            yield f"{call} saw {call['swarm']}, after {counts[0]['swarm']}"


def a_prune_takes_what_it_should_and_no_more(history: History) -> Iterator[str]:
    for call in history.answered("prune"):
        if set(call.answer.get("pruned", call["clusters"])) != set(call["clusters"]):
            yield f"{call} pruned {call['pruned']}"


def a_stream_of_events_has_each_fork_once(history: History) -> Iterator[str]:
    """Unless it says that it has missed some."""
    streams: list[tuple[Call, list[Any]]] = []
    for call in history.answered("events"):
        for place, event in enumerate(call["events"]):
            if event[1] == "missed" or not (place or call["after_revision"]):
                streams.append((call, []))
            if event[1] != "missed":
                streams[-1][1].append(event)
    forks = sorted(history.answered("fork"), key=lambda call: call.began)
    for start, events in streams:
        revisions = [revision for revision, _, _ in events]
        if revisions != sorted(set(revisions)):
            yield f"the events from {start} on are out of order"
        told = Counter(id for _, kind, ids in events if kind == "forked" for id in ids)
        known = [history.origin[id] for id in told if id in history.origin]
        # Whatever came wholly between two forks that it told of.
        first = min((fork.ended for fork in known), default=math.inf)
        last = max((fork.began for fork in known), default=0)
        for fork in forks[bisect_left(forks, first, key=lambda call: call.began) :]:
            if fork.began > last:
                break
            if fork.ended < last and any(told[id] != 1 for id in fork["made"]):
                yield f"the events from {start} on do not tell once of {fork}"


def no_host_exceeds_its_budget(history: History) -> Iterator[str]:
    for call in history.answered("budgets"):
        for host, (used, budget) in call["bytes"].items():
            if used > budget:
                yield f"{call} saw {host} use {used} bytes of {budget}"


PROMISES = (
    a_packet_in_flight_arrives_once_in_each_copy,
    exports_of_one_cut_are_the_same_bytes,
    what_was_written_stays_written,
    a_prune_takes_what_it_should_and_no_more,
    a_stream_of_events_has_each_fork_once,
    no_host_exceeds_its_budget,
)
