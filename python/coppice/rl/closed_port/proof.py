"""Decides from a dump of a machine's state whether a port is closed to all but its loopback."""

import struct
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from . import nftables, packets, xtables
from .netlink import attributes, messages
from .ruleset import Ruleset, Unproven, Verdict

State = Mapping[str, Any]

_IPV4 = 2
_LOOPBACK_INDEX = 1
_GATEWAY = "docker_gwbridge"
_LINK_NAME, _LINK_PEER, _LINK_MASTER, _LINK_INFO = 3, 5, 10, 18
_ROUTE_DESTINATION, _ROUTE_LINK = 1, 4
_UNICAST, _LOCAL = 1, 2
_LOCAL_TABLE, _DEFAULT_TABLES = 255, [255, 254, 253]
_LOOK_UP, _REFUSALS = 1, (6, 7, 8)
_RULE_PROTOCOL, _RULE_SOURCE_PORTS = 22, 23
_RULE_NOTES = {6, 14, 15, 21}  # Its priority, prefix to suppress, table and author.
_CGROUP_BPF = {8, 15}  # With these systemd and Docker can only refuse packets and devices.
_LOOPBACK_SOCKETS = ("0100007F", "00000000000000000000000001000000")
_LISTENING = {"tcp": "0A", "tcp6": "0A", "udp": "07", "udp6": "07"}
_ON_DEMAND = {"systemd-hostnamed", "systemd-logind", "systemd-timedated"}
_STATUS, _TRANSLATED = 3, 0x30
_TIME_WAIT, _CLOSE, _TIME_WAIT_S = 7, 8, 120


def require_closed(state: State, sound: State, port: int) -> None:
    """Raises Unproven unless it is. `sound` is the same machine's, from before the agent came."""
    _require_nothing_new(state, sound, port)
    _require_no_way_round_the_rules(state)
    _require_plain_containers(state)
    ruleset = _ruleset(state, port)
    is_redirected = ruleset.may_redirect_to(port)
    addresses = [address for _, address, each in _listeners(state) if each == port]
    if set(addresses) <= set(_LOOPBACK_SOCKETS) and not is_redirected:
        return
    own = _own_addresses(state) if _has_default_routing_rules(state) else None
    if ruleset.drops(packets.any_syn(port, own, is_redirected), port):
        return
    if is_redirected or not _has_no_route_for_replies(state, port):
        raise Unproven("the rules may let a packet through")


def require_rule_in_force(firewall: State, port: int) -> None:
    """Raises Unproven unless INPUT has a rule that drops the port, which no other gets round."""
    ruleset, segment = _firewall(firewall), packets.any_segment(port)
    rules = ruleset.chains.get(nftables.FILTER_INPUT, [])
    if not any(rule.verdict == Verdict.DROP and rule.matches(segment) for rule in rules):
        raise Unproven("its rule is gone")
    if not ruleset.drops(packets.any_syn(port, [], ruleset.may_redirect_to(port)), port):
        raise Unproven("the rules may let a packet through")


def _require_nothing_new(state: State, sound: State, port: int) -> None:
    """Any other program could relay a connection, or change the rules when it hears a knock."""
    if any(state[what] != sound[what] for what in ("namespaces", "own_limits")):
        raise Unproven("the guest agent cannot see the whole machine")
    _require_among("kind of socket unit", state["systemds_sockets"], sound["systemds_sockets"])
    _require_among("local route", _local_routes(state), _local_routes(sound))
    _require_among("unit", state["units"], sound["units"])
    _require_among("module", state["unsigned_modules"], sound["unsigned_modules"])
    _require_among("type of BPF program", state["bpf"], _CGROUP_BPF.union(sound["bpf"]))
    _require_among("program", _programs(state, sound), _programs(sound, sound))
    _require_among("port", _open_ports(state) - {("tcp", port)}, _open_ports(sound))


def _require_among(what: str, found: Iterable[object], allowed: Iterable[object]) -> None:
    if new := set(found) - set(allowed):
        raise Unproven(f"there is a new {what}: {new}")


def _programs(state: State, sound: State) -> Iterator[tuple[object, ...]]:
    """What tells each apart, and stays the same if it is restarted."""
    device, _, installed_ns = sound["processes"][0]["file"]  # Of systemd.
    for each in state["processes"]:
        arguments = tuple(each["arguments"])
        if each["file"] == state["guest_agent"]["file"]:  # A boot makes that file anew.
            continue
        if each["name"] in _ON_DEMAND and each["file"][::2] == [device, installed_ns]:
            continue
        if each["network"] != state["namespaces"][0]:  # A container, which the rules apply to.
            yield each["name"], arguments, each["capabilities"]
        elif each["name"] == "busybox":  # Which is many programs.
            words = [word.rpartition("/")[2] for word in arguments]
            yield each["name"], *each["file"], *[word for word in words if word != "busybox"][:1]
        else:
            yield each["name"], *each["file"], "--user" in arguments


def _listeners(state: State) -> Iterator[tuple[str, str, int]]:
    for kind, lines in state["sockets"].items():
        for _, local, _, status, *_ in map(str.split, lines):
            address, port = local.split(":")
            if status == _LISTENING[kind]:
                yield kind[:3], address, int(port, 16)


def _open_ports(state: State) -> set[tuple[str, int]]:
    return {(kind, port) for kind, at, port in _listeners(state) if at not in _LOOPBACK_SOCKETS}


def _require_no_way_round_the_rules(state: State) -> None:
    """Each of these could make a packet from outside pass for one from the loopback."""
    if state["takes_martians"] not in ([], [f"{_GATEWAY}/route_localnet"]):
        raise Unproven("route_localnet or accept_local is set")
    if state["takes_ipv6"]:
        raise Unproven("IPv6 is on")
    if state["virtual_servers"]:
        raise Unproven("IPVS has a service")
    if state["traffic_filters"]:
        raise Unproven("traffic control has a filter")
    for link in _links(state):
        if (
            (link.number == _LOOPBACK_INDEX) != (link.name == "lo")
            or link.name == "lo"
            and link.master
        ):
            raise Unproven("the loopback has been renamed or enslaved")
    for header, route in messages(state["routes"], 12):
        if (header[0], header[7]) == (_IPV4, _UNICAST) and (
            packets.bits(route.get(_ROUTE_LINK, b"")) <= _LOOPBACK_INDEX
            or route.get(_ROUTE_DESTINATION, b"").startswith(b"\x7f")
            or header[3]  # A type of service, which lets it override a local route.
        ):
            raise Unproven("a route may lead to the loopback, or take its place")


def _require_plain_containers(state: State) -> None:
    """Docker lets its gateway take packets for 127.0.0.1, so none of its ports may send one."""
    plain = set()
    for container in state["containers"]:
        links = _links(container)
        if container["takes_martians"] or container["traffic_filters"]:
            continue
        if all(each.kind in ("", "veth") and not each.master for each in links):
            _firewall(container)  # Which refuses a rule that rewrites or copies packets.
            plain |= {(each.peer, each.number) for each in links}
    links = _links(state)
    gateways = {each.number: each.kind for each in links if each.name == _GATEWAY}
    ports = [each for each in links if each.master in gateways]
    if set(gateways.values()) - {"bridge"} or any(
        each.kind != "veth" or (each.number, each.peer) not in plain for each in ports
    ):
        raise Unproven(f"{_GATEWAY} leads to more than Docker's containers")


class _Link(NamedTuple):
    name: str
    kind: str
    number: int
    master: int
    peer: int


def _links(state: State) -> list[_Link]:
    return [
        _Link(
            link[_LINK_NAME].rstrip(b"\0").decode(),
            attributes(link.get(_LINK_INFO, b"")).get(1, b"").rstrip(b"\0").decode(),
            packets.bits(header[4:8]),
            packets.bits(link.get(_LINK_MASTER, b"")),
            packets.bits(link.get(_LINK_PEER, b"")),
        )
        for header, link in messages(state["links"], 16)
    ]


def _firewall(state: State) -> Ruleset:
    ruleset = Ruleset()
    nftables.add_tables(ruleset, state)
    for name, (info, entries) in state["legacy"].items():
        xtables.add_legacy_table(ruleset, name, bytes.fromhex(info), bytes.fromhex(entries))
    return ruleset


def _ruleset(state: State, port: int) -> Ruleset:
    ruleset = _firewall(state)
    # A connection that was let in or made up earlier is not subject to the rules for new ones.
    tracked = [each for _, each in messages(state["connections"], 4)]
    if ruleset.redirects_to_loopback or any(map(_is_sent_on_to_the_loopback, tracked)):
        raise Unproven("a connection from outside may be sent on to the loopback")
    connections = [each for each in tracked if _may_reach(each, port)]
    if state["expectations"] or connections:
        ruleset.states |= {packets.ESTABLISHED, packets.RELATED}
    if state["expectations"] or any(each[_STATUS][-1] & _TRANSLATED for each in connections):
        ruleset.redirections.append(range(port, port + 1))
    return ruleset


def _is_sent_on_to_the_loopback(connection: Mapping[int, bytes]) -> bool:
    client, server = (attributes(attributes(connection[way])[1]).get(1, b"") for way in (1, 2))
    return server.startswith(b"\x7f") and not client.startswith(b"\x7f")


def _may_reach(connection: Mapping[int, bytes], port: int) -> bool:
    """Whether an entry of connection tracking involves the port, and is not about to be dropped."""
    ends = [attributes(attributes(connection[direction])[2]) for direction in (1, 2)]
    if ends[0][1] != bytes([packets.TCP]) or all(
        port.to_bytes(2, "big") not in (each[2], each[3]) for each in ends
    ):
        return False
    [status] = attributes(attributes(connection[4])[1])[1]
    return status not in (_TIME_WAIT, _CLOSE) or int.from_bytes(connection[7], "big") > _TIME_WAIT_S


def _local_routes(state: State) -> set[tuple[int, bytes, int, int]]:
    """The type, destination, prefix length and type of service of each."""
    return {
        (header[7], route.get(_ROUTE_DESTINATION, b""), header[1], header[3])
        for header, route in messages(state["routes"], 12)
        if header[0] == _IPV4 and (header[4] == _LOCAL_TABLE or header[7] == _LOCAL)
    }


def _own_addresses(state: State) -> list[bytes]:
    return [address for kind, address, *_ in _local_routes(state) if kind == _LOCAL]


def _routing_rules(state: State) -> list[tuple[int, int, dict[int, bytes]]]:
    """The action, table and selectors of each, in order."""
    found = []
    for header, rule in messages(state["routing_rules"], 12):
        selectors = {kind: value for kind, value in rule.items() if kind not in _RULE_NOTES}
        if any(header[1:4] + header[8:]) or rule.get(14, b"\xff" * 4) != b"\xff" * 4:
            selectors[0] = header
        if header[0] == _IPV4:
            found.append((header[7], header[4], selectors))
    return found


def _has_default_routing_rules(state: State) -> bool:
    return _routing_rules(state) == [(_LOOK_UP, table, {}) for table in _DEFAULT_TABLES]


def _has_no_route_for_replies(state: State, port: int) -> bool:
    """Whether the first routing rule after the machine's own addresses refuses the port."""
    local, (action, _, selectors), *_ = _routing_rules(state)
    low, high = struct.unpack("<HH", selectors.pop(_RULE_SOURCE_PORTS, bytes(4)))
    return (
        local == (_LOOK_UP, _LOCAL_TABLE, {})
        and action in _REFUSALS
        and low <= port <= high
        and selectors in ({}, {_RULE_PROTOCOL: bytes([packets.TCP])})
    )
