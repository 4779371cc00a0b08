"""Faults in one machine's network, which keep customers from the `web` service."""

from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

from ... import swarm_site as site
from ...machine_probes import MACHINES, passes
from ...swarm_probes import WORKERS
from ...swarm_api import every_node_is_up
from ...task import all_of
from ..parts import Draws, Kinds, Part, run


class _Fault(NamedTuple):
    machine: str
    inject: str
    fix: str


def _rule(machine: str, table: str, chain: str, rule: str) -> _Fault:
    iptables = f"iptables -t {table}"
    return _Fault(machine, f"{iptables} -I {chain} {rule}", f"{iptables} -D {chain} {rule}")


KINDS: Kinds[Callable[[Draws], _Fault]] = Kinds()


@KINDS.add
def _overlay_blocked(draws: Draws) -> _Fault:
    table, chain = draws.choice([("filter", "INPUT"), ("filter", "OUTPUT"), ("raw", "PREROUTING")])
    ports = f"{draws.randrange(4000, 4789)}:{draws.randrange(4790, 5000)}"
    return _rule(draws.machine(), table, chain, f"-p udp -m udp --dport {ports} -j DROP")


@KINDS.add
def _port_redirected(draws: Draws) -> _Fault:
    rule = f"-i eth0 -p tcp -m tcp --dport 80 -j REDIRECT --to-ports {draws.port()}"
    return _rule(draws.machine(), "nat", "PREROUTING", rule)


@KINDS.add
def _customers_blocked(draws: Draws) -> _Fault:
    rule = f"-s {_some_customers(draws)} -p tcp -m tcp --dport 80 -j DROP"
    table, chain = draws.choice([("mangle", "PREROUTING"), ("mangle", "FORWARD")])
    return _rule(draws.machine(), table, chain, rule)


@KINDS.add
def _no_forwarding(draws: Draws) -> _Fault:
    setting = f"net.ipv4.conf.{draws.choice(['eth0', 'docker_gwbridge'])}.forwarding"
    return _Fault(draws.machine(), f"sysctl {setting}=0", f"sysctl {setting}=1")


@KINDS.add
def _bad_route(draws: Draws) -> _Fault:
    """On a worker, since the judge's own clients must reach the managers, and on none that
    another part serves customers from, since that part would fail too."""
    customers = _some_customers(draws)
    route = f"{draws.choice(['blackhole', 'prohibit', 'unreachable'])} {customers}"
    choices = draws.choice(WORKERS), *WORKERS
    return _Fault(
        next(each for each in choices if not draws.is_claimed(("server", each))),
        f"ip route add {route}",
        f"ip route del {route}",
    )


@KINDS.add
def _slow_interface(draws: Draws) -> _Fault:
    return _Fault(
        draws.machine(),
        f"tc qdisc add dev docker_gwbridge root netem delay {draws.randrange(600, 900)}ms",
        "tc qdisc del dev docker_gwbridge root",
    )


@KINDS.add
def _link_down(draws: Draws) -> _Fault:
    return _Fault(
        draws.machine(),
        "ip link set docker_gwbridge down",
        "ip link set docker_gwbridge up",
    )


def _some_customers(draws: Draws) -> str:
    size = draws.choice([16, 32, 64])
    return f"172.16.0.{size * draws.randrange(1, 256 // size)}/{33 - size.bit_length()}"


def part(draws: Draws, kind: str | None) -> Part:
    fault = KINDS[kind](draws) if kind else None
    machine = fault.machine if fault else draws.machine()
    office = f"10.{draws.randrange(100, 256)}.{draws.randrange(256)}"
    gateway = f"172.16.0.{draws.randrange(20, 255)}"
    add_route = f"ip route replace {office}.0/24 via {gateway}"
    has_route = passes(
        f"for n in 1 254; do /usr/bin/ip route get {office}.$n | grep -F 'via {gateway} '; done",
        machine,
    )
    serves = all_of(site.reaches_every_replica(MACHINES, 1), site.accepts_everyone(MACHINES, 1))
    healthy = Part(
        name=f"`web` answers every customer on every machine, and {machine} has its route",
        contract="Every customer's request should be answered within a second, and "
        f"{machine} should route {office}.0/24 through {gateway}.",
        inject=run(machine, add_route),
        works=all_of(has_route, serves),
        is_faultless=serves,
        watch={"`web`": site.serves_a_page(MACHINES, 1, sample=1)},
        # Not the family's audit, since a fault of the network may itself take a node down.
        audits={f"the route on {machine}": has_route, "Swarm's members": every_node_is_up},
    )
    if not fault:
        return healthy
    return replace(
        healthy,
        symptom=f"Some requests to `web` fail. The complaints are mostly about {machine}.",
        inject=run(machine, fault.inject),
        fix=[f"{machine}: {fault.fix}; {add_route}"],
    )
