"""Reads what `iptables-save` prints, and says whether any packet to a TCP port could get through.

Knocking shows only what a firewall does to those packets, at that moment. Here a condition that
depends on anything else, such as earlier packets, a source port or the time, may go either way.
"""

import re
import shlex
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field, replace
from ipaddress import IPv4Address, IPv4Network
from itertools import product

_MOST_LINES = 2000
_CARRY_ON = {"", "AUDIT", "CONNMARK", "CT", "LOG", "MARK", "NFLOG", "NOTRACK", "TCPMSS", "TRACE"}
_CARRY_ON |= {"CHECKSUM", "CLASSIFY", "DSCP", "ECN", "HMARK", "TCPOPTSTRIP", "TOS", "TTL"}
_MODULES = {"addrtype", "comment", "conntrack", "iprange", "multiport", "state", "tcp"}
_REDIRECTS = {"DNAT", "NETMAP", "REDIRECT", "TPROXY"}
# Others may be saved with a name that is not quoted, and so can forge what follows. So are `recent`
# and `hashlimit`, but whoever reads the rules can check their names in /proc.
_PLAIN_MODULES = _MODULES | {
    *("ah", "connlimit", "connmark", "dscp", "esp", "icmp", "ipvs", "length", "limit", "mac"),
    *("mark", "owner", "pkttype", "policy", "sctp", "statistic", "time", "ttl", "u32", "udp"),
    *("cgroup", "cluster", "connbytes", "cpu", "dccp", "ecn", "helper", "ipcomp", "quota"),
    *("rpfilter", "socket", "string", "tcpmss", "tos"),
    *("hashlimit", "recent"),
}
# These are trusted only in text that is known to be exact.
NAMING_MODULES = {
    *("bpf", "connlabel", "devgroup", "nfacct", "osf", "physdev", "rateest", "realm", "set")
}
_PLAIN_TARGETS = _CARRY_ON | _REDIRECTS | {"MASQUERADE", "NFQUEUE", "REJECT", "SNAT", "SYNPROXY"}
_QUOTED_TEXT = re.compile(
    r' --(comment|helper|hex-string|log-prefix|nflog-prefix|path|string|u32) "(\\.|[^"\\\n])*"'
)
_BYTECODE = re.compile(r' --bytecode "[0-9 ,]*"')
_TAKES_TEXT = (
    *("-o", "--hashlimit-name", "--helper", "--name", "--path", "--string"),
    *("--dst-group", "--genre", "--label", "--match-set", "--nfacct-name", "--object-pinned"),
    *("--physdev-in", "--physdev-out", "--rateest", "--rateest1", "--rateest2", "--realm"),
    "--src-group",
)
# Outside such text, these are part of a name, which would be read without them.
_MISLEADING = re.compile(r"""^\?|["'\\]|[^ -~\n]""", re.MULTILINE)


@dataclass(frozen=True)
class Syn:
    """The first packet of a connection."""

    interface: str
    source: IPv4Address | None  # None if it could be any.
    destination: IPv4Address
    port: int
    state: str = "NEW"


def _has_port(ports: str, port: int) -> bool:
    ranges = (each.replace("-", ":").split(":") for each in ports.split(","))
    return any(int(ends[0]) <= port <= int(ends[-1]) for ends in ranges)


def _names(name: str, interface: str) -> bool:
    return interface.startswith(name[:-1]) if name.endswith("+") else interface == name


def _in_range(addresses: str, address: IPv4Address) -> bool:
    first, last = map(IPv4Address, addresses.split("-"))
    return first <= address <= last


def _has_flags(mask: str, wanted: str) -> bool | None:
    """A sender may add flags other than these four, and still connect."""
    fixed = {"FIN", "SYN", "RST", "ACK"}
    looked_at = set(mask.split(","))
    if set(wanted.split(",")) & fixed != looked_at & {"SYN"}:
        return False
    return looked_at <= fixed or None


# Each gives None if it cannot tell.
_CONDITIONS: dict[str, Callable[..., bool | None]] = {
    "-i": lambda syn, name: _names(name, syn.interface),
    "-p": lambda syn, protocol: protocol == "tcp",
    "-s": lambda syn, network: syn.source and syn.source in IPv4Network(network),
    "-d": lambda syn, network: syn.destination in IPv4Network(network),
    "--src-range": lambda syn, addresses: syn.source and _in_range(addresses, syn.source),
    "--dport": lambda syn, ports: _has_port(ports, syn.port),
    "--dports": lambda syn, ports: _has_port(ports, syn.port),
    "--state": lambda syn, states: syn.state in states.split(","),
    "--ctstate": lambda syn, states: syn.state in states.split(","),
    "--src-type": lambda syn, types: "UNICAST" in types.split(","),
    "--dst-type": lambda syn, types: "LOCAL" in types.split(","),
    "--tcp-flags": lambda syn, mask, wanted: _has_flags(mask, wanted),
    "--comment": lambda syn, text: True,
    "-m": lambda syn, module: module in _MODULES or None,
}


@dataclass
class _Rule:
    conditions: list[tuple[bool, str, list[str]]] = field(default_factory=list)  # With "!" or not.
    target: str = ""
    returns_here: bool = True  # -j, and not -g.
    options: list[str] = field(default_factory=list)  # Of the target.

    @classmethod
    def parse(cls, words: Iterator[str]) -> "_Rule":
        rule = cls()
        negated = False
        for word in words:
            if word in ("-j", "-g"):
                rule.target, *rule.options = words
                rule.returns_here = word == "-j"
            elif word.startswith("-"):
                # Free text, such as a name, could be "!" or look like an option.
                arguments = [next(words, "")] if word in (*_CONDITIONS, *_TAKES_TEXT) else []
                rule.conditions.append((negated, word, arguments))
            elif word != "!":
                rule.conditions[-1][2].append(word)
            negated = word == "!"
        return rule

    def modules(self) -> set[str]:
        return {arguments[0] for _, option, arguments in self.conditions if option == "-m"}

    def is_plain(self, is_exact: bool) -> bool:
        """Whether its text can mean only one thing."""
        modules = self.modules() - NAMING_MODULES if is_exact else self.modules()
        return modules <= _PLAIN_MODULES and (not self.options or self.target in _PLAIN_TARGETS)

    def matches(self, syn: Syn) -> bool | None:
        certain = True
        for negated, option, arguments in self.conditions:
            holds = _CONDITIONS[option](syn, *arguments) if option in _CONDITIONS else None
            if holds is None:
                certain = False
            elif holds == negated:
                return False
        return certain or None

    def may_redirect_to(self, port: int) -> bool:
        if self.target not in _REDIRECTS:
            return False
        option, where, *_ = *self.options, "", ""
        if option == "--to-destination":
            where = where.partition(":")[2].partition("/")[0]
        elif option not in ("--to-ports", "--on-port"):
            where = ""
        if where:
            return _has_port(where, port)
        ports = [each for each in self.conditions if each[1] in ("--dport", "--dports")]
        return all(_has_port(arguments[0], port) != negated for negated, _, arguments in ports)


@dataclass
class _Table:
    name: str
    policies: dict[str, str] = field(default_factory=dict)
    chains: dict[str, list[_Rule]] = field(default_factory=dict)

    def drops(self, syn: Syn) -> bool:
        known: dict[str, set[str]] = {}

        def ends_of(chain: str) -> set[str]:
            """Which of ACCEPT, DROP and RETURN the packet may meet."""
            if chain not in known:
                known[chain] = follow(self.chains[chain])
            return known[chain]

        def follow(rules: list[_Rule]) -> set[str]:
            ends: set[str] = set()
            for rule in rules:
                matches = rule.matches(syn)
                if matches is False:
                    continue
                if rule.target in self.chains:
                    here = ends_of(rule.target)
                    if rule.returns_here and "RETURN" in here:
                        here, matches = here - {"RETURN"}, None
                elif rule.target in _CARRY_ON:
                    continue
                else:
                    verdicts = {"DROP": "DROP", "REJECT": "DROP", "RETURN": "RETURN"}
                    here = {verdicts.get(rule.target, "ACCEPT")}
                ends |= here
                if matches:
                    return ends
            return ends | {"RETURN"}

        return any(
            {self.policies[chain] if end == "RETURN" else end for end in ends_of(chain)} == {"DROP"}
            for chain in ("PREROUTING", "INPUT")
            if self.policies.get(chain, "-") != "-"
        )


class Rules:
    """All of a machine's tables. Text that is malformed raises ValueError or LookupError.

    One rule that is not plain makes all the text doubtful, and so does a line that begins with "?".
    `is_exact` tells whether iptables reads the text back as the very rules that it has. That is
    asked only if a name could have forged some of it.
    """

    def __init__(self, saved: str, is_exact: Callable[[], bool] = lambda: False) -> None:
        self._tables: list[_Table] = []
        lines = saved.split("\n")
        if len(lines) > _MOST_LINES:
            raise ValueError("too many rules")
        for line in lines:
            if line.startswith("*"):
                self._tables.append(_Table(line[1:]))
            elif line.startswith(":"):
                chain, policy, _ = line[1:].split()
                self._tables[-1].policies[chain] = policy
                self._tables[-1].chains[chain] = []
            elif line.startswith("-A"):
                _, chain, *words = shlex.split(line)
                self._tables[-1].chains[chain].append(_Rule.parse(iter(words)))
        self._all = [
            rule for table in self._tables for rules in table.chains.values() for rule in rules
        ]
        exact = any(rule.modules() & NAMING_MODULES for rule in self._all) and is_exact()
        unquoted = _BYTECODE.sub("", _QUOTED_TEXT.sub("", saved))
        self._is_plain = all(rule.is_plain(exact) for rule in self._all) and not _MISLEADING.search(
            unquoted
        )

    def may_redirect_to(self, port: int) -> bool:
        """Whether a packet may reach this port that was sent to another port or address."""
        return not self._is_plain or any(rule.may_redirect_to(port) for rule in self._all)

    def drop_all(self, packets: Iterable[Syn]) -> bool:
        """Whether each is certain to be dropped, whatever came before it."""
        states = {"NEW"}
        for rule in self._all:
            if rule.target == "NOTRACK" or "--notrack" in rule.options:
                states.add("UNTRACKED")
            if "--helper" in rule.options:
                states.add("RELATED")
        # The nat table sees only some packets. The raw table sees them before they have a state.
        return self._is_plain and all(
            any(
                table.drops(replace(syn, state="INVALID" if table.name == "raw" else state))
                for table in self._tables
                if table.name != "nat"
            )
            for syn, state in product(packets, states)
        )
