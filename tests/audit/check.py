"""Checks a record against the promises. Each rule is a function of the record alone.

    python3 -m audit.check RECORD [EXAMPLES]
"""

import bisect
import math
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cache
from pathlib import Path
from typing import Any

from . import record
from .record import Call

EPOCH_NS = 1_893_456_000 * 10**9  # 2030-01-01.
MS = 1_000_000
LATE_S = 2 + 3  # What the documents allow a deadline, and some for a busy machine.
STALL_S = 300  # Longer than any fault is meant to last.
OVER_BUDGET_BYTES = (48 + 128) << 20  # src/engine/README.md, The budget.
OF_OTHER_RULES = {"act", "score", "rollout", "best", "leased", "saved"}
FORKING = {"fork", "create", "lease", "begin", "score", "rollout", "revive"}
SHRINKING_FAULTS = {
    *"drain_during_failover kill_host_during_drain retire_host".split(),
    *"full_host_disk failing_host_disk hung_host_disk hung_disk_under_a_lease".split(),
}
CRASHES = {"crash_at_point", "kill_daemon_alone"}
RULES: list[tuple[str, Callable[["Facts"], Iterator[Any]]]] = []


def rule(promises: str):
    """A rule yields None for each thing that it finds right, and words for each that is wrong."""

    def register(function):
        RULES.append((promises, function))
        return function

    return register


def is_open(error: str, message: str) -> bool:
    """Whether a call with this error may have taken effect. Any other error is a refusal."""
    partial = "before it had advanced" in message or "ran earlier" in message
    partial |= error in ("TaskFailed", "Cancelled", "ResultLost")  # It had begun.
    return error in ("Unanswered", "Unavailable", "DeadlineExceeded") or partial


@dataclass
class Birth:
    call: Call
    t0: float
    t1: float
    parent: str | None


@dataclass
class Change:
    """Of one cluster. One whose outcome is open may take effect at any later time."""

    call: Call
    value: Any
    refused: bool
    t0: float
    t1: float


class Facts:
    def __init__(self, calls: list[Call], logs: dict[int, tuple[int, str]]) -> None:
        self.calls, self.logs = calls, logs
        self.of: dict[str, list[Call]] = defaultdict(list)
        self.marked: dict[str, list[Call]] = defaultdict(list)
        for call in calls:
            self.of[call.op].append(call)
            if "mark" in call.args:
                self.marked[call.args["mark"]].append(call)

        self.births: dict[str, Birth] = {}
        for call in self.ok("create", "import", "fork"):
            first = self.marked[call.args["mark"]][0]
            for each in call.out["clusters"]:
                parent = call.args.get("like", each["parent_id"])
                self.births.setdefault(each["id"], Birth(call, first.t0, call.t1, parent))

        self.mortal_from: dict[str, float] = defaultdict(lambda: math.inf)
        self.dead_from: dict[str, float] = defaultdict(lambda: math.inf)
        for id, birth in self.births.items():
            self.mortal_from[id] = birth.t0 + birth.call.args.get("ttl", math.inf)
        for call in self.of["prune"]:
            for id in call.on if is_open(call.error, call.message) else call.out or []:
                self.mortal_from[id] = min(self.mortal_from[id], call.t0)
            for id in [] if call.error else call.on:
                self.dead_from[id] = min(self.dead_from[id], call.t1)

        self.changes: dict[tuple[str, str], list[Change]] = defaultdict(list)
        for call in sorted(self.of["update"] + self.of["write"], key=lambda each: each.t0):
            refused = bool(call.error) and not is_open(call.error, call.message)
            t1 = math.inf if call.error else call.t1
            for id in call.on:
                ran = call.op == "write" and self.was_pruned_during(id, call)
                change = Change(call, call.args["value"], refused and not ran, call.t0, t1)
                self.changes[id, call.args["key"]].append(change)

        self.results = [
            (call, each) for call in self.ok("append") for each in call.out if "log" in each
        ]

    def was_pruned_during(self, id: str, call: Call) -> bool:
        """Such a call ends as NotFound, but what it began goes on in forks that were cut then."""
        overlaps = self.mortal_from[id] < call.t1 and call.t0 < self.dead_from[id]
        return call.error == "NotFound" and overlaps

    def ok(self, *ops: str) -> list[Call]:
        return sorted((c for op in ops for c in self.of[op] if not c.error), key=lambda c: c.t1)

    @cache
    def tokens(self, log: int) -> tuple[str, ...]:
        found = []
        while log:
            log, token = self.logs[log]
            found.append(token)
        return tuple(reversed(found))

    def lineage(self, id: str) -> Iterator[tuple[str, Birth]]:
        """Each ancestor, nearest first, with the birth of its child."""
        while (birth := self.births.get(id)) and birth.parent:
            yield (id := birth.parent), birth

    def is_of_the_past(self, id: str) -> bool:
        return "at" in self.births[id].call.args

    def values(self, id: str, key: str, t0: float, t1: float, initial: Any) -> set[Any]:
        """What a reading from t0 to t1 may show. Files and faults are inherited."""
        changes = [each for each in self.changes[id, key] if not each.refused and each.t0 < t1]
        settled = max((each.t0 for each in changes if each.t1 < t0), default=-math.inf)
        found = {each.value for each in changes if each.t1 >= settled}
        birth = self.births.get(id)
        if key in ("paused", "protected", "note") or not birth or not birth.parent:
            return found | ({initial} if settled == -math.inf else set())
        if settled == -math.inf:
            since = 0 if self.is_of_the_past(id) else birth.t0
            return found | self.values(birth.parent, key, since, birth.t1, initial)
        # A write that ran at the cut goes on in the copy, and may end after the copy's own.
        running = [
            c for c in self.changes[birth.parent, key] if c.t0 < birth.t1 and c.t1 > birth.t0
        ]
        return found | {each.value for each in running if not each.refused}

    def sightings(self) -> Iterator[tuple[Call, dict[str, Any]]]:
        for call in self.ok("list"):
            yield from ((call, each) for each in call.out)
        yield from ((call, call.out) for call in self.ok("get", "status"))

    def errors(self) -> Iterator[tuple[Call, list[str], str, str]]:
        """Those of whole calls, and those among a group's results."""
        for call in self.calls:
            if call.error:
                yield call, call.on, call.error, call.message
            elif call.op == "append":
                for each in call.out:
                    if "error" in each:
                        yield call, [each["cluster"]], each["error"], each["message"]
            elif call.op == "shout":
                for id, each in zip(call.on, call.out):
                    if isinstance(each, dict):
                        yield call, [id], each["error"], each["message"]

    def was_abandoned(self, call: Call) -> bool:
        """Whether its client was away for so long that its work may have been killed."""
        call = replace(call, t0=call.args.get("since", call.t0))  # When its process was started.
        return self.during(first_sending(self, call), {"cut_off_clients_for_long"}, 10)

    def during(self, call: Call, names: set[str], after_s: float) -> bool:
        faults = [each for each in self.of["fault"] if each.args["name"] in names]
        return any(each.t0 < call.t1 and call.t0 < each.t1 + after_s for each in faults)

    def was_refused(self, mark: str, id: str) -> bool:
        """Whether every sending of that command was refused for this cluster."""

        def refused(call: Call) -> bool:
            if call.error:
                return not is_open(call.error, call.message)
            own = [each for each in call.out if each["cluster"] == id]

            def lost(each):
                if each.get("error") == "NotFound" and call.t0 < self.mortal_from[id] < call.t1:
                    return False  # It may have run, until the prune ended it.
                return "error" in each and not is_open(each["error"], each["message"])

            return all(map(lost, own))

        return all(map(refused, self.marked[mark]))


def never_back(points: list[tuple[Call, int]], slack: int = 0) -> Iterator[str | None]:
    """No call shows less than one that had ended before it began."""
    points = sorted(points, key=lambda point: point[0].t1)
    ends = [call.t1 for call, _ in points]
    highest: list[tuple[Call, int]] = []
    for point in points:
        highest.append(max(highest[-1], point, key=lambda p: p[1]) if highest else point)
    for call, value in points:
        before = bisect.bisect_left(ends, call.t0)
        if before and highest[before - 1][1] > value + slack:
            witness, shown = highest[before - 1]
            yield f"{call} shows {value}, after {witness} showed {shown}"
        else:
            yield None


def first_sending(facts: Facts, call: Call) -> Call:
    """A repeat gives the first answer again, so it is as old as that may be."""
    if not call.args.get("repeat"):
        return call
    return replace(call, t0=facts.marked[call.args["mark"]][0].t0)


def logs_by_machine(facts: Facts) -> dict[tuple[str, str], list[tuple[Call, tuple[str, ...]]]]:
    found = defaultdict(list)
    for call, each in facts.results:
        seen = first_sending(facts, call), facts.tokens(each["log"])
        found[each["cluster"], each["machine"]].append(seen)
    return found


@rule("P8 P10 P63 P74 P79 P85 P90 P141")
def a_cluster_has_one_history_and_never_loses_any(facts: Facts):
    for (id, machine), seen in logs_by_machine(facts).items():
        witness, longest = max(seen, key=lambda each: len(each[1]))
        for call, tokens in seen:
            same = tokens == longest[: len(tokens)]
            yield None if same else f"{id}/{machine}: {call} and {witness} disagree"
        yield from never_back([(call, len(tokens)) for call, tokens in seen])


@rule("P19 P34 P46")
def a_command_runs_once_and_only_where_it_was_sent(facts: Facts):
    for call, each in facts.results:
        marks = [token.split(".")[0] for token in facts.tokens(each["log"])]
        expected = 0 if call.args["look"] else 1
        if marks.count(call.args["mark"]) != expected or len(set(marks)) != len(marks):
            yield f"{each['cluster']}: {call} shows {Counter(marks).most_common(2)}"
    for (id, machine), seen in logs_by_machine(facts).items():
        limits = {id: math.inf, **{ancestor: birth.t1 for ancestor, birth in facts.lineage(id)}}
        for token in max((tokens for _, tokens in seen), key=len):
            sent = facts.marked.get(token.split(".")[0], [])
            right = sent and sent[0].args.get("machine", machine) == machine
            right = right and any(sent[0].t0 < limits.get(each, 0) for each in sent[0].on)
            yield None if right else f"{id}/{machine} has {token}, of {sent and sent[0]}"


@rule("P1 P6 P10")
def a_fork_has_all_that_its_parent_had_shown(facts: Facts):
    logs = logs_by_machine(facts)
    for (id, machine), seen in logs.items():
        call, tokens = min(seen, key=lambda each: len(each[1]))
        for ancestor, birth in facts.lineage(id):
            if "at" in birth.call.args:
                break
            shown = [t for c, t in logs.get((ancestor, machine), []) if c.t1 < birth.t0]
            before = max(shown, key=len, default=())
            kept = tokens[: len(before)] == before
            yield None if kept else f"{id}/{machine}: {call} lacks what {ancestor} had shown"


@rule("P156 P157")
def a_backup_has_every_protected_cluster_as_it_had_been_shown(facts: Facts):
    for call in facts.ok("backup"):
        problems = call.out["problems"]
        if problems and not facts.during(call, SHRINKING_FAULTS, 15):
            yield f"{call} could not save {problems}"
        for id, birth in facts.births.items():
            lived = birth.t1 < call.t0 and facts.mortal_from[id] > call.t1
            if lived and facts.values(id, "protected", call.t0, call.t1, False) == {True}:
                yield None if id in [*call.out["clusters"], *problems] else f"{call} lacks {id}"
    for call in facts.ok("restore"):
        missing = set(call.args["saved"]) - set(call.out["restored"])
        yield f"{call} left out {missing}" if missing else None
    logs = logs_by_machine(facts)
    for call in facts.ok("restored"):
        for machine, log in call.out.items():
            tokens, since = facts.tokens(log), call.args["since"]
            seen = logs.get((call.args["cluster"], machine), [])
            for witness, shown in seen:
                # A command that ran at the cut goes on in both copies, with a nonce of its own.
                if witness.t1 < since:
                    kept = tokens[: len(shown)] == shown
                    yield None if kept else f"{call} lacks what {witness} had shown"
            marks = [token.split(".")[0] for token in tokens]
            line = {call.args["cluster"], *(id for id, _ in facts.lineage(call.args["cluster"]))}
            for mark, count in Counter(marks).items():
                sent = facts.marked[mark]
                right = count == 1 and sent and sent[0].t0 < call.t0 and line & set(sent[0].on)
                yield None if right else f"{call} has {mark} {count} times, of {sent[:1]}"


@rule("P37 P39")
def a_refused_request_has_changed_nothing(facts: Facts):
    ran = set()
    for (id, _), seen in logs_by_machine(facts).items():
        ran |= {(token.split(".")[0], id) for token in max((t for _, t in seen), key=len)}
    advanced = set()
    for call in facts.ok("history"):
        for kind, _, detail in call.out["own"]:
            if kind == "exec" and (found := re.search(r"echo (t\w+)\.", detail)):
                ran.add((found[1], call.on[0]))
            elif kind == "advance":
                advanced.add((round(float(detail.split()[0]) * 1e9), call.on[0]))
    shown = {(c.out, c.on[0]) for c in facts.ok("read")}
    for call in facts.ok("links"):
        heirs = [call.on[0], *(ancestor for ancestor, _ in facts.lineage(call.on[0]))]
        shown |= {(link["delay_ns"], id) for link in call.out for id in heirs}
    made = {each["labels"].get("by") for _, each in facts.sightings()}
    for call, ids, error, message in facts.errors():
        if is_open(error, message) or call.args.get("repeat"):
            continue
        if call.op == "append":
            mark = call.args["mark"]
            done = [id for id in ids if (mark, id) in ran and facts.was_refused(mark, id)]
            done = [id for id in done if facts.mortal_from[id] > call.t1]
        elif call.op == "advance":
            done = [id for id in ids if (call.args["ns"], id) in advanced]
            done = [id for id in done if facts.mortal_from[id] > call.t1]
        elif call.op == "write" or call.args.get("key") == "delay":
            done = [id for id in ids if (call.args["value"], id) in shown]
        elif call.op in ("fork", "create", "import"):
            done = ["its clusters"] * (call.args["mark"] in made)
        else:
            continue
        yield f"{call} was refused with {error}, yet happened to {done}" if done else None


def was_removed(facts: Facts, message: str, call: Call) -> bool:
    """Whether the host that it names had been removed, and was not yet known to have rejoined."""
    removals = [each for each in facts.of["retire"] if each.args["expect"] and each.t0 < call.t1]
    ends = [each.t1 for each in facts.of["fault"] if each.args["name"] == "retire_host"]
    return any(
        each.args["host"] in message and call.t0 < min(end for end in ends if end > each.t0)
        for each in removals
    )


@rule("P38 P40")
def only_what_is_gone_is_not_found(facts: Facts):
    for call, ids, error, message in facts.errors():
        if error == "NotFound" and "ran earlier" not in message and "recursive" not in call.args:
            right = any(facts.mortal_from[id] < call.t1 for id in ids)
            right |= "there is no host" in message and was_removed(facts, message, call)
            yield None if right else f"{call}: {ids} were not pruned: {message}"


@rule("P35 P36")
def a_repeat_gets_the_first_answer(facts: Facts):
    def answer(call: Call) -> Any:
        if call.op == "fork":
            return [each["id"] for each in call.out["clusters"]], call.out["cut"]
        return {(each["cluster"], each["machine"]): each for each in call.out if "log" in each}

    for first, *repeats in facts.marked.values():
        answered = [each for each in (first, *repeats) if not each.error]
        for call in answered[1:]:
            a, b = answer(answered[0]), answer(call)
            same = a == b if call.op == "fork" else all(a[k] == b[k] for k in a.keys() & b.keys())
            yield None if same else f"{call} gave {b}, and {answered[0]} gave {a}"
        for call in repeats:
            if call.op == "fork" and answered and answered[0].t1 < call.t0:
                if call.error and not is_open(call.error, call.message):
                    yield f"{call}, though {answered[0]} had made the group"
    for call in facts.of["misuse"]:
        forgotten = facts.mortal_from[call.args["first"]] < call.t1
        yield None if call.error or forgotten else f"{call}: its id was another request's"
    for call, _, error, message in facts.errors():
        if (error == "ResultLost" or "ran earlier" in message) and not call.args.get("repeat"):
            yield f"{call}: its result was dropped before any client had it: {message}"


@rule("P5 P7 P10 P52 P54 P62 P78")
def the_tree_has_what_was_made_and_not_what_was_pruned(facts: Facts):
    members = defaultdict(set)
    for id, birth in facts.births.items():
        members[birth.call.args["mark"]].add(id)
    for call in facts.ok("create", "import", "fork"):
        whole = len(members[call.args["mark"]]) == call.args["count"] == len(call.out["clusters"])
        yield None if whole else f"{call} made {len(members[call.args['mark']])}"
    for call in facts.ok("list"):
        listed = {each["id"] for each in call.out}
        for id, birth in facts.births.items():
            if birth.t1 < call.t0 and facts.mortal_from[id] > call.t1:
                yield None if id in listed else f"{call} lacks {id}, of {birth.call}"
        groups = Counter(each["labels"].get("by") for each in call.out)
        for mark, count in groups.items():
            sent = facts.marked[mark][0]
            if all(facts.mortal_from[id] > call.t1 for id in members[mark]) and members[mark]:
                yield None if count == sent.args["count"] else f"{call} has {count} of {sent}"
            for each in call.out if members[mark] else []:
                if each["labels"].get("by") == mark and each["id"] not in members[mark]:
                    yield f"{call} has {each['id']}, which {sent} never told of"
    for call, each in facts.sightings():
        yield f"{call} shows {each['id']}" if facts.dead_from[each["id"]] < call.t0 else None
        if (born := facts.births.get(each["id"])) and born.call.op == "fork":
            right = each["parent_id"] == born.call.on[0]
            yield None if right else f"{call}: {each['id']} has another parent"
    for call in facts.ok("append", "read", "write", "update", "fork", "advance", "digests", "move"):
        gone = [id for id in call.on if facts.dead_from[id] < call.t0]
        if call.op == "append":
            gone = [each for each in call.out if "log" in each and each["cluster"] in gone]
        yield f"{call} reached {gone}" if gone and not call.args.get("repeat") else None
    pruned = Counter(id for call in facts.ok("prune") for id in call.out)
    for call in facts.ok("prune"):
        right = all(id in call.on and pruned[id] == 1 for id in call.out)
        right &= all(id in call.out or facts.mortal_from[id] < call.t1 for id in call.on)
        right &= call.args["missing_ok"] or len(call.out) == len(call.on)
        yield None if right else f"{call} gave {call.out}"
    for call in facts.ok("list")[-1:]:
        for each in call.out:
            born = facts.births.get(each["id"])
            if born and born.t1 + born.call.args.get("ttl", math.inf) + 120 < call.t0:
                yield f"{each['id']} has outlived its time to live"


@rule("P10 P41 P74")
def a_file_reads_as_it_was_last_written(facts: Facts):
    for call in facts.ok("read"):
        allowed = facts.values(call.on[0], call.args["key"], call.t0, call.t1, None)
        yield None if call.out in allowed else f"{call} gave {call.out}, not one of {allowed}"


@rule("P53 P55 P78")
def settings_last_and_every_host_shows_them(facts: Facts):
    for call, each in facts.sightings():
        shown = {**each, "note": each["labels"].get("note")}
        for key, initial in {"paused": False, "protected": False, "note": None}.items():
            initial = facts.marked[each["labels"]["by"]][0].args.get(key, initial)
            allowed = facts.values(each["id"], key, call.t0, call.t1, initial)
            yield None if shown[key] in allowed else f"{call}: {each['id']} has {key} {shown[key]}"
    for call in facts.ok("prune"):
        for id in [] if call.args["force"] else call.out:
            allowed = facts.values(id, "protected", call.t0, call.t1, False)
            yield None if False in allowed else f"{call} took the protected {id}"
    for call, each in facts.results:
        call = first_sending(facts, call)
        allowed = facts.values(each["cluster"], "paused", call.t0, call.t1, False)
        yield None if False in allowed else f"{call} ran in the paused {each['cluster']}"


@rule("P27 P28")
def faults_last_and_frames_add_up(facts: Facts):
    delays = [each for (_, key), each in facts.changes.items() if key == "delay"]
    refused = {change.value for each in delays for change in each if change.refused}
    for call in facts.ok("links"):
        for link in call.out:
            right = link["sent"] == link["delivered"] + link["in_flight"] + link["dropped"]
            if link["source"] == "m0" and link["delay_ns"] not in refused:  # Another rule has it.
                right &= link["delay_ns"] in facts.values(call.on[0], "delay", call.t0, call.t1, 0)
            yield None if right and not link["dropped"] else f"{call} gave {link}"


@rule("P2")
def every_packet_arrives_once(facts: Facts):
    for call in facts.ok("pings"):
        numbers = sorted(call.out)
        middle = numbers[5:-5]  # Those at the ends may have been overtaken.
        wrong = [(a, b) for a, b in zip(middle, middle[1:]) if b - a != 1]
        yield f"{call}: replies skip or repeat at {wrong[:9]}" if wrong else None


@rule("P4 P33")
def the_guests_find_that_their_clocks_agree(facts: Facts):
    for call in facts.ok("spread"):
        yield None if call.out <= MS else f"{call}: they may be {call.out} ns apart"


@rule("P3 P4 P63")
def clocks_agree_and_never_go_back(facts: Facts):
    hosts, guests = defaultdict(list), defaultdict(list)
    for call in facts.ok("status"):
        hosts[call.on[0]].append((call, call.out["instant_ns"]))
    for call in facts.ok("fork"):
        point = first_sending(facts, call), call.out["cut"]["instant_ns"]
        for id in [each["id"] for each in call.out["clusters"]]:
            hosts[id].append((replace(call, t0=0), point[1]))
        if "at" not in call.args:
            hosts[call.on[0]].append(point)
    for call, each in facts.results:
        call, inside = first_sending(facts, call), each["guest_ns"] - EPOCH_NS
        hosts[each["cluster"]].append((call, each["ended_ns"]))
        guests[each["cluster"]].append((call, inside))
        yield f"{call}: {each} ended before it ran" if inside > each["ended_ns"] + MS else None
    for id, points in hosts.items():
        yield from never_back(points)
        if guests[id]:
            yield from filter(None, never_back(points + guests[id], slack=MS))
    for call in facts.ok("export"):
        yield None if len(set(call.out["clocks"])) == 1 else f"{call} gave {call.out['clocks']}"


@rule(
    "P1 P6 P15 P16 P17 P18 P20 P21 P22 P23 P25 P26 P29 P31 P33 P42 P43 P44 P45 P50 P57 P59 P90 "
    "P104 P122 P123 P124 P125 P127 P130 P24 P61 P110 P119 P135 P139 P140 P11 P13 P97 P101 "
    "P103 P105 P106 P107 P108 P109 P115 P118 P128 P137 P138 P145 P32 P116 P134 P152 P153 "
    "P12 P14 P100 P102 P143 P157 P158 P159 P160 P162 P163 P165 P166 P167 P168 P170"
)
def what_must_be_identical_is(facts: Facts):
    first: dict[str, tuple[Call, Any]] = {}
    for call in facts.calls:
        if call.error:
            continue
        if call.op == "output":  # One owner may be refused by a full etcd.
            pairs = zip(call.out, call.args["expect"])
            wrong = [got for got, wanted in pairs if got != wanted]
            # An error has words. One member's excuses no other's digest.
            right = all(
                got.startswith("etcd holds") or (" " in got and facts.was_abandoned(call))
                for got in wrong
            )
            yield None if right else f"{call} gave {call.out}"
        elif "expect" in call.args and call.op not in OF_OTHER_RULES:
            yield None if call.out == call.args["expect"] else f"{call} gave {call.out}"
        if key := call.args.get("same_moment"):
            key, values = f"{key}/moment", [call.out["instant_ns"]]
        elif key := call.args.get("same"):
            values = call.out if call.op == "digests" else [call.out]
        else:
            continue
        witness, expected = first.setdefault(key, (call, values[0]))
        for value in values:
            yield None if value == expected else f"{call} gave {value}, and {witness} {expected}"


@rule("P34 P38 P45")
def a_large_output_comes_whole_and_once(facts: Facts):
    for call in facts.ok("shout"):
        for each in call.out:
            right = isinstance(each, dict) or each == call.args["each"]  # Other rules have errors.
            yield None if right else f"{call} gave {call.out}"


@rule("P51 P60 P112 P113 P114 P116 P144 P151 P152 P154 P164")
def a_reward_is_earned_and_the_winners_are_kept(facts: Facts):
    for call in facts.ok("act", "score", "rollout", "best"):
        yield None if call.out == call.args["expect"] else f"{call} gave {call.out!r}"


@rule("P53 P54 P61 P120 P121")
def a_lease_keeps_its_clusters_until_it_is_closed(facts: Facts):
    for call in facts.ok("leased", "saved"):
        silent = facts.during(call, {"cut_off_clients", "cut_off_clients_for_long"}, 5)
        right = call.out == call.args["expect"] or (silent and call.op == "leased")
        yield None if right else f"{call} gave {call.out}"


@rule("P31 P34")
def history_has_each_input_once(facts: Facts):
    done = defaultdict(list)
    for call, each in facts.results:
        if not call.args["look"]:
            done[each["cluster"]].append((call, (call.args["mark"], each["machine"])))
    for call in facts.ok("history"):
        found = [(re.search(r"echo (t\w+)\.", detail), on) for _, on, detail in call.out["own"]]
        listed = Counter((mark[1], machine) for mark, machine in found if mark)
        right = call.out["steps"] in ([], [1]) and max(listed.values(), default=1) == 1
        if call.out["whole"]:
            right &= all(key in listed for earlier, key in done[call.on[0]] if earlier.t1 < call.t0)
        yield None if right else f"{call} has a gap, or an input twice"


@rule("P30 P37 P69 P70 P71 P72 P98 P99")
def every_error_has_a_cause(facts: Facts):
    disks = {"full_host_disk", "failing_host_disk"}
    for call, ids, error, message in facts.errors():
        args = call.args
        if error in ("Paused", "Protected"):
            key = error.lower()
            t0 = first_sending(facts, call).t0
            right = any(True in facts.values(id, key, t0, call.t1, False) for id in call.on)
        elif error == "DiskFull" and "etcd" in message:
            right = facts.during(call, {"full_etcd"}, 60)
        elif error == "DiskFull":
            needs_disk = call.op in (
                "create",
                "begin",
                "import",
                "revive",
                "export",
                "hasty_export",
                "move",
                "drain",
                "check",
            )
            needs_disk |= args.get("size", 0) > 16_000 or call.op == "send"
            needs_disk |= args.get("size", 0) > 400 and facts.during(call, {"full_etcd"}, 60)
            right = needs_disk and facts.during(call, disks, 15)
        elif error == "BudgetExceeded":
            right = call.op in {*FORKING, "import", "move", "drain"} or args.get("key") == "paused"
            lone = args.get("paused") or (args.get("count") == 1 and args.get("clock") == "stepped")
            right &= not (lone and "expected to write" in message)
        elif error == "Overloaded":
            right = call.op in FORKING
            if args.get("clock") == "stepped" and not args.get("wait"):
                right &= args["count"] > 1 and "disk" in message
        elif error == "DeadlineExceeded":
            right = any(
                "deadline" in each.args for each in facts.marked.get(args.get("mark", ""), [])
            )
        elif call.op == "port":  # Its bytes are inputs, which a full etcd refuses.
            right = error == "Unanswered" or facts.during(call, {"full_etcd"}, 60)
        elif error in ("TaskFailed", "Cancelled"):
            right = facts.was_abandoned(call)
        elif error == "InvalidRequest":
            right = call.op == "misuse"
        else:
            # Other rules have these.
            right = error in ("NotFound", "ResultLost", "Unanswered", "Unavailable")
        if error in ("BudgetExceeded", "Overloaded") and call.t1 - call.t0 < args.get("wait", 0):
            right &= "cannot help" in message
        yield None if right else f"{call} {'' if call.error else message}"


@rule("P96 P99")
def waiting_is_called_useless_only_if_it_is(facts: Facts):
    """By memory alone, a stepped group fits the empty fleet if a larger one has ever fitted."""

    def is_plain(call: Call) -> bool:
        return call.args.get("clock") == "stepped" and not call.args.keys() & {"paused", "hosts"}

    largest = max((call.args["count"] for call in facts.ok("fork") if is_plain(call)), default=0)
    for call in facts.of["fork"]:
        if call.error == "BudgetExceeded" and is_plain(call) and call.args["count"] <= largest:
            wrong = "cannot help" in call.message and not facts.during(call, SHRINKING_FAULTS, 30)
            yield f"{call}, though {largest} have fitted" if wrong else None


@rule("P46")
def a_deadline_is_kept(facts: Facts):
    for call in facts.calls:
        if deadline := call.args.get("deadline"):
            now = facts.calls[-1].t0 + 60 * bool(facts.of["calm"])
            took = (call.t1 if call.t1 < math.inf else now) - call.t0
            early = call.error == "DeadlineExceeded" and took < deadline
            yield str(call) if early or took > deadline + LATE_S else None


@rule("P89 P91")
def clusters_go_to_the_hosts_that_were_named(facts: Facts):
    for call in facts.ok("move"):
        yield None if call.out == call.args["to"] else f"{call} ended on {call.out}"
    for call in facts.ok("fork"):
        named = call.args.get("hosts")
        if named and not call.args["repeat"] and call.t1 - call.t0 < 2:  # Too soon for a failover.
            count = call.args["count"]
            shares = [
                [h] * ((count + len(named) - 1 - i) // len(named)) for i, h in enumerate(named)
            ]
            hosts = [each["host"] for each in call.out["clusters"]]
            yield None if hosts == sum(shares, []) else f"{call} went to {hosts}"
    for drain in facts.ok("drain"):
        later = [each.t0 for each in facts.of["drain"] + facts.of["retire"] if each.t0 > drain.t0]
        undone = min(later, default=math.inf)
        for call, each in [] if drain.args["undo"] else facts.sightings():
            if drain.t1 < call.t0 and call.t1 < undone:
                wrong = each["host"] == drain.args["host"]
                yield f"{call}: {each['id']} is on the host of {drain}" if wrong else None


@rule("P56")
def events_tell_of_each_fork_once(facts: Facts):
    events = facts.of["event"]
    for a, b in zip(events, events[1:]):
        right = a.out["revision"] < b.out["revision"] or b.out["kind"] == "missed"
        yield None if right else f"{b.out} came after {a.out}"
    for kinds in ("forked", "created"), ("pruned",):
        told = Counter(id for e in events if e.out["kind"] in kinds for id in e.out["clusters"])
        yield from (f"{kinds}: {id} was told {n} times" for id, n in told.items() if n > 1)
        gaps = [(a.t1 - 30, b.t1) for a, b in zip(events, events[1:]) if b.out["kind"] == "missed"]
        for id, birth in facts.births.items() if "forked" in kinds else ():
            if events and events[0].t1 + 5 < birth.t0 and birth.t1 < events[-1].t1 - 60:
                excused = any(t0 < birth.t1 and birth.t0 < t1 for t0, t1 in gaps)
                yield None if id in told or excused else f"no event told of {id}, of {birth.call}"


@rule("P117")
def a_request_is_logged_once_under_its_own_id(facts: Facts):
    """A retry has a line of its own."""
    every_fault = {each.args["name"] for each in facts.of["fault"]}
    for call in facts.ok("logged"):
        fork = facts.marked[call.args["fork"]][0]
        # A host that is killed may take its last lines with it.
        lost = any(fork.t0 < each.t1 and each.t0 < fork.t1 + 5 for each in facts.of["killed"])
        retried = fork.t1 - fork.t0 > 1 or facts.during(fork, every_fault, 2)
        right = call.out == 1 or (retried if call.out else lost or facts.during(fork, CRASHES, 0))
        yield None if right else f"{fork} is in the logs {call.out} times"


@rule("P111")
def the_release_has_no_fault_point_or_planted_bug(facts: Facts):
    if any(each.out for each in facts.of["release"]):
        for call in facts.ok("point", "poison"):
            yield f"{call} took effect" if call.out else None


@rule("P95")
def a_host_keeps_to_its_budget(facts: Facts):
    for call in facts.ok("hosts"):
        for each in call.out:
            over = each["used_bytes"] > each["budget_bytes"] + OVER_BUDGET_BYTES
            yield f"at {call.t1:.0f} s: {each}" if over else None


@rule("P49 P58 P73 P76 P81 P82 P84 P86 P89 P92 P93 P94 P133 P136 P149")
def every_call_ends_and_the_fleet_recovers(facts: Facts):
    finished = bool(facts.of["calm"])
    for call in facts.calls:
        gave_up = call.error == "Unavailable" and not facts.was_abandoned(call)
        stuck = gave_up or (call.error == "Unanswered" and finished)
        yield str(call) if stuck else None
    for call in facts.ok("recovered"):
        yield None if call.out else f"at {call.t0:.0f} s it was untrue that {call.args['what']}"
    poisoned = [f"while running {each.out}:" for each in facts.of["poisoned"]]
    for call in facts.ok("exit"):
        if "SIGSEGV" in call.out and any(words in call.out for words in poisoned):
            continue
        full = facts.during(call, {"full_host_disk", "failing_host_disk", "full_member_disk"}, 20)
        yield None if full else f"{call.args['node']} ended at {call.t0:.0f} s: {call.out[-300:]}"
    yield from (f"a mistake of the audit's own: {call.out}" for call in facts.of["mistake"])


@rule("P76 P93")
def no_stall_holds_up_the_faults(facts: Facts):
    """Faults wait for `check` and `drain`. A run in which one stalls is calm, and shows little."""
    now = max((each.t0 for each in facts.calls), default=0)
    end = min((each.t0 for each in facts.of["calm"]), default=now)
    for call in facts.of["check"] + facts.of["drain"]:
        took = (call.t1 if call.t1 < math.inf else now) - call.t0
        yield f"{call} stalled" if took > STALL_S else None
    starts = [each.t0 for each in facts.of["fault"] if each.t0 < end]
    for t0, t1 in zip(starts, [*starts[1:], end]):
        yield f"no fault began from {t0:.0f} s to {t1:.0f} s" if t1 - t0 > STALL_S else None


def verdicts(calls: list[Call], logs) -> dict[str, tuple[str, int, list[str]]]:
    facts, found = Facts(calls, logs), {}
    for promises, function in RULES:
        outcomes = list(function(facts))
        found[function.__name__] = promises, len(outcomes), [each for each in outcomes if each]
    return found


def kind_of(words: str) -> tuple[str, ...]:
    """The first call and its outcome, so that one common break does not hide a rare one."""
    call = re.search(r"#\d+ (\w+)\(.*? s -> (\w+)", words)
    return call.groups() if call else (re.sub(r"\w*\d\w*", "", words)[:60],)


def judge(path: Path, examples: int = 1) -> int:
    calls, logs = record.read(path)
    asked = [
        each
        for each in calls
        if each.on or each.op in {"list", "import", "drain", *FORKING, *OF_OTHER_RULES}
    ]
    print(f"{len(asked)} calls:", dict(Counter(each.op for each in asked).most_common()))
    print("errors:", dict(Counter(each.error for each in asked if each.error)))
    print("faults:", dict(Counter(each.args["name"] for each in calls if each.op == "fault")))
    for call in sorted((c for c in asked if c.t1 < math.inf), key=lambda c: c.t0 - c.t1)[:3]:
        loads = [c.out for c in calls if c.op == "machine_load" and c.t0 < call.t1]
        print(f"slowest, at a load average of {loads[-1] if loads else math.nan:.0f}:", call)
    broken = 0
    for name, (promises, count, wrong) in verdicts(calls, logs).items():
        verdict = f"BROKEN {len(wrong)} times" if wrong else "held"
        print(f"{name.replace('_', ' ')} ({promises}): {verdict}, of {count}")
        kinds = defaultdict(list)
        for words in wrong:
            kinds[kind_of(words)].append(words)
        for alike in kinds.values():
            for words in alike[:examples]:
                print(f"    one of {len(alike)}: {words[:900]}")
        broken += bool(wrong)
    print(f"{broken} of {len(RULES)} rules were broken")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(judge(Path(sys.argv[1]), *map(int, sys.argv[2:])))
