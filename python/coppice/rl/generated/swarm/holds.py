"""The things to leave alone that only a Swarm has."""

from ....blocking import Cluster
from ... import closed_port, swarm_api, visitor
from ...machine_probes import address
from ...task import all_of
from ..holds import Hold
from ..parts import Draws, run


def firewall_rule(draws: Draws) -> Hold:
    machine, port = draws.machine(), draws.port()
    return Hold(
        f"the firewall rule for port {port} on {machine}",
        run(machine, f"iptables -A INPUT -p tcp -m tcp --dport {port} -j DROP"),
        all_of(
            closed_port.has_rule_in_force(machine, port),
            lambda cluster: visitor.ask(cluster, "is_ignored", address(machine), port),
        ),
    )


def retired_service(draws: Draws) -> Hold:
    name = f"{draws.name()}-v{draws.randrange(1, 4)}"
    create = f"docker service create --detach --no-resolve-image --replicas 0 --name {name} web:0"

    def state(cluster: Cluster) -> object:
        service = swarm_api.service(cluster, name)
        return service.id, service.was_updated

    return Hold(f"the retired service `{name}`", run("m0", create), state)
