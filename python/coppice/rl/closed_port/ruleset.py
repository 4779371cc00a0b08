"""A firewall's chains, and whether every way through them ends in a drop."""

import itertools
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto

from .packets import NEW, Condition, Packet

PREROUTING, INPUT = 0, 1

_DEFRAGMENT_PRIORITY, _CONNTRACK_PRIORITY = -400, -200
# These bound the trainer's time, memory and stack. nftables itself allows 16 levels.
_MOST_PARTS, _MOST_LEVELS = 100_000, 64


class Unproven(Exception):
    """The port may be open. The message says why."""


class Verdict(Enum):
    CONTINUE = auto()
    ACCEPT = auto()
    DROP = auto()
    RETURN = auto()
    JUMP = auto()
    GOTO = auto()


@dataclass
class Rule:
    conditions: list[Condition] = field(default_factory=list)
    verdict: Verdict = Verdict.CONTINUE
    chain: Hashable = None
    """Where a jump or a goto leads."""
    mark: int | None = None
    """What it sets the whole mark to."""

    def matches(self, packet: Packet) -> bool | None:
        answers = {condition(packet) for condition in self.conditions}
        return False if False in answers else None if None in answers else True


@dataclass(frozen=True)
class BaseChain:
    """One that the kernel calls for every IPv4 packet at a hook."""

    hook: int
    priority: int
    name: Hashable
    drops_by_default: bool


_Ends = set[tuple[Verdict, int | None]]  # With the packet's mark, if that is known.


@dataclass
class Ruleset:
    chains: dict[Hashable, Sequence[Rule]] = field(default_factory=dict)
    bases: list[BaseChain] = field(default_factory=list)
    states: set[int] = field(default_factory=lambda: {NEW})
    """Those that connection tracking might give to a first packet."""
    redirections: list[range] = field(default_factory=list)
    """The ports that a packet may be sent on to."""
    redirects_to_loopback: bool = False
    mark_writers: int = 0
    """Marks are followed only if one rule alone changes them, so that order cannot matter."""
    raw_matches: int = 0
    parts: int = 0

    def count_part(self) -> None:
        """A decoder calls this before each chain, rule, match or expression."""
        self.parts += 1
        if self.parts > _MOST_PARTS:
            raise Unproven(f"the firewall has over {_MOST_PARTS} chains, rules and conditions")

    def may_redirect_to(self, port: int) -> bool:
        return any(port in ports for ports in self.redirections)

    def drops(self, packet: Packet, port: int) -> bool:
        """Whether a packet that would reach this port is certain to be dropped, in any state."""
        bases = [each for each in self.bases if each.hook == INPUT]
        if not self.may_redirect_to(port):  # Or else it may have had any port at first.
            bases += [
                each
                for each in self.bases
                if each.hook == PREROUTING and each.priority > _DEFRAGMENT_PRIORITY
            ]
        bases.sort(key=_position)
        return all(self._dropped_by(bases, packet, state) for state in self.states)

    def _dropped_by(self, bases: Iterable[BaseChain], packet: Packet, state: int) -> bool:
        marks: set[int | None] = {None}
        untracked, tracked = (_Walk(self, packet.having("state", each)) for each in (None, state))
        for position, tied in itertools.groupby(bases, _position):
            walk = tracked if position > (PREROUTING, _CONNTRACK_PRIORITY) else untracked
            passed = [walk.marks_that_pass(base, marks) for base in tied]
            if not all(passed):
                return True
            marks = set().union(*passed)
        return False


def _position(base: BaseChain) -> tuple[int, int]:
    return base.hook, base.priority


class _Walk:
    """Follows one packet along every way that it might take."""

    def __init__(self, ruleset: Ruleset, packet: Packet) -> None:
        self._ruleset = ruleset
        self._packet = packet
        self._known: dict[tuple[Hashable, int | None], _Ends] = {}
        self._level = 0

    def marks_that_pass(self, base: BaseChain, marks: set[int | None]) -> set[int | None]:
        passing = {Verdict.ACCEPT} if base.drops_by_default else {Verdict.ACCEPT, Verdict.RETURN}
        return {
            left for mark in marks for end, left in self._ends(base.name, mark) if end in passing
        }

    def _ends(self, chain: Hashable, mark: int | None) -> _Ends:
        if (chain, mark) not in self._known:
            if self._level == _MOST_LEVELS:
                raise Unproven(f"chains call each other over {_MOST_LEVELS} deep")
            self._level += 1
            self._known[chain, mark] = self._follow(self._ruleset.chains[chain], mark)
            self._level -= 1
        return self._known[chain, mark]

    def _follow(self, rules: Iterable[Rule], first_mark: int | None) -> _Ends:
        ends: _Ends = set()
        marks = {first_mark}
        for rule in rules:
            outcomes = {each for mark in marks for each in self._apply(rule, mark)}
            ends |= {each for each in outcomes if each[0] != Verdict.CONTINUE}
            if not (marks := {mark for end, mark in outcomes if end == Verdict.CONTINUE}):
                break
        return ends | {(Verdict.RETURN, mark) for mark in marks}

    def _apply(self, rule: Rule, mark: int | None) -> _Ends:
        matches = rule.matches(self._packet.having("mark", mark))
        missed: _Ends = set() if matches else {(Verdict.CONTINUE, mark)}
        if matches is False:
            return missed
        if rule.mark is not None and self._ruleset.mark_writers == 1:
            mark = rule.mark
        if rule.verdict == Verdict.GOTO:
            return missed | self._ends(rule.chain, mark)
        if rule.verdict == Verdict.JUMP:
            return missed | {
                (Verdict.CONTINUE if end == Verdict.RETURN else end, left)
                for end, left in self._ends(rule.chain, mark)
            }
        return missed | {(rule.verdict, mark)}
