"""Decodes iptables' matches and targets, which both of its back ends use, and its legacy tables.

The layouts are those of the kernel's include/uapi/linux/netfilter, on a little-endian CPU.
"""

import struct
from collections.abc import Iterator

from . import packets, raw_matches
from .packets import Condition, Packet, bits, equals, is_within, negate, unknown
from .ruleset import INPUT, PREROUTING, BaseChain, Rule, Ruleset, Unproven, Verdict

# These change nothing that a proof relies on. Any other could copy a packet to the loopback.
_HARMLESS_TARGETS = {"AUDIT", "CHECKSUM", "CLASSIFY", "DSCP", "ECN", "LOG", "NFLOG", "TCPMSS"}
_HARMLESS_TARGETS |= {"TCPOPTSTRIP", "TOS", "TRACE", "TTL", "MASQUERADE", "SNAT", "ERROR"}
_EVERY_PORT = range(1 << 16)
_NAT_HAS_ADDRESSES, _NAT_HAS_PORTS = 1, 2
_CT_NOTRACK = 1
_CT_STATE, _CT_STATE_ALIAS = 1, 1 << 13
_CT_NAT_STATES, _CT_UNTRACKED = 0xC0, 0x100
_LOCAL_ADDRESS = 1 << 2
_LEGACY_PRIORITIES = {"raw": -300, "mangle": -150, "filter": 0, "security": 50}
_LEGACY_VERDICTS = {-1: Verdict.DROP, -2: Verdict.ACCEPT, -5: Verdict.RETURN}
_LEGACY_FRAGMENT, _LEGACY_GOTO = 1, 2
_ENTRY_BYTES, _EXTENSION_HEADER_BYTES = 112, 32
_MOST_RAW_MATCHES = 32  # They are slow to follow, so any more count as unknown.


def add_match(ruleset: Ruleset, rule: Rule, name: str, revision: int, data: bytes) -> None:
    ruleset.mark_writers += name == "socket"
    decode = _MATCHES.get((name, revision))
    if (name, revision) in _RAW_MATCHES and ruleset.raw_matches < _MOST_RAW_MATCHES:
        ruleset.raw_matches += 1
        decode = _RAW_MATCHES[name, revision]
    rule.conditions += decode(data) if decode else [unknown]


def add_target(ruleset: Ruleset, rule: Rule, name: str, revision: int, data: bytes) -> None:
    if name == "REJECT":
        rule.verdict = Verdict.DROP
    elif name in ("MARK", "CONNMARK", "HMARK"):
        ruleset.mark_writers += 1
        if (name, revision, data[4:8]) == ("MARK", 2, b"\xff" * 4):
            rule.mark = bits(data[:4])
    elif name == "REDIRECT":
        ruleset.redirections.append(_EVERY_PORT)
    elif (name, revision) == ("DNAT", 2):
        _add_dnat(ruleset, data)
    elif name in ("CT", "NOTRACK"):
        is_untracked = name == "NOTRACK" or data[0] & _CT_NOTRACK
        ruleset.states.add(packets.UNTRACKED if is_untracked else packets.RELATED)
    elif name not in _HARMLESS_TARGETS:
        raise Unproven(f"a rule has the target {name}")


def _add_dnat(ruleset: Ruleset, data: bytes) -> None:
    first, last = sorted([data[4], data[20]])  # Octets of its range of addresses.
    is_plain = not data[0] & ~(_NAT_HAS_ADDRESSES | _NAT_HAS_PORTS)
    ruleset.redirects_to_loopback |= not is_plain or first <= 127 <= last
    low, high = sorted(struct.unpack_from("!HH", data, 36))
    ruleset.redirections.append(range(low, high + 1) if data[0] & _NAT_HAS_PORTS else _EVERY_PORT)


def _tcp(data: bytes) -> Iterator[Condition]:
    *ports, option, looked_at, wanted, inverted = struct.unpack_from("<4H4B", data)
    yield negate(is_within("tcp", 0, 2, [(ports[0], ports[1])]), inverted & 1)
    yield negate(is_within("tcp", 2, 2, [(ports[2], ports[3])]), inverted & 2)
    yield negate(equals("tcp", wanted << 8 * 13, looked_at << 8 * 13), inverted & 4)
    if option:
        yield unknown


def _multiport(data: bytes) -> Iterator[Condition]:
    which, count, *ports = struct.unpack_from("<BB15H", data)
    ranges, index = [], 0
    while index < count:
        last = index + bool(data[32 + index])
        ranges.append((ports[index], ports[last]))
        index = last + 1
    to_these = is_within("tcp", 2, 2, ranges)
    by_side = [unknown, to_these, lambda packet: to_these(packet) or None]
    yield negate(by_side[which], data[47]) if data[47] < 2 else unknown


def _conntrack(data: bytes) -> Iterator[Condition]:
    flags, inverted, states = struct.unpack_from("<3H", data, 146)
    listed = states & 0xF | (packets.UNTRACKED if states & _CT_UNTRACKED else 0)
    is_listed = negate(equals("state", 0, listed))

    def has_state(packet: Packet) -> bool | None:
        return is_listed(packet) or (None if states & _CT_NAT_STATES else is_listed(packet))

    if flags & _CT_STATE:
        yield negate(has_state, inverted & _CT_STATE)
    if flags & ~(_CT_STATE | _CT_STATE_ALIAS):
        yield unknown


def _addrtype(data: bytes) -> Iterator[Condition]:
    source, destination, flags = struct.unpack_from("<HHI", data)
    if flags & ~3 or {source, destination} - {0, _LOCAL_ADDRESS}:
        yield unknown
        return
    if source:
        yield negate(lambda packet: False if packet.has_foreign_source else None, flags & 1)
    if destination:
        yield negate(lambda packet: packet.has_foreign_source or None, flags & 2)


def _mark(data: bytes) -> Iterator[Condition]:
    value, mask, inverted = struct.unpack_from("<IIB", data)
    matches = equals("mark", value, mask)
    yield negate(matches, inverted) if inverted < 2 else unknown


_MATCHES = {
    ("addrtype", 1): _addrtype,
    ("comment", 0): lambda data: iter(()),
    ("conntrack", 3): _conntrack,
    ("mark", 1): _mark,
    ("multiport", 1): _multiport,
    ("tcp", 0): _tcp,
}
_RAW_MATCHES = {
    ("bpf", 1): raw_matches.bpf,
    ("iprange", 1): raw_matches.iprange,
    ("u32", 0): raw_matches.u32,
}


def add_legacy_table(ruleset: Ruleset, name: str, info: bytes, entries: bytes) -> None:
    """A chain is named by its offset, and runs on into the next unless a rule ends it."""
    rules: dict[int, Rule] = {}
    at = 0
    while at < len(entries):
        [size] = struct.unpack_from("<H", entries, at + 90)
        rules[at] = _legacy_rule(ruleset, name, entries[at : at + size], at + size)
        at += size
    hooks, *offsets = struct.unpack_from("<11I", info, 32)
    starts = {rule.chain for rule in rules.values() if rule.chain}
    for hook in (PREROUTING, INPUT):
        if hooks >> hook & 1 and name in _LEGACY_PRIORITIES:
            start, drops = (name, offsets[hook]), rules[offsets[5 + hook]].verdict == Verdict.DROP
            ruleset.bases.append(BaseChain(hook, _LEGACY_PRIORITIES[name], start, drops))
            starts.add(start)
    chain: list[Rule] = []
    for at, rule in rules.items():
        if (name, at) in starts:
            chain.append(Rule(verdict=Verdict.GOTO, chain=(name, at)))
            ruleset.chains[name, at] = chain = []
        chain.append(rule)


def _legacy_rule(ruleset: Ruleset, table: str, entry: bytes, next_offset: int) -> Rule:
    ruleset.count_part()
    protocol, flags, inverted, target_at = struct.unpack_from("<HBB4xH", entry, 80)
    source, destination, source_mask, destination_mask = struct.unpack_from("<4I", entry)
    name_mask = bits(entry[48:64])
    rule = Rule(
        [
            negate(equals("ip", source << 96, source_mask << 96), inverted & 0x08),
            negate(equals("ip", destination << 128, destination_mask << 128), inverted & 0x10),
            negate(equals("interface", bits(entry[16:32]) & name_mask, name_mask), inverted & 1),
        ]
    )
    if protocol:
        rule.conditions.append(negate(equals("protocol", protocol, 0xFF), inverted & 0x40))
    if flags & _LEGACY_FRAGMENT or inverted & 0x22 or any(entry[64:80]):
        rule.conditions.append(unknown)
    at = _ENTRY_BYTES
    while at < target_at:
        ruleset.count_part()
        name, revision, data = _extension(entry, at)
        add_match(ruleset, rule, name, revision, data)
        at += _EXTENSION_HEADER_BYTES + len(data)
    name, revision, data = _extension(entry, target_at)
    if name:
        add_target(ruleset, rule, name, revision, data)
    elif (verdict := struct.unpack_from("<i", data)[0]) < 0:
        rule.verdict = _LEGACY_VERDICTS.get(verdict, Verdict.ACCEPT)
    elif verdict != next_offset:
        rule.verdict = Verdict.GOTO if flags & _LEGACY_GOTO else Verdict.JUMP
        rule.chain = table, verdict
    return rule


def _extension(entry: bytes, at: int) -> tuple[str, int, bytes]:
    size, name, revision = struct.unpack_from("<H29sB", entry, at)
    return name.partition(b"\0")[0].decode(), revision, entry[at + 32 : at + size]
