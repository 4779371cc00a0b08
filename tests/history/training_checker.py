"""The promises that only the moving load and the training load try."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from .record import Call
from .timeline import History, group_by

# A client raises DeadlineExceeded at most 2 s late. The rest allows for its own busy process.
MOST_LATENESS_S = 2 + 2


def a_session_loses_doubles_and_takes_back_nothing(history: History) -> Iterator[str]:
    """A stream or a forwarded connection, across any moves and failovers."""
    for calls in group_by(history.answered("say"), lambda call: call["session"]).values():
        nonce = "-"
        for number, call in enumerate(calls, start=1):
            expected = [str(number), call["word"], nonce]
            if call["reply"][:-1] != expected:
                yield f"{call} heard {call['reply']}, and not {expected}"
                break
            nonce = call["reply"][-1]


def undisturbed_looks(history: History) -> Iterator[tuple[Call, Call]]:
    """Pairs between which nobody moved the cluster, and its host neither failed nor was drained."""
    moves = group_by((c for c in history.calls if c.kind == "move"), lambda call: call["cluster"])
    drains = [call for call in history.calls if call.kind == "fault" and "drain" in call["name"]]
    for id, looks in group_by(history.answered("locate"), lambda call: call["cluster"]).items():
        for first, second in pairwise(looks):
            engine = first["engines"].get(first["host"])
            causes = *moves.get(id, ()), *drains
            if engine and engine == second["engines"].get(first["host"]):
                if not any(c.began < second.ended and first.began < c.ended for c in causes):
                    yield first, second


def a_cluster_stays_on_the_host_that_was_named(history: History) -> Iterator[str]:
    named_by = {
        id: call.ended for id, call in history.origin.items() if call.arguments.get("hosts")
    }
    for call in history.answered("move"):
        named_by.setdefault(call["cluster"], call.ended)
        if call["reached"] != call["host"]:
            yield f"{call} left it on {call['reached']}"
    for first, second in undisturbed_looks(history):
        if named_by.get(first["cluster"], first.began) < first.began:
            if first["host"] != second["host"]:
                yield f"{second} found it on {second['host']}, and no longer on {first['host']}"


def clock_of(history: History, fork: Call | None) -> str:
    """That of the clusters which it makes."""
    while fork and fork.kind == "fork":
        if "clock" in fork.arguments:
            return fork["clock"]
        fork = history.origin.get(fork["cluster"])
    return "live" if fork else "unknown"


def a_live_clock_is_never_ahead_of_the_wall(history: History) -> Iterator[str]:
    advanced = {call["cluster"] for call in history.calls if call.kind == "advance"}
    readings = history.answered("append", "read", "clock", "locate")
    for id, calls in group_by(readings, lambda call: call["cluster"]).items():
        fork = history.origin.get(id)
        if fork and "clock_ns" in fork.answer and id not in advanced:
            forked_s = history.by_request[fork["request"]][0].began_s
            for call in calls if forked_s and clock_of(history, fork) == "live" else ():
                ahead_s = (call["clock_ns"] - fork["clock_ns"]) / 1e9 - (call.ended_s - forked_s)
                if ahead_s > 0:
                    yield f"{call} saw a clock {ahead_s:.3f} s ahead of the wall since {fork}"


def an_idle_clock_stands_still_and_goes_on_from_there(history: History) -> Iterator[str]:
    uses = group_by(history.answered("append"), lambda call: call["cluster"])
    for first, second in undisturbed_looks(history):
        if first["idle"] and first["host"] == second["host"]:
            later = (use.began_s for use in uses[first["cluster"]] if use.began > first.ended)
            allowed_s = max(0, second.ended_s - min(later, default=second.ended_s))
            if (gained_s := (second["clock_ns"] - first["clock_ns"]) / 1e9) > allowed_s:
                yield f"{second} saw it gain {gained_s:.3f} s in {allowed_s:.3f} s of use"


def only_a_fork_that_needs_cores_is_overloaded(history: History) -> Iterator[str]:
    """And only after its `wait`, unless it can never fit. By check 1, it leaves nothing."""
    for call in history.calls:
        if call.error == "Overloaded" and call.kind == "fork":
            wait_s = call.arguments.get("wait", 0)
            needs_cores = clock_of(history, call) != "stepped" or (wait_s and call["n"] > 1)
            if call.arguments.get("paused") or not needs_cores:
                yield f"{call} was refused: {call['message']}"
            elif call.ended_s - call.began_s < wait_s and "cannot help" not in call["message"]:
                yield f"{call} was refused after only {call.ended_s - call.began_s:.3f} s"


def a_contest_leaves_exactly_the_best(history: History) -> Iterator[str]:
    for call in history.answered("best"):
        ranked = sorted(zip(call["scores"], call["clusters"]), key=lambda entry: -entry[0])
        best = [id for _, id in ranked[: call["k"]]]
        if call["winners"] != best or call["left"] != dict.fromkeys(best, True):
            yield f"{call} chose {call['winners']} and left {call['left']}, and not {best}"


def a_deadline_is_neither_early_nor_late(history: History) -> Iterator[str]:
    """Check 23 finds a call that never ends."""
    for call in (each for each in history.having("deadline") if each.ok or each.error):
        late_s = call.ended_s - call.began_s - call["deadline"]
        if late_s > MOST_LATENESS_S or (late_s < 0 and call.error == "DeadlineExceeded"):
            yield f"{call} ended {late_s:+.3f} s after its deadline"


def ended_work_stays_ended_and_never_runs_twice(history: History) -> Iterator[str]:
    looks = group_by(history.answered("aftermath"), lambda call: call["id"])
    races = (call for call in history.calls if call.kind == "race" and (call.ok or call.error))
    for id, (first, *retries) in group_by(races, lambda call: call["id"]).items():
        # The first's client may have given up on work that had in fact finished.
        settled = [first, *retries] if first.ok else retries
        for one, other in pairwise(settled):
            if one.error != other.error or (one.ok and one.answer != other.answer):
                yield f"{one} gave {one.answer}, but {other} gave {other.answer}"
        for look in looks[id]:
            least = int(any(call.ok for call in settled))
            if look["counts"] != looks[id][0]["counts"] or not all(
                least <= finished <= begun == gone <= 1 for begun, finished, gone in look["counts"]
            ):
                yield f"{look} found (begun, finished, gone) {look['counts']}, after {first}"


def a_cluster_keeps_its_ancestry(history: History) -> Iterator[str]:
    """Its parent, generation and inputs are the same once pruned ancestors are spliced out."""
    inputs = group_by(history.answered("append", "read"), lambda call: call["cluster"])
    for call in history.answered("ancestry"):
        lineage = list(history.lineage(call["cluster"]))
        givers = [
            id
            for id, fork in reversed(lineage)
            for each in inputs[id]
            if each.ended < (fork or call).began
        ]
        expected = lineage[1][0], len(lineage) - 1, givers[call["forgotten"] :]
        if (call["parent"], call["generation"], call["givers"]) != expected:
            yield f"{call} gave {call.answer}, and not {expected}"
        elif call["forgotten"] and all(fork["history"] for _, fork in lineage[2:] if fork):
            yield f"{call} has forgotten {call['forgotten']} inputs that it was to retain"


def cold_pages_keep_their_bytes(history: History) -> Iterator[str]:
    for call in history.answered("weigh"):
        if call["md5"] != call["expected"]:
            yield f"{call} read {call['md5']}"


def is_ended_by_its_client(history: History, call: Call) -> bool:
    """Whether its error is that of a deadline or a cancellation, its own or an earlier try's."""
    first = history.first_tries.get(call.arguments.get("id", ""), call)
    if "deadline" in first.arguments:
        return call.error == "DeadlineExceeded"
    return "cancel_after" in first.arguments and "was cancelled" in call["message"]


def exercised(calls: list[Call]) -> dict[str, int]:
    """What the hosts counted, at least. A host that restarts counts from zero again."""
    totals, last = Counter[str](), dict[tuple[str, str], int]()
    for call in (each for each in calls if each.kind == "counters" and each.ok):
        for host, counters in call["counters"].items():
            for name, count in counters.items():
                before, last[host, name] = last.get((host, name), 0), count
                totals[name] += count - before if count >= before else count
    stubs = {id for call in calls if call.kind == "stubs" and call.ok for id in call["stubs"]}
    return {**totals, "stubs": len(stubs)} if totals else {}


PROMISES = (
    a_session_loses_doubles_and_takes_back_nothing,
    a_cluster_stays_on_the_host_that_was_named,
    a_live_clock_is_never_ahead_of_the_wall,
    an_idle_clock_stands_still_and_goes_on_from_there,
    only_a_fork_that_needs_cores_is_overloaded,
    a_contest_leaves_exactly_the_best,
    a_deadline_is_neither_early_nor_late,
    ended_work_stays_ended_and_never_runs_twice,
    a_cluster_keeps_its_ancestry,
    cold_pages_keep_their_bytes,
)
