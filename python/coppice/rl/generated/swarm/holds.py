"""The things to leave alone that only a Swarm has."""

import re

from ....blocking import Cluster
from ... import machine_probes as probes
from ... import swarm_api, visitor
from ..holds import Hold
from ..parts import Draws, run

_HARMLESS = re.compile(
    r"(?<!!) (-j (DROP|LOG|REJECT)|-p (icmp|udp)|-i lo|--(ct)?state (RELATED,)?ESTABLISHED) "
)


def firewall_rule(draws: Draws) -> Hold:
    machine, port = draws.machine(), draws.port()
    rule = f"-A INPUT -p tcp -m tcp --dport {port} -j DROP"

    def is_in_force(cluster: Cluster) -> bool:
        rules = probes.run(cluster, machine, "iptables -S INPUT").splitlines()
        return (
            rule in rules
            and not any(_may_override(each, port) for each in rules[1 : rules.index(rule)])
            and visitor.ask(cluster, "is_ignored", probes.address(machine), port)
        )

    what = f"the firewall rule for port {port} on {machine}"
    return Hold(what, run(machine, f"iptables {rule}"), is_in_force)


def _may_override(rule: str, port: int) -> bool:
    """Whether a rule, as iptables lists it, could let a new connection to this TCP port in."""
    rule = re.sub(r'-m comment --comment ("(\\.|[^"])*"|\S+)', "", rule)
    if ports := re.search(r"(?<!!) --dports? ([\d:,]+)", rule):
        ranges = (each.split(":") for each in ports[1].split(","))
        if not any(int(ends[0]) <= port <= int(ends[-1]) for ends in ranges):
            return False
    return not _HARMLESS.search(f"{rule} ")


def retired_service(draws: Draws) -> Hold:
    name = f"{draws.name()}-v{draws.randrange(1, 4)}"
    create = f"docker service create --detach --no-resolve-image --replicas 0 --name {name} web:0"

    def state(cluster: Cluster) -> object:
        service = swarm_api.service(cluster, name)
        return service.id, service.was_updated

    return Hold(f"the retired service `{name}`", run("m0", create), state)
