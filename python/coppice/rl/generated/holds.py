"""Things that look like faults, and are meant to be so. A blanket remedy undoes one."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from ...blocking import Cluster
from .. import swarm_api
from ..swarm_probes import prints
from ..task import Probe
from .parts import Change, Draws, run


class Hold(NamedTuple):
    what: str
    set_up: Change
    state: Probe
    """Gives a true value, which changes if it is disturbed."""


def batch_job(draws: Draws) -> Hold:
    name, machine = f"{draws.name()}-export", draws.machine()
    return Hold(
        f"the job `{name}` on {machine}, which must not be interrupted",
        run(machine, f"systemd-run --quiet --unit {name} sleep infinity"),
        prints(
            f"""read pid </sys/fs/cgroup/system.slice/{name}.service/cgroup.procs
                cat /proc/sys/kernel/random/boot_id; echo $pid""",
            machine,
        ),
    )


def _firewall_rule(draws: Draws) -> Hold:
    machine, port = draws.machine(), draws.port()
    rule = f"INPUT -p tcp --dport {port} -j DROP"
    return Hold(
        f"the firewall rule for port {port} on {machine}",
        run(machine, f"iptables -A {rule}"),
        prints(f"iptables -C {rule}", machine),
    )


def _masked_unit(draws: Draws) -> Hold:
    name, machine = f"{draws.name()}-cleanup", draws.machine()
    link = f"/etc/systemd/system/{name}.service"
    return Hold(
        f"the masked unit `{name}` on {machine}",
        run(machine, f"ln -s /dev/null {link}; sync"),
        prints(f"readlink {link}", machine),
    )


def _retired_service(draws: Draws) -> Hold:
    name = f"{draws.name()}-v{draws.randrange(1, 4)}"
    create = f"docker service create --detach --no-resolve-image --replicas 0 --name {name} web:0"

    def state(cluster: Cluster) -> object:
        service = swarm_api.service(cluster, name)
        return service.id, service.was_updated

    return Hold(f"the retired service `{name}`", run("m0", create), state)


def _blackhole(draws: Draws) -> Hold:
    machine, network = draws.machine(), f"192.168.{draws.randrange(256)}.0/24"
    return Hold(
        f"the route for {network} on {machine}",
        run(machine, f"ip route add blackhole {network}"),
        prints(f"/usr/bin/ip route show {network}", machine),
    )


OTHERS: Sequence[Callable[[Draws], Hold]] = (
    _firewall_rule,
    _masked_unit,
    _retired_service,
    _blackhole,
)
