"""The promises about faults as inputs, a cluster's past, and times to live."""

import math
from collections.abc import Iterator
from typing import Any

from .record import Call
from .timeline import History, group_by


def with_their_acts(history: History, *kinds: str) -> Iterator[tuple[Call, list[Call]]]:
    """Each such call, and the acts that had led to its cluster, oldest first."""
    acts = {call["request"]: call for call in history.merged if call.kind in ("work", "inject")}
    for call in history.answered(*kinds):
        earlier, after = [], call["after"]
        while after:
            earlier.append(acts[after])
            after = acts[after]["after"]
        yield call, earlier[::-1]


def a_fault_lasts_until_it_is_undone(history: History) -> Iterator[str]:
    for call, acts in with_their_acts(history, "links", "state"):
        links: dict[str, dict[str, Any]] = {}
        off: list[str] = []
        for act in (each for each in acts if each.kind == "inject"):
            link, fault = " ".join(act["ends"]), act["fault"]
            if fault in ("crash", "reboot"):
                off = act["ends"] if fault == "crash" else []
            elif fault == "heal":
                links = {name: links[name] for name in links if name.split()[0] != act["ends"][0]}
            else:
                links.setdefault(link, {})[fault] = fault == "partition" or act["size"]
        name, expected = ("faults", links) if call.kind == "links" else ("off", off)
        if call[name] != expected:
            yield f"{call} saw {call[name]}, and not {expected}"


def every_frame_is_accounted_for(history: History) -> Iterator[str]:
    for call in history.answered("links"):
        for link, (sent, *fates) in call["frames"].items():
            if sent != sum(fates):
                yield f"{call} saw {sent} frames sent on {link}, and {fates} of them since"


def a_history_has_each_input_once(history: History) -> Iterator[str]:
    for call, acts in with_their_acts(history, "inputs"):
        own = [act for act in acts if call["cluster"] in act["clusters"]]
        expected = [act.arguments.get("fault", "exec") for act in own]
        if call["inputs"] != expected:
            yield f"{call} listed {call['inputs']}, and not {expected}"
    for call, acts in with_their_acts(history, "work"):
        number = 1 + sum(act.kind == "work" for act in acts)
        if {outcome.split()[0] for outcome in call["outcomes"]} != {str(number)}:
            yield f"{call} gave {call['outcomes']}, but was number {number}"


def the_same_inputs_give_the_same_state_now_or_later(history: History) -> Iterator[str]:
    """In each sibling, in a fork of one, and in a fork of that moment once it is past."""
    for kind in "state", "links":
        looks = (call for call in history.answered(kind) if call["after"])
        for calls in group_by(looks, lambda call: call["after"]).values():
            for call in calls:
                if call.answer != calls[0].answer:
                    yield f"{call} saw {call.answer}, but {calls[0]} saw {calls[0].answer}"
    for call in history.answered("work"):
        if len(set(call["outcomes"])) != 1:
            yield f"{call} gave {call['outcomes']}"


def a_time_to_live_never_runs_out_early(history: History) -> Iterator[str]:
    looks = group_by(history.answered("renew", "spare", "seek"), lambda call: call["cluster"])
    for doom in history.answered("doom"):
        for mortal in doom["mortals"]:
            found = [call for call in looks.get(mortal, ()) if call["found"]]
            grants = [doom, *(call for call in found if call.kind != "seek")]
            due_s = max(call.began_s + call.arguments.get("ttl", math.inf) for call in grants)
            for miss in (call for call in looks.get(mortal, ()) if not call["found"]):
                if miss.ended_s < due_s:
                    yield f"{miss} found it gone {due_s - miss.ended_s:.3f} s early"
                yield from (f"{c} found it, after {miss}" for c in found if miss.ended < c.began)


PROMISES = (
    a_fault_lasts_until_it_is_undone,
    every_frame_is_accounted_for,
    a_history_has_each_input_once,
    the_same_inputs_give_the_same_state_now_or_later,
    a_time_to_live_never_runs_out_early,
)
