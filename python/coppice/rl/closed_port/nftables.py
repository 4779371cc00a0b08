"""Decodes the nftables rules that `iptables` makes. The numbers are those of nf_tables.h."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from . import xtables
from .netlink import attribute_list, attributes, messages
from .packets import Condition, bits, equals, is_within, negate, ones, unknown
from .ruleset import BaseChain, Rule, Ruleset, Unproven, Verdict

_INET, _IPV4 = 1, 2
_DORMANT = 1
_VERDICT_REGISTER = 0
_META_FIELDS = {3: "mark", 6: "interface", 16: "protocol"}
_META_TRACE = 12
_PAYLOAD_FIELDS = {1: "ip", 2: "tcp"}
_VERDICTS = {0: Verdict.DROP, -1: Verdict.CONTINUE, -2: Verdict.CONTINUE, -3: Verdict.JUMP}
_VERDICTS |= {-4: Verdict.GOTO, -5: Verdict.RETURN, 1: Verdict.ACCEPT}
_EQUAL, _UNEQUAL, _LESS, _AT_MOST, _GREATER, _AT_LEAST = range(6)
# A condition's mask is as long as its offset, so those beyond any header count as unknown.
_LONGEST_HEADER_BYTES = 60

FILTER_INPUT = _IPV4, b"filter\0", b"INPUT\0"
"""The name of the chain that `iptables -A INPUT` adds to."""


def _number(data: bytes) -> int:
    return int.from_bytes(data, "big", signed=True)


def add_tables(ruleset: Ruleset, state: Mapping[str, Any]) -> None:
    """A chain is named by its family, its table and its own name."""
    active = {
        (header[0], table[1])
        for header, table in messages(state["tables"], 4)
        if header[0] in (_INET, _IPV4) and not _number(table[2]) & _DORMANT
    }
    chains: dict[tuple[int, bytes, bytes], list[Rule]] = {}
    for header, chain in messages(state["chains"], 4):
        ruleset.count_part()
        name = header[0], chain[1], chain[3]
        ruleset.chains[name] = chains[name] = []
        # A chain of type nat sees only some packets.
        if name[:2] in active and chain.get(7) == b"filter\0":
            hook = attributes(chain[4])
            drops = _number(chain[5]) == 0
            ruleset.bases.append(BaseChain(_number(hook[1]), _number(hook[2]), name, drops))
    for header, rule in messages(state["rules"], 4):
        ruleset.count_part()
        decoder = _RuleDecoder(ruleset, (header[0], rule[1]))
        for _, expression in attribute_list(rule.get(4, b"")):
            ruleset.count_part()
            decoder.add(attributes(expression))
        chains[header[0], rule[1], rule[2]].append(decoder.rule)


class _Load(NamedTuple):
    """The last register that was written. Others may overlap it, and so count as unknown."""

    register: bytes = b""
    field: str = ""
    offset: int = 0
    size: int = 0
    mask: int = -1


class _RuleDecoder:
    def __init__(self, ruleset: Ruleset, table: tuple[int, bytes]) -> None:
        self.rule = Rule()
        self._ruleset = ruleset
        self._table = table
        self._load = _Load()
        self._has_acted = False

    def add(self, expression: Mapping[int, bytes]) -> None:
        name, its = expression[1].rstrip(b"\0").decode(), attributes(expression.get(2, b""))
        if name in ("counter", "log"):
            return
        if self._has_acted:
            raise Unproven("a rule goes on after its action")
        if name == "meta" and 1 in its:
            field = _META_FIELDS.get(_number(its[2]), "")
            self._load = _Load(its[1], field, 0, 16 if field == "interface" else 4)
        elif name == "meta" and _number(its[2]) == _META_TRACE:  # As `-j TRACE` sets it.
            pass
        elif name == "immediate" and _number(its[1]) != _VERDICT_REGISTER:
            self._load = _Load()
        elif name == "payload" and 1 in its:
            field, offset = _PAYLOAD_FIELDS.get(_number(its[2]), ""), _number(its[3]) & 0xFFFF
            size = _number(its[4])
            is_in_a_header = 0 < size <= _LONGEST_HEADER_BYTES - offset
            self._load = _Load(its[1], field, offset, size) if is_in_a_header else _Load()
        elif name == "bitwise":
            self._mask(its)
        elif name in ("cmp", "range"):
            self._compare(name, its)
        elif name == "limit":
            self.rule.conditions.append(unknown)
        elif name == "match":
            xtables.add_match(self._ruleset, self.rule, *self._extension(its))
        else:
            self._has_acted = True
            self._act(name, its)

    def _act(self, name: str, its: Mapping[int, bytes]) -> None:
        if name == "target":
            xtables.add_target(self._ruleset, self.rule, *self._extension(its))
        elif name == "immediate":
            verdict = attributes(attributes(its[2])[2])
            self.rule.verdict = _VERDICTS[_number(verdict[1])]
            self.rule.chain = *self._table, verdict.get(2)
        elif name == "reject":
            self.rule.verdict = Verdict.DROP
        else:
            raise Unproven(f"a rule has the expression {name}")

    def _mask(self, its: Mapping[int, bytes]) -> None:
        load, self._load = self._load, _Load()
        if its[1] == load.register and 4 in its and not any(attributes(its[5])[1]):
            mask = attributes(its[4])[1][: load.size]
            self._load = _Load(its[2], load.field, load.offset, len(mask), load.mask & bits(mask))

    def _compare(self, name: str, its: Mapping[int, bytes]) -> None:
        load, operator, data = self._load, _number(its[2]), attributes(its[3])[1]
        size, number = len(data), int.from_bytes(data, "big")
        condition: Condition
        if its[1] != load.register or not load.field or size > load.size:
            condition = unknown
        elif name == "cmp" and operator in (_EQUAL, _UNEQUAL):
            mask = (load.mask & ones(size)) << 8 * load.offset
            condition = negate(equals(load.field, bits(data, load.offset), mask), operator)
        elif ones(size) & ~load.mask:
            condition = unknown
        elif name == "range":
            ends = number, int.from_bytes(attributes(its[4])[1], "big")
            condition = negate(is_within(load.field, load.offset, size, [ends]), operator)
        else:
            ends = (0, number) if operator in (_AT_MOST, _GREATER) else (number, ones(size))
            within = is_within(load.field, load.offset, size, [ends])
            condition = negate(within, operator in (_GREATER, _LESS))
        self.rule.conditions.append(condition)

    @staticmethod
    def _extension(its: Mapping[int, bytes]) -> tuple[str, int, bytes]:
        return its[1].rstrip(b"\0").decode(), _number(its[2]), its[3]
