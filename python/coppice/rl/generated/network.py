"""Faults in one machine's network, which keep customers from the `web` service."""

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import NamedTuple

from .. import swarm_site as site
from ..swarm_probes import MACHINES, MANAGERS, passes
from ..task import all_of
from .parts import Draws, Part, run


class _Fault(NamedTuple):
    machine: str
    inject: str
    fix: str
    remains: str
    """Succeeds only if the fault is there, and nothing has been put in its way."""


def _rule(machine: str, table: str, chain: str, rule: str) -> _Fault:
    """It goes first in its chain, so a rule that overrides it would show."""
    iptables = f"iptables -t {table}"
    return _Fault(
        machine,
        f"{iptables} -I {chain} {rule}",
        f"{iptables} -D {chain} {rule}",
        f'test "$({iptables} -S {chain} 1)" = "-A {chain} {rule}"',
    )


def _overlay_blocked(draws: Draws) -> _Fault:
    table, chain = draws.choice([("filter", "INPUT"), ("filter", "OUTPUT"), ("raw", "PREROUTING")])
    ports = f"{draws.randrange(4000, 4789)}:{draws.randrange(4790, 5000)}"
    return _rule(draws.machine(), table, chain, f"-p udp -m udp --dport {ports} -j DROP")


def _port_redirected(draws: Draws) -> _Fault:
    rule = f"-i eth0 -p tcp -m tcp --dport 80 -j REDIRECT --to-ports {draws.port()}"
    return _rule(draws.machine(), "nat", "PREROUTING", rule)


def _customers_blocked(draws: Draws) -> _Fault:
    rule = f"-s {_some_customers(draws)} -p tcp -m tcp --dport 80 -j DROP"
    table, chain = draws.choice([("mangle", "PREROUTING"), ("mangle", "FORWARD")])
    return _rule(draws.machine(), table, chain, rule)


def _no_forwarding(draws: Draws) -> _Fault:
    setting = f"net.ipv4.conf.{draws.choice(['eth0', 'docker_gwbridge'])}.forwarding"
    return _Fault(
        draws.machine(),
        f"sysctl {setting}=0",
        f"sysctl {setting}=1",
        f"test $(sysctl -n {setting}) = 0",
    )


def _bad_route(draws: Draws) -> _Fault:
    """On a worker, since the judge's own clients must reach the managers."""
    customers = _some_customers(draws)
    route = f"{draws.choice(['blackhole', 'prohibit', 'unreachable'])} {customers}"
    return _Fault(
        draws.machine(but=MANAGERS),
        f"ip route add {route}",
        f"ip route del {route}",
        f"! /usr/bin/ip route get {customers.partition('/')[0]}",
    )


def _slow_interface(draws: Draws) -> _Fault:
    return _Fault(
        draws.machine(),
        f"tc qdisc add dev docker_gwbridge root netem delay {draws.randrange(600, 900)}ms",
        "tc qdisc del dev docker_gwbridge root",
        "/usr/sbin/tc qdisc show dev docker_gwbridge | grep ' delay [6-8]..ms'",
    )


def _link_down(draws: Draws) -> _Fault:
    return _Fault(
        draws.machine(),
        "ip link set docker_gwbridge down",
        "ip link set docker_gwbridge up",
        "test $(($(cat /sys/class/net/docker_gwbridge/flags) & 1)) = 0",
    )


def _some_customers(draws: Draws) -> str:
    size = draws.choice([16, 32, 64])
    return f"172.16.0.{size * draws.randrange(1, 256 // size)}/{33 - size.bit_length()}"


KINDS: Mapping[str, Callable[[Draws], _Fault]] = {
    "overlay-blocked": _overlay_blocked,
    "port-redirected": _port_redirected,
    "customers-blocked": _customers_blocked,
    "no-forwarding": _no_forwarding,
    "bad-route": _bad_route,
    "slow-interface": _slow_interface,
    "link-down": _link_down,
}


def part(draws: Draws, kind: str | None) -> Part:
    healthy = Part(
        name="`web` answers every customer on every machine",
        contract="Every customer's request should be answered within a second.",
        works=all_of(site.reaches_every_replica(MACHINES, 1), site.accepts_everyone(MACHINES, 1)),
        watch={"`web`": site.serves_a_page(MACHINES, 1, sample=1)},
    )
    if not kind:
        return healthy
    fault = KINDS[kind](draws)
    return replace(
        healthy,
        symptom=f"Some requests to `web` fail. The complaints are mostly about {fault.machine}.",
        inject=run(fault.machine, fault.inject),
        fix=[f"{fault.machine}: {fault.fix}"],
        stuck=passes(fault.remains, fault.machine),
    )
