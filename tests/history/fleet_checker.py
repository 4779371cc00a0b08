"""The promises that make many hosts one service, whichever of them a client talks to."""

import math
from collections import defaultdict
from collections.abc import Iterator

from .record import Call
from .timeline import History, group_by, subjects

MOST_CLOCK_SPREAD_NS = 1_000_000
TREE_CHANGES = "create", "fork", "prune", "protect", "pause", "resume"
NEVER_RELAYED = "create", "list", "prune", "protect", "pause", "resume"
OF_HOSTS = "budgets", "counters"  # A host that has no quorum still says how it is doing.


def absences(history: History) -> Iterator[tuple[str, Call]]:
    """Each cluster that some client knew of, with the first listings to lack it afterwards."""
    known: dict[str, float] = {id: origin.ended for id, origin in history.origin.items()}
    listings = sorted(history.answered("list"), key=lambda call: call.began)
    for listing in listings:
        for id in listing["listed"]:
            known[id] = min(known.get(id, math.inf), listing.ended)
    coming = sorted(known, key=known.__getitem__, reverse=True)
    watched_until: dict[str, float] = {}
    for listing in listings:
        while coming and known[coming[-1]] < listing.began:
            watched_until[coming.pop()] = math.inf
        for id, until in list(watched_until.items()):
            if until < listing.began:
                del watched_until[id]
            elif id not in listing["listed"]:
                watched_until[id] = min(until, listing.ended)
                yield id, listing


def only_a_whole_prune_removes_a_cluster(history: History) -> Iterator[str]:
    """This holds too for forks and prunes whose own clients got no answer."""
    prunes = defaultdict(list)
    for call in history.merged:
        for id in call["clusters"] if call.kind == "prune" and not call.error else ():
            prunes[id].append(call)
    for id, listing in absences(history):
        if not any(
            prune.began < listing.ended and listing["listed"].keys().isdisjoint(prune["clusters"])
            for prune in prunes[id]
        ):
            yield f"{listing} lacks {id}, and its prunes were {list(map(str, prunes[id]))}"


def what_one_client_found_gone_no_other_finds(history: History) -> Iterator[str]:
    gone: dict[str, float] = defaultdict(lambda: math.inf)
    refusals = (c for c in history.calls if c.error == "NotFound" and len(subjects(c)) == 1)
    for id, call in [*absences(history), *((subjects(call)[0], call) for call in refusals)]:
        gone[id] = min(gone[id], call.ended)
    for call in history.merged:
        if call.ok:
            for id in call["listed"] if call.kind == "list" else subjects(call):
                if gone[id] < call.began:
                    yield f"{call} found {id}, which was gone by line {gone[id]}"


def of_two_rival_changes_one_is_refused(history: History) -> Iterator[str]:
    """In either order, since the load never unprotects, and never prunes with `missing_ok`."""
    protects = {call["cluster"]: call for call in history.answered("protect")}
    prunes: dict[str, Call] = {}
    for call in history.answered("prune"):
        for id in set(call["clusters"]):
            rival = prunes.get(id) or (None if call["force"] else protects.get(id))
            if rival:
                yield f"both {call} and {rival} succeeded"
            prunes[id] = call


def a_change_that_was_made_is_never_refused(history: History) -> Iterator[str]:
    for attempts in history.by_request.values():
        made = min((call.ended for call in attempts if call.ok), default=math.inf)
        for call in attempts:
            if call.kind in TREE_CHANGES and call.error and made < call.began:
                yield f"{call} failed with {call.error}, though it had succeeded by line {made}"


def a_pause_is_whole_and_lasts(history: History) -> Iterator[str]:
    """The load never resumes what it has paused, only what it forked paused."""
    pauses = [call for call in history.merged if call.kind == "pause"]
    pause_of = {id: pause for pause in pauses for id in pause["clusters"]}
    for listing in history.answered("list"):
        for id in listing["listed"].keys() & pause_of.keys():
            pause, paused = pause_of[id], listing["paused"]
            due = pause.ok and pause.ended < listing.began
            if id not in paused and (due or any(other in paused for other in pause["clusters"])):
                yield f"{listing} shows {id} running, despite {pause}"
            elif id in paused and pause.error:
                yield f"{listing} shows {id} paused, by the refused {pause}"
    digests = group_by(history.answered("digest"), lambda call: call["cluster"])
    for id, pause in pause_of.items():
        later = [call for call in digests.get(id, ()) if pause.ok and pause.ended < call.began]
        for call in later:
            if call["digest"] != later[0]["digest"]:
                yield f"{call} and {later[0]} gave different digests, after {pause}"


def far_siblings_are_and_stay_identical(history: History) -> Iterator[str]:
    """A stepped cluster's state is named by its last step, which it may have inherited."""
    for calls in group_by(history.answered("digests"), lambda call: call["after"]).values():
        for call in calls:
            if set(call["digests"]) != {calls[0]["digests"][0]}:
                yield f"{call} gave {call['digests']}, but {calls[0]} {calls[0]['digests'][0]}"
    for call in history.answered("step"):
        if any(outcome != call["outcomes"][0] for outcome in call["outcomes"]):
            yield f"{call} gave {call['outcomes']}"
    for call in history.answered("diff"):
        if call["differing"]:
            yield f"{call} found {call['differing']}"


def a_step_runs_once_on_every_machine(history: History) -> Iterator[str]:
    for call in history.answered("step"):
        counts = [machine["steps"] for outcome in call["outcomes"] for machine in outcome]
        if len(call["outcomes"]) != len(call["clusters"]) or set(counts) != {call["number"]}:
            yield f"{call} counted {counts} steps"


def members_agree_on_the_time(history: History) -> Iterator[str]:
    """As the host reports, and as the guests measure among themselves."""
    for call in *history.answered("clock"), *history.answered("offsets"):
        if call["spread_ns"] > MOST_CLOCK_SPREAD_NS:
            yield f"{call} saw clocks {call['spread_ns']} ns apart"

    # These are the dates that programs read, in one step and then in the next.
    def dates(step: Call) -> list[int]:
        return [machine["date_ns"] for outcome in step["outcomes"] for machine in outcome]

    steps = {call["request"]: call for call in history.answered("step")}
    for call in steps.values():
        if (before := steps.get(call["after"])) and min(dates(call)) <= max(dates(before)):
            yield f"{call} read the dates {dates(call)}, after {dates(before)}"


def a_host_without_a_quorum_answers_nothing(history: History) -> Iterator[str]:
    """It may repeat what was settled before, and relay for an owner that it still reaches."""
    for silence in history.having("relays"):
        for call in (each for each in history.merged if each.via and each.kind not in OF_HOSTS):
            if silence["relays"] and call.kind not in NEVER_RELAYED:
                if not any(id in silence["owned"] for id in subjects(call)):
                    continue
            if call.ok and silence.began < call.began and call.ended < silence.ended:
                if silence["hosts"] == "all" or call.via in silence["hosts"]:
                    yield f"{call} was answered during {silence}"


def a_patient_client_always_gets_an_answer(history: History) -> Iterator[str]:
    for call in history.calls:
        if call.ended == math.inf and call.via == "patient":
            yield f"{call} got none"


PROMISES = (
    only_a_whole_prune_removes_a_cluster,
    what_one_client_found_gone_no_other_finds,
    of_two_rival_changes_one_is_refused,
    a_change_that_was_made_is_never_refused,
    a_pause_is_whole_and_lasts,
    far_siblings_are_and_stay_identical,
    a_step_runs_once_on_every_machine,
    members_agree_on_the_time,
    a_host_without_a_quorum_answers_nothing,
    a_patient_client_always_gets_an_answer,
)
