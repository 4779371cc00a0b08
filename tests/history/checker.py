"""Each promise, as a function from a history to the ways in which it was broken.

Those that it takes several hosts to break are in fleet_checker.py.
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator

from . import fleet_checker, long_checker, training_checker, wide_checker
from .record import Call
from .timeline import History, group_by, subjects


def a_group_is_whole_or_absent(history: History) -> Iterator[str]:
    requests = {call["request"]: call for call in history.merged if call.kind in ("create", "fork")}
    for listing in history.answered("list"):
        for request, count in Counter(listing["listed"].values()).items():
            call = requests.get(request)
            listed = {id for id, made_by in listing["listed"].items() if made_by == request}
            if not call:
                yield f"{listing} has {listed}, which nobody asked for"
            elif call.error:
                yield f"{listing} has {listed}, from the refused {call}"
            elif call.ok:
                made = set(call["made"])
                kept = {id for id in made if history.maybe_pruned[id] > listing.ended}
                if len(made) != call.arguments.get("n", 1) or not kept <= listed <= made:
                    yield f"{listing} has {listed}, but {call} made {made}"
            elif count != call.arguments.get("n", 1):
                yield f"{listing} has {count} of the unanswered {call}"


def a_ready_fork_is_never_lost(history: History) -> Iterator[str]:
    listings = sorted(history.answered("list"), key=lambda call: call.began)
    beginnings = [listing.began for listing in listings]
    for id, origin in history.origin.items():
        until = history.maybe_pruned[id]
        for listing in listings[bisect(beginnings, origin.ended) : bisect(beginnings, until)]:
            if listing.ended < until and id not in listing["listed"]:
                yield f"{listing} lacks {id}, made by {origin}"


def nothing_pruned_returns(history: History) -> Iterator[str]:
    for call in history.merged:
        if call.ok:
            for id in call["listed"] if call.kind == "list" else subjects(call):
                if history.surely_pruned[id] < call.began:
                    yield f"{call} found {id}, pruned by line {history.surely_pruned[id]}"


def a_protected_cluster_stays_protected(history: History) -> Iterator[str]:
    since: dict[str, float] = defaultdict(lambda: math.inf)
    for call in history.answered("protect"):
        since[call["cluster"]] = min(since[call["cluster"]], call.ended)
    for call in history.answered("prune"):
        if not call["force"] and any(since[id] < call.began for id in call["clusters"]):
            yield f"{call} pruned a protected cluster"
    for call in history.answered("list"):
        for id in call["listed"]:
            if since[id] < call.began and id not in call["protected"]:
                yield f"{call} shows {id} unprotected"


def a_repeated_request_has_the_same_answer(history: History) -> Iterator[str]:
    for attempts in history.by_request.values():
        answered = [call for call in attempts if call.ok]
        for call in answered[1:]:
            if call.answer != answered[0].answer:
                yield f"{call} gave {call.answer}, but before {answered[0].answer}"


def tokens(observation: Call) -> list[str]:
    return [line.split()[0] for line in observation["ledger"]]


def a_command_runs_once_and_only_where_it_was_sent(history: History) -> Iterator[str]:
    appends = {call["request"]: call for call in history.merged if call.kind == "append"}
    for call in history.answered("append", "read"):
        seen, lineage = tokens(call), dict(history.lineage(call["cluster"]))
        if len(set(seen)) != len(seen):
            yield f"{call} saw a token twice: {seen}"
        if call.kind == "append" and call["request"] not in seen:
            yield f"{call} did not see its own token"
        for token in seen:
            append = appends.get(token)
            if (
                not append
                or append["cluster"] not in lineage
                or append["machine"] != call["machine"]
            ):
                yield f"{call} saw {token}, from elsewhere: {append}"
            elif append.began > (lineage[append["cluster"]] or call).ended:
                yield f"{call} saw {append}, which was sent too late"
            elif append.error not in ("", "NotFound"):  # A prune may end a command that has run.
                yield f"{call} saw the refused {append}"


def ledgers(history: History) -> dict[tuple[str, str], list[Call]]:
    observations = history.answered("append", "read")
    return group_by(observations, lambda call: (call["cluster"], call["machine"]))


def starts_with(later: Call, earlier: Call) -> bool:
    return later["ledger"][: len(earlier["ledger"])] == earlier["ledger"]


def what_a_client_saw_is_never_lost_or_changed(history: History) -> Iterator[str]:
    observations = ledgers(history)
    for (cluster, machine), calls in list(observations.items()):
        for ancestor, fork in history.lineage(cluster):
            for earlier in observations.get((ancestor, machine), ()):
                for call in calls:
                    if earlier.ended < (fork or call).began and not starts_with(call, earlier):
                        yield f"{call} saw {call['ledger']}, but {earlier} saw {earlier['ledger']}"


def a_cluster_has_one_history(history: History) -> Iterator[str]:
    for calls in ledgers(history).values():
        longest = max(calls, key=lambda call: len(call["ledger"]))
        for call in calls:
            if not starts_with(longest, call):
                yield f"{call} saw {call['ledger']}, but {longest} saw {longest['ledger']}"


def no_clock_goes_back(history: History) -> Iterator[str]:
    stamped = [c for c in history.merged if c.ok and "clock_ns" in c.answer]
    stamped = [call for call in stamped if "at" not in call.arguments]  # That asked for the past.
    for cluster, calls in group_by(stamped, lambda call: call["cluster"]).items():
        origin = history.origin.get(cluster)  # A listing may tell of one before its fork does.
        latest_ns = origin.answer.get("clock_ns", 0) if origin else 0
        floor_ns = {}
        moments = [(c.began, c) for c in calls] + [(c.ended, c) for c in calls]
        for line, call in sorted(moments, key=lambda moment: moment[0]):
            if line == call.began:
                floor_ns[line] = latest_ns
            elif call["clock_ns"] < floor_ns[call.began]:
                yield f"{call} saw {call['clock_ns']} ns, after {floor_ns[call.began]} ns was seen"
            else:
                latest_ns = max(latest_ns, call["clock_ns"])


def paused_siblings_stay_identical(history: History) -> Iterator[str]:
    digests = history.answered("digest")
    paused = [call for call in digests if history.origin[call["cluster"]].arguments.get("paused")]
    for calls in group_by(paused, lambda call: history.origin[call["cluster"]].began).values():
        for call in calls:
            if call["digest"] != calls[0]["digest"]:
                yield f"{call} and {calls[0]} gave different digests"


def a_stream_loses_and_doubles_nothing(history: History) -> Iterator[str]:
    for call in history.answered("echo"):
        if call["heard"] != call["words"]:
            yield f"{call} heard {call['heard']}"


def every_error_has_a_cause(history: History) -> Iterator[str]:
    protects = group_by((c for c in history.calls if c.kind == "protect"), lambda c: c["cluster"])
    cramped = any(call.kind == "fault" and call["name"] == "cramped" for call in history.calls)
    crowded = any(call.kind == "counters" for call in history.calls)  # Only that load fills CPUs.
    full = [call for call in history.calls if call.kind == "fault" and call["name"] == "fill_disk"]
    for call in history.calls:
        if call.error == "NotFound":
            justified = any(history.maybe_pruned[id] < call.ended for id in subjects(call))
        elif call.error == "Protected":
            protected = (c.began < call.ended for id in subjects(call) for c in protects[id])
            justified = not call["force"] and any(protected)
        elif call.error == "BudgetExceeded":
            justified = call.kind in ("create", "fork", "move") or (
                cramped and call.kind == "resume"
            )
        elif call.error == "Overloaded":
            justified = call.kind in ("create", "fork") and crowded
        elif call.error == "DiskFull":
            large = call.kind in ("create", "export", "hoard") or call.arguments.get("padding", 0)
            justified = large and any(f.began < call.ended and call.began < f.ended for f in full)
        else:
            justified = not call.error or training_checker.is_ended_by_its_client(history, call)
        if not justified:
            yield f"{call} failed with {call.error}: {call.answer.get('message')}"


def the_fleet_finds_itself_sound(history: History) -> Iterator[str]:
    for call in history.answered("check"):
        yield from call["problems"]


PROMISES = (
    a_group_is_whole_or_absent,
    a_ready_fork_is_never_lost,
    nothing_pruned_returns,
    a_protected_cluster_stays_protected,
    a_repeated_request_has_the_same_answer,
    a_command_runs_once_and_only_where_it_was_sent,
    what_a_client_saw_is_never_lost_or_changed,
    a_cluster_has_one_history,
    no_clock_goes_back,
    paused_siblings_stay_identical,
    a_stream_loses_and_doubles_nothing,
    every_error_has_a_cause,
    the_fleet_finds_itself_sound,
    *fleet_checker.PROMISES,
    *wide_checker.PROMISES,
    *long_checker.PROMISES,
    *training_checker.PROMISES,
)


def broken_promises(calls: list[Call]) -> dict[str, list[str]]:
    history = History(calls)
    return {promise.__name__: found for promise in PROMISES if (found := list(promise(history)))}


def report(calls: list[Call], broken: dict[str, list[str]]) -> str:
    faults = Counter(call["name"] for call in calls if call.kind == "fault")
    calls = [call for call in calls if call.kind not in ("fault", "silence")]
    answered = Counter(call.kind for call in calls if call.ok)
    refused = Counter(call.error for call in calls if call.error)
    unanswered = len(calls) - answered.total() - refused.total()
    lines = [
        f"{len(calls)} calls: answered {dict(answered)}, refused {dict(refused)}, "
        f"unanswered {unanswered}"
    ]
    if faults:
        lines.append(f"{faults.total()} faults: {dict(faults)}")
    if exercised := training_checker.exercised(calls):
        lines.append(f"hosts counted: {exercised}")
    for promise, ways in broken.items():
        lines += [f"BROKEN {len(ways)} times: {promise}", *(f"  {way:.900}" for way in ways[:3])]
    return "\n".join([*lines, f"{len(PROMISES) - len(broken)} of {len(PROMISES)} promises kept"])
